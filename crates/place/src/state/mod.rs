//! The replicated state of a place, and how each change applies to it.
//!
//! Applying a change is deterministic and cannot fail. It also reports [`Event`]s, which only a leader
//! uses.

mod audit;
mod backup;
mod cancellation;
mod capacity;
mod claims;
mod due;
mod fence;
mod flush;
mod handover;
mod hold;
mod judgement;
mod launchers;
mod launches;
mod left;
pub mod loss_recovery;
mod loss_walk;
mod lost_mail;
mod options;
mod outbox;
mod outcome_copies;
pub mod outside;
mod parked;
mod particulars;
mod queue;
mod recount;
mod registry;
pub mod residents;
mod restore;
mod retire;
mod rouse;
mod routine;
mod salvage;
mod salvage_rounds;
mod schedules;
mod sent;
pub mod session;
mod sightings;
mod sizes;
mod swap;
mod switch;
pub mod witness;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;

pub use due::{Due, Stored};
use loss_recovery::LossRecovery;
pub use outbox::{Item, Outbox};
pub use queue::{Queue, Queued};
use residents::Residents;
pub use salvage_rounds::SalvageCursor;
pub use session::{Recalled, Sessions};
use witness::Witness;

use crate::agent::cancellation::{Cancellation, Cancellations, Target};
use crate::agent::credit::ShareNews;
use crate::agent::launch::KnownLaunch;
use crate::agent::post::Address;
use crate::agent::resident::Wakeup;
use crate::command::Document;
use crate::common::encoding;
use crate::common::encoding::Malformed;
use crate::common::fields::account_for_fields;
use crate::common::ledger::Ledger;
use crate::handoff::letter::{HandoverState, Letter};
use crate::home::{Home, Verdict};
use crate::ids::{LaunchKey, Name, PlaceId, ResidentId, Sequence, SessionId, Stamp, Timestamp};
use crate::launchers::Launchers;
use crate::record::{Anchor, Change, Lifecycle};
use crate::store::alarms::Alarms;
use crate::store::mirror::Mirror;
use crate::store::name_set::NameSet;
use crate::store::stored_tables::StoredTables;

/// The limit on the large answers that wait at one place for the steps of one owner's agents.
pub const UNUSED_ANSWERS_BYTES_MAX: u64 = 16 << 20;

/// A copy takes time only for the header and the work under way. See `store/mod.rs`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct State {
    /// See [`Change::Version`].
    pub(crate) version: u8,
    pub(crate) id: PlaceId,
    pub(crate) lifecycle: Lifecycle,
    pub(crate) capacity: u64,
    /// The session in which the capacity was last changed.
    pub(crate) capacity_session: SessionId,
    /// The steady clock, which times every wait. See `leader/clock.rs`.
    pub(crate) clock: Timestamp,
    /// How far the time of day is ahead of that clock.
    pub(crate) wall_offset_micros: i64,
    pub(crate) anchor: Option<Anchor>,
    pub(crate) tables: StoredTables,
    #[serde(skip)]
    pub(crate) tally: sizes::Tally,
    pub(crate) residents: Residents,
    pub(crate) alarms: Alarms<ResidentId>,
    /// Those of `sleep_until`, which go by the time of day.
    pub(crate) appointments: Alarms<ResidentId>,
    /// Each with where it goes on.
    pub(crate) sweeps: BTreeMap<rouse::Sweep, (LaunchKey, ResidentId)>,
    pub(crate) outbox: Outbox,
    /// The place's own home, and the homes of the retired and lost places that it answers for.
    pub(crate) homes: BTreeMap<PlaceId, Home>,
    /// What retiring places have handed over, until the map shows what has become of them.
    pub(crate) handovers: BTreeMap<PlaceId, HandoverState>,
    /// The handovers whose last parts have yet to come.
    pub(crate) partial_handovers: BTreeMap<PlaceId, HandoverState>,
    /// The greatest [`Home::number`] so far.
    pub(crate) last_home_number: u32,
    #[serde(skip)]
    pub(crate) storage: flush::Storage,
    pub(crate) queue: Queue,
    pub(crate) witness: Witness,
    pub(crate) cancellations: Cancellations,
    pub(crate) loss_recovery: LossRecovery,
    /// The place has found that it lost committed data, and has stopped serving.
    pub(crate) is_halted: bool,
    pub(crate) forgotten: NameSet,
    /// The size of the names of the batches that are cancelled.
    pub(crate) closed_bytes: Ledger,
    /// By batch and holder: until when no new launch is accepted, because the batch may be about to be
    /// forgotten.
    pub(crate) launch_holds: BTreeMap<(Name, u64), Timestamp>,
    /// The place was added, and no other has yet sent it the names of closed batches, which also shows
    /// that another knows of it. Until then it takes no launches, and no writes from clients.
    pub(crate) is_newcomer: bool,
    /// The added places below this number have been sent the names of closed batches from here.
    pub(crate) places_told: PlaceId,
    pub(crate) sessions: Sessions,
    pub(crate) launchers: Launchers,
    pub(crate) document: Document,
    pub(crate) stamp: Stamp,
    /// The memory that each swapped resident needs for its next step, and its launch, by owner.
    pub(crate) swapped: Mirror<(Name, ResidentId), (u64, LaunchKey)>,
    pub(crate) backup: backup::BackupState,
    pub(crate) outside: outside::Outside,
    pub(crate) options: Vec<options::StateOption>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// The resident's wait is over.
    Runnable(ResidentId),
    /// Something waits to be loaded from the store.
    Due(Box<Due>),
    /// There is something new in the outbox.
    Outbound { to: PlaceId, sequence: Sequence },
    /// These agents are to be stopped, and may be at any place.
    Cancelled(Box<Target>, Cancellation),
    /// A launch has printed or ended.
    News,
    /// A launch has ended.
    Ended { has_failed: bool },
    /// This launch at this home has its outcome, for the first time. See `host/concluded.rs`.
    Concluded(PlaceId, Box<LaunchKey>),
    /// Some outcomes may have lost their second copies.
    CopiesOwed,
    /// This launch at this home has changed, and has machines that wait for credit.
    CreditMayBeDue(PlaceId, Box<LaunchKey>),
}

/// Statistics about a place, for display.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub capacity: u64,
    /// Includes the agents that are in doubt. A server is included only while it is in doubt.
    pub agents: u64,
    pub in_doubt: u64,
    pub servers: u64,
    pub mailboxes: u64,
    /// Launches whose home this is, and that have not ended.
    pub launches_running: u64,
    /// How many of the running launches still wait for room to start.
    pub launches_waiting: u64,
    /// Offers and letters that have no verdict yet.
    pub unsettled: u64,
    pub rows: u64,
    /// The place has lost committed data, and waits to be declared lost.
    pub is_halted: bool,
}

impl State {
    /// The initial state of a place. Every replica must start from the same arguments.
    pub fn new(id: PlaceId, capacity: u64, tables: &[Name]) -> State {
        let mut state = State {
            version: encoding::FORMAT_VERSION,
            id,
            lifecycle: Lifecycle::Open,
            capacity,
            capacity_session: SessionId(0),
            clock: Timestamp::default(),
            wall_offset_micros: 0,
            anchor: None,
            tables: StoredTables::default(),
            tally: Default::default(),
            residents: Residents::default(),
            alarms: Alarms::default(),
            appointments: Alarms::default(),
            sweeps: BTreeMap::new(),
            outbox: Outbox::default(),
            homes: BTreeMap::from([(id, Home::default())]),
            handovers: BTreeMap::new(),
            partial_handovers: BTreeMap::new(),
            last_home_number: 0,
            storage: Default::default(),
            queue: Queue::default(),
            witness: Witness::default(),
            cancellations: Cancellations::default(),
            loss_recovery: LossRecovery::default(),
            is_halted: false,
            forgotten: NameSet::default(),
            closed_bytes: Ledger::default(),
            launch_holds: BTreeMap::new(),
            is_newcomer: false,
            places_told: PlaceId(0),
            sessions: Sessions::default(),
            launchers: Launchers::default(),
            document: Document::default(),
            stamp: Stamp::NONE,
            swapped: Mirror::default(),
            backup: Default::default(),
            outside: Default::default(),
            options: Vec::new(),
        };
        tables.iter().for_each(|name| state.tables.create(name.clone()));
        state
    }

    /// Completes the initial state of a place in a cluster that began with this many places.
    pub fn in_cluster_of(self, first_places: u32) -> State {
        let places_told = PlaceId(first_places);
        State { is_newcomer: self.id >= places_told, places_told, ..self }
    }

    pub fn encode(&self) -> Vec<u8> {
        encoding::encode(
            encoding::FORMAT_VERSION,
            self,
            self.size_bytes().min(u32::MAX.into()) as usize,
        )
    }

    pub fn decode(bytes: &[u8]) -> Result<State, Malformed> {
        encoding::decode(encoding::FORMAT_VERSION, bytes)
    }

    /// The code that a replica must have if it holds this state.
    pub fn programs(&self) -> BTreeSet<ProgramHash> {
        account_for_fields! {
            State: self;
            handles: residents homes handovers partial_handovers queue outbox witness backup options;
            ignores: version id lifecycle capacity capacity_session clock wall_offset_micros anchor
                tables tally alarms appointments sweeps last_home_number storage cancellations
                loss_recovery is_halted forgotten closed_bytes launch_holds is_newcomer places_told
                sessions launchers document stamp swapped outside
        }
        let of_residents = self.residents.active().map(|(_, resident)| resident.terms.program);
        let of_residents = of_residents.chain(self.residents.parked.programs());
        let of_homes = self.stored_homes().flat_map(Home::programs);
        let on_their_way = self.queue.programs().chain(self.outbox.programs());
        let on_their_way =
            on_their_way.chain(self.witness.programs()).chain(self.schedules().programs());
        of_residents.chain(of_homes).chain(on_their_way).chain(self.backup.programs()).collect()
    }

    pub fn agents(&self) -> u64 {
        self.residents.agents()
    }

    /// Whether another large answer may be given to one of the owner's agents at the place `to`.
    pub(crate) fn can_answer(&self, to: PlaceId, owner: &str) -> bool {
        match to == self.id {
            true => self.residents.answer_bytes().of(owner) < UNUSED_ANSWERS_BYTES_MAX,
            false => !self.outbox.are_answers_backed_up(to, owner),
        }
    }

    /// How many sessions the place has, up to and including this one. It is `None` if it lacks this one.
    pub fn rank_of_session(&self, session: SessionId) -> Option<u64> {
        self.sessions.rank(session)
    }

    pub fn document(&self) -> &Document {
        &self.document
    }

    /// The hops that are in doubt, each as its destination and its sequence number on that channel.
    pub fn hops_in_doubt(&self) -> impl Iterator<Item = (PlaceId, Sequence)> {
        let hops = self.outbox.iter().filter(|(_, _, item)| matches!(item, Item::Hop(_)));
        hops.map(|(to, sequence, _)| (to, sequence))
    }

    /// Every launch of which this place has a record, a claim or an agent. Some may come twice.
    pub fn known_launches(&self) -> impl Iterator<Item = KnownLaunch> {
        let unconfirmed = self.homes.values().flat_map(|home| home.claims.launches(false));
        let of_agents = self.launches_of_active().chain(self.launches_of_parked());
        self.launches_of_homes().chain(of_agents).chain(unconfirmed)
    }

    /// Without those that their homes may still refuse.
    fn launches_of_homes(&self) -> impl Iterator<Item = KnownLaunch> {
        self.homes_held().flat_map(|(id, home)| home.known_launches(*id))
    }

    fn launches_of_active(&self) -> impl Iterator<Item = KnownLaunch> {
        self.residents
            .active()
            .map(|(_, it)| KnownLaunch::new(it.terms.launch.clone(), it.terms.home))
    }

    fn launches_of_parked(&self) -> impl Iterator<Item = KnownLaunch> {
        let terms = self.residents.parked.starting_at(None).map(|it| it.1.resident.terms.clone());
        terms.map(|it| KnownLaunch::new(it.launch.clone(), it.home))
    }

    pub fn summary(&self) -> Summary {
        Summary {
            capacity: self.capacity,
            agents: self.residents.agents() + self.residents.servers_in_doubt(),
            in_doubt: self.residents.in_doubt(),
            servers: self.residents.servers(),
            mailboxes: self.homes.values().map(|home| home.mailboxes).sum(),
            launches_running: self.homes.values().map(Home::count_running).sum(),
            launches_waiting: self.queue.len() as u64,
            unsettled: self.outbox.len() as u64,
            rows: self.tables.rows(),
            is_halted: self.is_halted,
        }
    }

    pub(crate) fn apply(&mut self, change: Change, events: &mut Vec<Event>) {
        if self.has_tally() && !self.is_routine(&change) {
            self.drop_tally();
        }
        match change {
            Change::Version(version) => self.switch_to(version, events),
            #[cfg(feature = "trial-version")]
            Change::Trial => {}
            Change::Clock(clock) => self.clock = self.clock.max(clock),
            Change::Rouse => self.rouse(events),
            Change::WallOffset { micros } => self.wall_offset_micros = micros,
            Change::Anchor(anchor) => self.anchor = anchor,
            Change::Writes(writes) => {
                // A record of version 13 may write to a table that has just been dropped, which does nothing.
                let may_be_lost = self.version < crate::common::version::VERSION_14;
                assert!(may_be_lost || self.tables.exists(&writes.table), "a write has no table");
                self.tables.write(writes)
            }
            Change::Put { id, resident } => self.put(id, resident, events),
            Change::PutDelta { id, resident_delta } => {
                let earlier = self.residents.get(id).expect("only a resident is revised");
                self.put(id, resident_delta.apply(earlier).into(), events);
            }
            Change::KeepState { id, state } => self.keep_state(id, *state),
            Change::Remove { id } => drop(self.take(id)),
            Change::Mail { to, letter } => {
                self.loss_recovery.notice_letter(to, &letter);
                if let Letter::Posts(posts) = &*letter {
                    self.stamp = self.stamp.max(posts.stamp);
                }
                match *letter {
                    Letter::Posts(posts) if self.is_here(to) => self.read_posts(to, posts, events),
                    Letter::Wakeup { resident, wakeup, .. } if self.is_here(to) => {
                        self.wake_by_letter(resident, wakeup, events)
                    }
                    _ => self.outbox.push(to, Item::Letter(letter), events),
                }
            }
            Change::Decide { at, from, sequence, floor, verdict } => {
                self.home_mut(at).inbound.decide(from, sequence, floor, verdict);
            }
            Change::Read { at, from, letter } => self.read(at, from, *letter, events),
            Change::Settle { to, sequence, verdict } => match self.outbox.remove(to, sequence) {
                Some(Item::Hop(id)) => self.settle_hop(id, verdict, events),
                Some(Item::Launch(claimed)) => self.settle_claim(&claimed, verdict),
                Some(Item::Outcomes(consignment)) if verdict == Verdict::Accepted => {
                    self.settle_consignment(to, *consignment, events)
                }
                Some(Item::Letter(letter)) => match verdict {
                    Verdict::Accepted => {
                        self.settle_copies(to, &letter, events);
                        self.settle_closed_names(to, &letter, events);
                        self.continue_handover(&letter, events)
                    }
                    Verdict::Refused(reason) => self.keep_bulk(*letter, reason),
                },
                Some(Item::Outcomes(_)) | None => {}
            },
            Change::Outcomes(change) => self.apply_copy_change(*change, events),
            Change::Claim { registrar, launch } => self.claim(registrar, launch, events),
            Change::Outside(change) => self.apply_outside(*change, events),
            Change::Send { home, message } => self.take_owner_message(home, *message, events),
            Change::Receipt(message) => self.keep_receipt(&message),
            Change::ChooseWitness(place) => self.choose_witness(place, events),
            Change::Salvage { registrar, launches } => self.salvage(registrar, launches, events),
            Change::SalvageOutcomes { home, salvaged } => {
                self.keep_salvaged(home, *salvaged, events)
            }
            Change::Launch(claimed) => self.launch(*claimed, events),
            Change::EndLaunch { home, launch } => self.end_launch(home, &launch, events),
            Change::Start(position) => self.queue.remove(position),
            Change::AnswerJoin { home, launch, to } => {
                self.with_launch(home, &launch, events, |launch, effects| {
                    launch.answer_join(to, effects)
                })
            }
            Change::Credit { home, launch, decision } => {
                self.with_launch(home, &launch, events, |launch, effects| {
                    launch.apply_credit(decision, effects)
                })
            }
            Change::Cancel { home, launch, reason } => self.cancel(home, &launch, reason, events),
            Change::CancelBatch(batch, reason) => self.cancel_batch(batch, reason, events),
            Change::HoldLaunches { batch, holder, now, until } => {
                self.launch_holds.insert((batch, holder), until);
                self.launch_holds.retain(|_, until| *until > now);
            }
            Change::Retry(change) => self.retry(*change, Wakeup::Retry, events),
            Change::AskAgain(change) => self.retry(*change, Wakeup::AskAgain, events),
            Change::Forget(batch) => self.forget(batch),
            Change::NoteHome { batch, home } => self.note_home(batch, home),
            Change::PassClosed { closed, places } => self.pass_closed(&closed, &places, events),
            Change::TellAddedPlaces(places) => self.tell_added_places(&places, events),
            Change::Announce(places) => self.announce(&places, events),
            Change::Relist(added) => self.relist(&added),
            Change::StopSleeper { id, cancellation } => self.stop_sleeper(id, cancellation, events),
            Change::Retire(lifecycle) => self.set_lifecycle(lifecycle, events),
            Change::HandOver => self.hand_over(events),
            Change::EndHandover { from, is_taken_over } => {
                self.end_handover(from, is_taken_over, events)
            }
            Change::Fence(losses) => self.fence(losses, events),
            Change::Stamp(stamp) => self.stamp = self.stamp.max(stamp),
            Change::Backup(change) => self.apply_backup(change),
            Change::Swap { id, needed_bytes: Some(bytes) } => self.swap_out(id, bytes),
            Change::Swap { id, needed_bytes: None } => self.swap_in(id, events),
            Change::Halt => self.is_halted = true,
            Change::NoteRetirements(count) => self.note_retirements(count),
            Change::Skip { to, next } => *self.outbox.next.get_mut(to) = next,
            Change::LossRecovery(order) => self.take_loss_recovery(order, events),
            Change::Ballast(_) => {}
            Change::Walk { bytes_max } => self.walk_on(bytes_max, events),
            Change::SetCapacity { capacity, session } => {
                (self.capacity, self.capacity_session) = (capacity, session)
            }
            Change::CreateTable(name) => self.tables.create(name),
            Change::DropTable(name) => self.tables.remove(name),
            Change::Publish(document) => self.document = document,
            Change::Launchers(launchers) => self.learn_launchers(launchers),
            Change::Schedule(change) => self.apply_schedule_change(*change, events),
            Change::OpenSession => self.sessions.open(self.clock, self.time_of_day()),
            Change::Remember { once, answers } => self.sessions.remember(once, answers),
        }
        self.store_sightings();
    }

    /// Whether posts and answers for `to` can be delivered within the record that sends them. That
    /// saves a commit each way for an agent that is at its home.
    fn is_here(&self, to: PlaceId) -> bool {
        to == self.id && self.listens_to(to)
    }

    /// Ends the wait of the machine at this address.
    fn answer(
        &mut self,
        address: Address,
        launch: &LaunchKey,
        wakeup: Wakeup,
        events: &mut Vec<Event>,
    ) {
        let Address { place, resident } = address;
        if self.is_here(place) {
            return self.wake_by_letter(resident, wakeup, events);
        }
        let letter = Letter::Wakeup { resident, owner: launch.owner().into(), wakeup };
        self.outbox.push(place, Item::letter(letter), events);
    }

    fn read(&mut self, at: PlaceId, from: PlaceId, letter: Letter, events: &mut Vec<Event>) {
        self.rebuild_records_for(at, &letter);
        match letter {
            Letter::Posts(posts) => self.read_posts(at, posts, events),
            Letter::Stranded { launch, agent, report } => {
                self.with_launch(at, &launch, events, |launch, _| {
                    launch.hear_of_stranded(agent, *report)
                });
            }
            Letter::Share { launch, news: ShareNews::Stalled(stall) } => {
                self.with_launch(at, &launch, events, |launch, _| launch.hear_of_stall(from, stall))
            }
            // Only the leader acts on this.
            Letter::Share { news: ShareNews::GoAhead, .. } => {}
            Letter::LiveAgents(all) => {
                for (launch, live_agents) in all {
                    self.with_launch(at, &launch, events, |launch, _| {
                        launch.handle_live_agents(live_agents)
                    });
                }
            }
            Letter::Claims(launches) => drop(self.restore_claims(at, launches)),
            Letter::Copies(launches) => self.keep_copies(at, &launches),
            Letter::Outcomes(letter) => self.read_copy_letter(at, *letter, events),
            Letter::LostRecords(launches) => {
                launches.into_iter().for_each(|launch| self.read_lost_record(launch, events))
            }
            Letter::ClosedBatches(closed) => self.close_batches(closed, events),
            Letter::Wakeup { resident, wakeup, .. } | Letter::Delivery { resident, wakeup, .. }
                if at == self.id =>
            {
                self.wake_by_letter(resident, wakeup, events)
            }
            Letter::Outside(letter) => self.take_call(at, letter, events),
            Letter::Wakeup { .. } | Letter::Delivery { .. } => {}
            // The leader makes the call, and records only its writes and its answer.
            Letter::TableCall { .. } => {}
            Letter::HandoverState(handover_state) => {
                self.receive_handover(from, *handover_state, events)
            }
            Letter::HandoverPart(part) => self.receive_handover_part(from, *part, events),
            Letter::Launchers(launchers) => self.learn_launchers(launchers),
            Letter::Schedules(copies) => self.keep_schedules(copies, events),
            Letter::Cancellations { version, predecessors, cancellations } => {
                self.hear_of_cancellations((from, version), &predecessors, &cancellations)
            }
        }
    }

    /// The time of day as of the last `Clock` change.
    pub(crate) fn time_of_day(&self) -> Timestamp {
        Timestamp(self.clock.0.saturating_add_signed(self.wall_offset_micros))
    }

    /// When a sleep ends, by the steady clock.
    pub(crate) fn steady_time(&self, until: Timestamp, is_time_of_day: bool) -> Timestamp {
        let offset = if is_time_of_day { self.wall_offset_micros } else { 0 };
        Timestamp(until.0.saturating_sub_signed(offset))
    }
}

#[cfg(test)]
mod tests {
    use waypoint_formats::Format;

    use super::*;
    use crate::record::stored;

    #[test]
    fn records_and_states_are_as_pinned() {
        let format = Format::default().with_fact("version", encoding::FORMAT_VERSION);
        let format = format.with::<stored::Heading>().with::<stored::Lead>();
        format.with::<Change>().with::<State>().assert_pinned("places");
    }
}
