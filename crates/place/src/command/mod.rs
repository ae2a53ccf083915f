//! The commands that outside clients send to a place, and their replies. Every command is safe to
//! repeat.

mod audit;
mod backup;
mod catalogue;
pub mod failure_groups;
pub mod hold;
mod loss_recovery;
mod occupancy;
mod outside;
mod registry;
mod reply;
mod salvage;
mod saving;
pub mod search;
pub mod view;

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::{ProgramHash, TableOperation};

use crate::agent::cancellation::{Cancellation, Kill};
use crate::agent::launch::{KnownLaunch, NewLaunch};
use crate::command::view::InspectQuery;
use crate::ids::{LaunchKey, Name, PlaceId, SessionId};
use crate::launchers::LauncherCommand;

pub use audit::{AuditCommand, Decided, Fact, Recollection};
pub use backup::{BackupCommand, BackupReply, LOAD_BYTES_MAX, Load, PIECE_BYTES, Piece};
pub use catalogue::{Catalogue, CatalogueCommand};
pub use loss_recovery::{LossRecoveryOrder, Phase};
pub use occupancy::{HandoverFit, Occupancy};
pub use outside::{OutsideCommand, OutsideReply, ResourceStatus};
pub use registry::{BatchChoice, Closing, RegistryCommand};
pub use reply::{Rejection, Reply, Results};
pub use salvage::{Found, Printed, Salvaged, SalvagedLeftovers, Trust};
pub use saving::{Revision, SaveCommand, Saving};

/// Pairs a reply with its command. The caller chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ticket(pub u64);

/// A request to a place. Each variant's comment begins with the [`Reply`] that answers it. Any command
/// can also be answered with [`Reply::Rejected`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// `Done`, once a quorum has shown that the place has a leader.
    Ping,
    /// `Done`. Each change of capacity uses a new session, and is ignored once a change from a later
    /// session has applied. So a late duplicate cannot undo a newer change.
    SetCapacity {
        capacity: u64,
        session: SessionId,
    },
    /// `Done`.
    CreateTable(Name),
    /// `Occupancy`.
    GetOccupancy,
    /// `Occupancy`. From now on the place refuses arrivals. This is the first stage of retirement.
    Close,
    /// `Occupancy`, while the place is too full to freeze. Otherwise the place freezes, and replies
    /// `Busy` until the successor has its handover state, and then `Done`. Only one place may be at
    /// this stage at a time, and each attempt must have a higher number than the last.
    Freeze {
        attempt: u64,
        successor: PlaceId,
        drops_tables: bool,
    },
    /// `Occupancy`. Like `Close`, and no attempt up to this number will be finished. So the place thaws
    /// if one of them has frozen it. `successor_room_bytes` is the successor's last [`Occupancy::room_bytes`], if
    /// that was too little.
    Thaw {
        attempt: u64,
        successor_room_bytes: Option<u64>,
    },
    /// `Saving`.
    SaveTables(SaveCommand),
    /// `Done`, once every launch that the place holds or is about to take over is known at a second
    /// place too.
    DeliverCopies,
    /// `Published`, with the newest document. This document is stored if its version is higher than any
    /// before. The metadata group is a place that stores the cluster map in this way.
    Publish(Document),
    /// `Batches` once this place has finished the phase, and `Busy` until then.
    LossRecovery(LossRecoveryOrder),
    /// `KnowsBatch`: whether anything at this place shows that the batch exists, or once did.
    KnowsBatch(Name),
    /// `ClosedBatches`.
    ListClosedBatches,
    /// `Done`. Tells a newly added place the names that an older place gave for `ListClosedBatches`.
    CloseBatches(ClosedBatches),
    /// `Session`. An idle session eventually expires.
    OpenSession,
    /// `Answers`. The operations are one atomic step. If any of them writes, `once` is required.
    Table {
        name: Name,
        operations: Vec<TableOperation>,
        once: Option<Once>,
    },
    /// `Done`. The place keeps a copy of what is said of a launch, in case the launch's home is lost.
    Witness(KnownLaunch),
    /// What the read gives, or `NeedsRoom` if that is larger than `bytes_max`. The sender can so set
    /// memory aside for a large reply before it comes.
    Read {
        read: Box<Read>,
        bytes_max: u64,
    },

    // These go to the launches' registrar.
    /// `Done`, once the launch's home has committed it, or if a launch with the same key exists
    /// already.
    Launch(NewLaunch),
    /// `Home`.
    Locate(LaunchKey),
    /// `Done`. These launches, whose homes are lost, were found on a surviving replica of a lost place.
    /// Each gets an outcome, unless it has one already.
    Salvage(Vec<KnownLaunch>),

    // The rest go to a home.
    /// `Done` or `DoneInPart`, once the home, or its stand-in, knows of the loss.
    SalvageOutcomes(Box<Salvaged>),
    /// `Results`: the outcomes from position `from` on, in the order in which the launches ended.
    /// Without `wait`, the reply is up to date. With `wait`, the reply comes when there are new
    /// outcomes or after a timeout, and its count of running launches may be stale.
    Results {
        batch: Name,
        from: u64,
        wait: bool,
    },
    /// `Progress`: the output from byte `from` on, and any trace from entry `notes_from` on. The reply
    /// comes when there is something new, or after a timeout.
    Follow {
        launch: LaunchKey,
        from: u64,
        notes_from: u64,
    },
    /// `Done`, once every agent of the launch is bound to get `Cancelled`. Until then `Unheard`, and the command
    /// may be repeated. The launch is cancelled in either case.
    Cancel(LaunchKey),
    /// `Done`. Every place must be told, not only the homes.
    CancelBatch(Name),
    /// `Done`. For this long, the place answers new launches of the batch as if it were full. A repeat
    /// with the same `holder` replaces the time, so zero ends the hold. With `Duration::MAX` they are
    /// refused for good, as if the batch had been forgotten.
    HoldLaunches {
        batch: Name,
        holder: u64,
        time: Duration,
    },
    /// `Done`. Every place must be told, not only the homes.
    Forget(Name),

    /// `View`. The query changes nothing.
    Inspect(Box<InspectQuery>),
    /// The same without waiting for a commit, so the view may be a deposed leader's.
    Glance(Box<InspectQuery>),

    Backup(BackupCommand),
    /// Like `Cancel` or `CancelBatch`, but the agents end without unwinding.
    Kill(Kill),
    Launchers(Box<LauncherCommand>),
    Audit(AuditCommand),
    /// `Done`, from a home, once the message is in `main`'s mailbox.
    Send(Box<crate::agent::sent::OwnerMessage>),
    Outside(Box<OutsideCommand>),
    Hold(Box<hold::HoldCommand>),
    Catalogue(CatalogueCommand),
    /// `Schedule`. It needs format 15.
    Schedule(Box<crate::schedules::ScheduleCommand>),
    Registry(Box<RegistryCommand>),
    /// `Done`, from any place. Like `Witness`, for a message that this home has taken. It needs format 16.
    KeepReceipt(PlaceId, Box<crate::agent::sent::OwnerMessage>),
    /// `Done`, if the place has been told of this message by `KeepReceipt`. It needs format 16.
    FindReceipt(Box<crate::agent::sent::OwnerMessage>),
}

/// A command that changes nothing, and whose reply may be large. All but `Rows` mean what the
/// [`Command`] of the same name does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Read {
    /// `Rows`: the next rows of one snapshot of a table. Without `from`, a new snapshot is taken.
    Rows {
        name: Name,
        from: Option<RowCursor>,
    },
    Table {
        name: Name,
        operations: Vec<TableOperation>,
    },
    Results {
        batch: Name,
        from: u64,
        wait: bool,
    },
    Follow {
        launch: LaunchKey,
        from: u64,
        notes_from: u64,
    },
}

/// How far a snapshot of a table has been read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowCursor {
    /// The leadership in which the snapshot was taken, and its number there.
    pub(crate) snapshot: (u64, u64),
    pub(crate) next_key: String,
}

/// Identifies a write, so that it applies once however often it is sent. A session has one write in
/// progress at a time, and numbers its writes upwards from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Once {
    pub session: SessionId,
    pub number: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Document {
    pub version: u64,
    pub bytes: Bytes,
}

/// The names of the batches in which no more launches may run, or may have run without trace.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClosedBatches {
    /// False if the sender was added lately, and still waits for these names itself.
    pub is_complete: bool,
    pub cancelled: Vec<(Name, Cancellation)>,
    pub forgotten: crate::store::name_set::NameSet,
    /// The batches in which a loss may have hidden launches, if the sender has that list.
    pub doubtful: Option<Vec<Name>>,
}

impl From<LauncherCommand> for Command {
    fn from(command: LauncherCommand) -> Command {
        Command::Launchers(Box::new(command))
    }
}

impl From<RegistryCommand> for Command {
    fn from(command: RegistryCommand) -> Command {
        Command::Registry(Box::new(command))
    }
}

impl Command {
    pub fn reads_table(&self) -> bool {
        matches!(self, Command::Read { read, .. } if matches!(**read, Read::Table { .. }))
    }

    /// The command that unwinds or kills one launch, as this reason does.
    pub fn cancelling(launch: LaunchKey, reason: Cancellation) -> Command {
        if reason.kills() { Command::Kill(Kill::Launch(launch)) } else { Command::Cancel(launch) }
    }

    /// The program that the node must have before it passes this command to the place.
    pub fn program(&self) -> Option<ProgramHash> {
        match self {
            Command::Launch(launch) => Some(launch.terms.program),
            Command::Schedule(command) => command.program(),
            Command::Hold(command) => command.retries()?.program(),
            Command::SalvageOutcomes(salvaged) => salvaged.program,
            Command::Backup(BackupCommand::Load(load)) => load.program(),
            _ => None,
        }
    }

    pub fn size_bytes(&self) -> usize {
        let contents = match self {
            Command::Backup(BackupCommand::Load(load)) => load.size_bytes(),
            Command::Launch(launch) => launch.arguments.len(),
            Command::Outside(command) => command.size_bytes(),
            Command::Schedule(command) => command.size_bytes(),
            Command::Send(message) => message.json.len(),
            Command::Salvage(launches) => KnownLaunch::size_bytes(launches),
            Command::Hold(command) => command.retries().map_or(0, hold::Retries::size_bytes),
            Command::SalvageOutcomes(salvaged) => salvaged.size_bytes(),
            Command::Read { read, .. } => match &**read {
                Read::Table { operations, .. } => {
                    operations.iter().map(crate::store::tables::operation_bytes).sum()
                }
                _ => 0,
            },
            Command::Table { operations, .. } => {
                operations.iter().map(crate::store::tables::operation_bytes).sum()
            }
            _ => 0,
        };
        size_of::<Command>() + contents
    }
}
