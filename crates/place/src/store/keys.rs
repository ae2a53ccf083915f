//! Every kind of key that a place stores. A key begins with its kind's number, and no number is reused.

/// The state, apart from all that has keys of its own.
pub const HEADER: &[u8] = &[0];
pub const AFTER_HEADER: &[u8] = &[1];
/// `length of the table's name | that name | the row's key`, with the row's JSON.
const ROW: u8 = 1;

/// What the keys of all the table's rows begin with.
pub fn rows_of(table: &str) -> Vec<u8> {
    postcard::to_extend(table, vec![ROW]).expect("writing to a vector cannot fail")
}

/// The collections, whose keys are `kind | the home's number, or 0 | the typed key`. A *list* is a number that stands
/// for a batch within one home. Numbers below 32 are for the header and the tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// By resident.
    ActiveResident = 32,
    ParkedResident = 33,
    /// By launch and resident.
    Outline = 34,
    /// By time and resident.
    Alarm = 35,
    Appointment = 36,
    /// By destination and sequence number.
    OutboxItem = 37,
    /// By the order of acceptance.
    QueuedLaunch = 38,
    /// By list and id.
    Claim = 39,
    CopyOfClaim = 40,
    LaunchRecord = 41,
    PositionOfOutcome = 42,
    /// By list and position.
    Outcome = 43,
    StatesOfOutcome = 44,
    /// By list, id and agent.
    LeftState = 45,
    /// By time, launch and agent.
    Timeout = 46,
    /// By list, and a hash of the launch and the sender.
    Sender = 47,
    /// By list, cause and id.
    HeldLaunch = 48,
    /// By the launch's number and the agent. See `home/parts.rs`.
    Member = 64,
    Machine = 65,
    /// By the launch's number, the receiver and the position.
    Message = 66,
    Call = 67,
    /// By the launch's number and the position.
    Failure = 68,
    Output = 69,
    /// By the launch's number.
    Arguments = 70,
    /// By the call's id.
    OutsideCall = 71,
    /// By owner and resident.
    Swapped = 72,
    /// By list, id and origin. It has keys only from format 16 on.
    SalvagedLeftovers = 73,
    /// By era, home, launch and machine. Likewise.
    Sighting = 74,
    /// The rest are shelves, which have keys only from format 16 on. These are by the batch's name.
    Batch = 80,
    ClaimList = 81,
    ListOfCopiedClaims = 82,
    TracedBatch = 83,
    DoubtfulBatch = 84,
    ForgottenName = 85,
    HomesOfBatch = 86,
    /// By home, era and batch.
    WitnessedList = 87,
    /// By stem, and by first number, greatest first.
    ForgottenRange = 88,
    /// By name.
    CancelledBatch = 89,
    KilledBatch = 90,
    /// By launch.
    SalvagedOutcome = 91,
    Remains = 92,
    /// By launch and agent.
    NewestImage = 93,
}

/// `a shelf's prefix`, with the marks of its entries.
const MARKS: u8 = 2;

pub fn marks_of(shelf: Prefix) -> Vec<u8> {
    [&[MARKS], &shelf[..]].concat()
}

/// What the keys of one collection begin with.
pub type Prefix = [u8; 5];

impl Kind {
    pub fn prefix(self, home_number: u32) -> Prefix {
        let [a, b, c, d] = home_number.to_be_bytes();
        [self as u8, a, b, c, d]
    }
}
