//! The replicated state of a place, and how each change applies to it.

pub mod cancellation;
pub mod claims;
pub mod fence;
pub mod launches;
pub mod left;
pub mod loss_recovery;
pub mod outbox;
pub mod queue;
pub mod residents;
pub mod retire;
pub mod salvage;
pub mod session;
pub mod witness;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::ProgramHash;

use loss_recovery::LossRecovery;
pub use outbox::{Item, Outbox};
pub use queue::Queue;
use residents::Residents;
pub use session::Sessions;
use witness::Witness;

use crate::VERSION;
use crate::agent::cancellation::Cancellations;
use crate::agent::launch::KnownLaunch;
use crate::agent::post::Address;
use crate::agent::resident::{Alarm, Wakeup};
use crate::command::Document;
use crate::home::leases::Leases;
use crate::home::{Home, Verdict};
use crate::ledger::Ledger;
use crate::letter::{HandoverState, Letter};
use crate::record::{Change, Lifecycle};
use crate::tables::{Tables, no_such_table};
use waypoint_primitives::encoding;
use waypoint_primitives::encoding::Malformed;
use waypoint_primitives::ids::{LaunchKey, Name, PlaceId, SessionId, Timestamp};

/// A copy is cheap enough for every checkpoint: tables, outcomes and images are shared.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct State {
    pub id: PlaceId,
    pub lifecycle: Lifecycle,
    pub capacity: u64,
    /// The session in which the capacity was last changed.
    pub capacity_session: SessionId,
    /// The steady clock, which times every wait. See `leader/clock.rs`.
    pub clock: Timestamp,
    /// How far the time of day is ahead of that clock.
    pub wall_offset_micros: i64,
    /// See [`Change::UptimeOffset`]. Only a leader that has heard no other clock has one.
    pub uptime_offset: Option<(u64, i64)>,
    pub tables: Tables,
    pub residents: Residents,
    pub alarms: BTreeSet<(Timestamp, Alarm)>,
    pub outbox: Outbox,
    /// The place's own home, and the homes of the retired and lost places that it answers for.
    pub homes: BTreeMap<PlaceId, Home>,
    /// What retiring places have handed over, until the map shows what has become of them.
    pub handovers: BTreeMap<PlaceId, HandoverState>,
    pub queue: Queue,
    pub witness: Witness,
    pub cancellations: Cancellations,
    pub loss_recovery: LossRecovery,
    /// The place has found that it lost committed data, and has stopped serving.
    pub is_halted: bool,
    pub forgotten: imbl::OrdSet<Name>,
    /// The size of the names of the batches that are cancelled or forgotten.
    pub closed_bytes: Ledger,
    /// By batch and holder: until when no new launch is accepted, because the batch may be about to be
    /// forgotten.
    pub launch_holds: BTreeMap<(Name, u64), Timestamp>,
    /// The place was added, and no other has yet sent it the names of closed batches, which also shows
    /// that another knows of it. Until then it takes no launches, and no writes from clients.
    pub is_newcomer: bool,
    /// The added places below this number have been sent the names of closed batches from here.
    pub places_told: PlaceId,
    pub sessions: Sessions,
    pub leases: Leases,
    pub document: Document,
}

impl State {
    /// The initial state of a place. Every replica must start from the same arguments.
    pub fn new(id: PlaceId, capacity: u64, tables: &[Name]) -> State {
        let mut state = State {
            id,
            lifecycle: Lifecycle::Open,
            capacity,
            capacity_session: SessionId(0),
            clock: Timestamp::default(),
            wall_offset_micros: 0,
            uptime_offset: None,
            tables: Tables::default(),
            residents: Residents::default(),
            alarms: BTreeSet::new(),
            outbox: Outbox::default(),
            homes: BTreeMap::from([(id, Home::default())]),
            handovers: BTreeMap::new(),
            queue: Queue::default(),
            witness: Witness::default(),
            cancellations: Cancellations::default(),
            loss_recovery: LossRecovery::default(),
            is_halted: false,
            forgotten: imbl::OrdSet::new(),
            closed_bytes: Ledger::default(),
            launch_holds: BTreeMap::new(),
            is_newcomer: false,
            places_told: PlaceId(0),
            sessions: Sessions::default(),
            leases: Leases::default(),
            document: Document::default(),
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
        encoding::encode(VERSION, self, self.size_bytes().min(u32::MAX.into()) as usize)
    }

    pub fn decode(bytes: &[u8]) -> Result<State, Malformed> {
        encoding::decode(VERSION, bytes)
    }

    pub fn apply_record(&mut self, record: &Bytes) -> Result<(), Malformed> {
        crate::record::stored::decode(record, |change| {
            self.apply(change);
        })
    }

    /// The code that a replica must have if it holds this state.
    pub fn programs(&self) -> BTreeSet<ProgramHash> {
        let of_residents = self.residents.iter().map(|(_, resident)| resident.terms.program);
        let of_homes = self.homes_held().flat_map(|(_, home)| home.programs());
        let on_their_way = self.queue.programs().chain(self.outbox.programs());
        let on_their_way = on_their_way.chain(self.witness.programs());
        of_residents.chain(of_homes).chain(on_their_way).collect()
    }

    /// About how much memory the whole state takes.
    pub fn size_bytes(&self) -> u64 {
        let of_homes =
            self.homes.values().flat_map(|it| [&it.bytes, it.claims.bytes(), it.copies.bytes()]);
        let own = [
            self.residents.bytes(),
            self.queue.bytes(),
            self.outbox.bytes(),
            self.leases.bytes(),
            &self.closed_bytes,
        ];
        let counted: u64 = of_homes.chain(own).map(Ledger::total).sum();
        counted + self.tables.size_bytes() + self.sessions.size_bytes()
    }

    /// Like `known_launches`, without the launches that their homes may still refuse.
    fn accepted_launches(&self) -> impl Iterator<Item = KnownLaunch> {
        let of_homes = self.homes_held().flat_map(|(id, home)| home.known_launches(*id));
        let terms = self.residents.iter().map(|(_, resident)| &resident.terms);
        of_homes.chain(terms.map(|terms| KnownLaunch::new(terms.launch.clone(), terms.home)))
    }

    pub fn apply(&mut self, change: Change) {
        match change {
            Change::Clock(clock) => self.advance_clock(clock),
            Change::WallOffset { micros } => self.wall_offset_micros = micros,
            Change::UptimeOffset(offset) => self.uptime_offset = offset,
            Change::Write(write) => self.tables.write(write),
            Change::Put { id, resident } => self.put(id, resident),
            Change::PutDelta { id, resident_delta } => {
                let earlier = self.residents.get(id).expect("only a resident is revised");
                self.put(id, Box::new(resident_delta.apply(earlier)));
            }
            Change::KeepState { id, state } => self.keep_state(id, *state),
            Change::Remove { id } => drop(self.take(id)),
            Change::Mail { to, letter } => {
                self.loss_recovery.notice_letter(to, &letter);
                match *letter {
                    Letter::Posts(posts) if self.is_here(to) => self.read_posts(to, posts),
                    Letter::Wakeup { resident, wakeup, .. } if self.is_here(to) => {
                        self.wake_by_letter(resident, wakeup)
                    }
                    _ => self.outbox.push(to, Item::Letter(letter)),
                }
            }
            Change::Decide { at, from, sequence, floor, verdict } => {
                self.homes.entry(at).or_default().inbound.decide(from, sequence, floor, verdict);
            }
            Change::Read { at, from, letter } => self.read(at, from, *letter),
            Change::Settle { to, sequence, verdict } => match self.outbox.remove(to, sequence) {
                Some(Item::Hop(id)) => self.settle_hop(id, verdict),
                Some(Item::Launch(claimed)) => self.settle_claim(&claimed, verdict),
                Some(Item::Letter(letter)) => match verdict {
                    Verdict::Accepted => self.settle_copies(to, &letter),
                    Verdict::Refused(reason) => self.keep_bulk(*letter, reason),
                },
                None => {}
            },
            Change::Claim { registrar, launch } => self.claim(registrar, launch),
            Change::ChooseWitness(place) => self.choose_witness(place),
            Change::Salvage { registrar, launches } => self.salvage(registrar, launches),
            Change::SalvageOutcomes { home, salvaged } => self.keep_salvaged(home, *salvaged),
            Change::Launch(claimed) => self.launch(*claimed),
            Change::Start(position) => self.queue.remove(position),
            Change::AnswerJoin { home, launch, to } => {
                self.with_launch(home, &launch, |launch, effects| launch.answer_join(to, effects))
            }
            Change::Cancel { home, launch } => self.cancel(home, &launch),
            Change::CancelBatch(batch) => self.cancel_batch(batch),
            Change::HoldLaunches { batch, holder, now, until } => {
                self.launch_holds.insert((batch, holder), until);
                self.launch_holds.retain(|_, until| *until > now);
            }
            Change::Forget(batch) => self.forget(batch),
            Change::TellAddedPlaces(places) => self.tell_added_places(&places),
            Change::Announce(places) => self.announce(&places),
            Change::StopSleeper { id, cancellation } => {
                self.wake(id, Wakeup::Cancelled(cancellation))
            }
            Change::Retire(lifecycle) => self.set_lifecycle(lifecycle),
            Change::HandOver => self.hand_over(),
            Change::EndHandover { from, is_taken_over } => self.end_handover(from, is_taken_over),
            Change::Fence(losses) => self.fence(losses),
            Change::Halt => self.is_halted = true,
            Change::LossRecovery(order) => self.take_loss_recovery(order),
            Change::SetCapacity { capacity, session } => {
                (self.capacity, self.capacity_session) = (capacity, session)
            }
            Change::CreateTable(name) => self.tables.create(name),
            Change::Publish(document) => self.document = document,
            Change::WriteLease { batch, lease } => self.leases.write(batch, lease),
            Change::OpenSession => self.sessions.open(self.clock, self.time_of_day()),
            Change::Remember { once, answers } => self.sessions.remember(once, answers),
        }
    }

    /// Whether posts and answers for `to` can be delivered within the record that sends them. That
    /// saves a commit each way for an agent that is at its home.
    fn is_here(&self, to: PlaceId) -> bool {
        to == self.id && self.listens_to(to)
    }

    /// Ends the wait of the machine at this address.
    fn answer(&mut self, address: Address, launch: &LaunchKey, wakeup: Wakeup) {
        let Address { place, resident } = address;
        if self.is_here(place) {
            return self.wake_by_letter(resident, wakeup);
        }
        let letter = Letter::Wakeup { resident, owner: launch.owner().into(), wakeup };
        self.outbox.push(place, Item::letter(letter));
    }

    fn read(&mut self, at: PlaceId, from: PlaceId, letter: Letter) {
        self.rebuild_records_for(at, &letter);
        match letter {
            Letter::Posts(posts) => self.read_posts(at, posts),
            Letter::Stranded { launch, agent, report } => {
                self.with_launch(at, &launch, |launch, _| launch.hear_of_stranded(agent, *report));
            }
            Letter::LiveAgents(all) => {
                for (launch, live_agents) in all {
                    self.with_launch(at, &launch, |launch, _| {
                        launch.handle_live_agents(live_agents)
                    });
                }
            }
            Letter::Claims(launches) => drop(self.restore_claims(at, launches)),
            Letter::Copies(launches) => self.keep_copies(at, &launches),
            Letter::LostRecords(launches) => {
                launches.into_iter().for_each(|launch| self.read_lost_record(launch))
            }
            Letter::ClosedBatches(closed) => self.close_batches(closed),
            Letter::Wakeup { resident, wakeup, .. } if at == self.id => {
                self.wake_by_letter(resident, wakeup)
            }
            Letter::Wakeup { .. } => {}
            Letter::TableCall { reply_to, launch, table, operation } => {
                let answer = match at == self.id {
                    true => self.tables.perform(&table, &operation),
                    false => no_such_table(&table),
                };
                self.answer(reply_to, &launch, Wakeup::Answer(answer));
            }
            Letter::HandoverState(handover_state) => self.receive_handover(from, *handover_state),
            Letter::Leases { batch, .. } if self.forgotten.contains(&batch) => {}
            Letter::Leases { batch, leases } => {
                leases.into_iter().for_each(|lease| self.leases.write(batch.clone(), lease))
            }
            Letter::Cancellations { version, predecessors, cancellations } => {
                self.cancellations.hear(from, version, &predecessors, cancellations);
                self.wake_cancelled();
            }
        }
    }

    fn advance_clock(&mut self, clock: Timestamp) {
        self.clock = self.clock.max(clock);
        while self.next_alarm().is_some_and(|due| due <= self.clock) {
            match self.alarms.pop_first() {
                Some((_, Alarm::Sleep(id))) => self.end_sleep(id),
                Some((_, Alarm::Receive { home, launch, agent })) => {
                    self.with_launch(home, &launch, |launch, effects| {
                        launch.time_out(agent, effects)
                    });
                }
                None => {}
            }
        }
    }

    /// The time of day as of the last `Clock` change. No wait depends on it.
    pub fn time_of_day(&self) -> Timestamp {
        Timestamp(self.clock.0.saturating_add_signed(self.wall_offset_micros))
    }

    /// A place that has handed over its alarms must not act on them too.
    pub fn next_alarm(&self) -> Option<Timestamp> {
        let is_handed_over = matches!(self.lifecycle, Lifecycle::HandedOver { .. });
        self.alarms.first().filter(|_| !is_handed_over).map(|(due, _)| *due)
    }
}
