//! What a place keeps for others: the launches that start there with their mailboxes and outcomes, the
//! ids that are claimed there, and its verdicts. When the place retires, its successor takes this over.

mod batch;
mod cancel;
mod cancel_one;
pub mod claims;
mod coverage;
pub mod credits;
mod held_index;
mod holds;
pub mod inbound;
mod joined;
pub mod launch;
pub mod loss_check;
pub mod mailbox;
pub mod outcomes;
mod particulars;
mod parts;
mod plan;
mod records;
mod salvaged;
mod saved;
pub mod search;
mod senders;
mod sent;
mod visits;
mod witnessed;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waypoint_machine::{ProgramHash, SavedState};

pub use self::batch::Batch;
pub use self::claims::Claim;
use self::claims::Claims;
pub use self::credits::{CreditDecision, Fill, Fills};
pub use self::inbound::{Inbound, Known, Verdict};
pub use self::launch::{CHILD_BYTES, Effects, Launch};
pub use self::outcomes::{OutcomeStore, Outcomes};
use self::parts::Parts;
pub use self::parts::{LaunchMut, LaunchRef};
pub use self::salvaged::Remains;
pub use self::witnessed::ListId;
use self::witnessed::Witnessed;
use crate::agent::cancellation::Cancellation;
use crate::agent::launch::KnownLaunch;
use crate::agent::leftovers::Origin;
use crate::agent::report::outcome_bytes;
use crate::agent::report::{Outcome, Report};
use crate::agent::trace::Trace;
use crate::command::view::{Tally, View};
use crate::command::{Found, Rejection, Reply, Results, Trust};
use crate::common::ledger::Ledger;
use crate::ids::{AgentId, Era, LaunchKey, Name, PlaceId, Timestamp, owner_of};
use crate::store::alarms::Alarms;
use crate::store::collection::{Weight, listed};
use crate::store::map::{Map, Paged};
use crate::store::shelf::{AnyShelf, Shelf};

/// One reply holds outcomes up to about this size, and always at least one.
const RESULTS_BYTES_MAX: usize = 1 << 20;
const BATCHES_LISTED_MAX: usize = 256;
/// About what an entry with a launch's key takes in a tree.
pub const HEADER_ENTRY_BYTES: usize = 192;

/// The part of a place's state that other places and clients may still need after the place has
/// retired.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Home {
    /// It stands for the home in the keys of the place that holds it, and no other home there ever has it.
    pub number: u32,
    pub inbound: Inbound,
    pub claims: Claims,
    /// Copies of other places' claims: those of the launches that have ended here, and those that the place
    /// keeps as a witness. See `state/witness.rs`.
    pub copies: Claims,
    pub batches: Shelf<Name, Batch>,
    /// By the number of their batch's list of outcomes.
    pub(crate) records: Map<(u64, Name), Arc<Launch>>,
    pub(crate) parts: Parts,
    pub outcome_store: OutcomeStore,
    /// Likewise: the whole states that other homes had no room for (`state/left.rs`), and those that came after their
    /// outcomes.
    pub(crate) left: Map<(u64, (Name, AgentId)), SavedState>,
    /// Likewise, from format 16 on: see [`Batch::salvaged`]. No earlier format has the field, so only its keys store it.
    #[serde(skip)]
    pub(crate) leftovers: Map<(u64, (Name, Origin)), salvaged::Aged>,
    /// Likewise: the number of the last message from outside, for each launch and sender. See `leader/send.rs`.
    pub(crate) senders: Map<(u64, u128), u64>,
    /// A launch is listed once for each cause for which it has held agents. See `held_index.rs`.
    pub(crate) held: Map<(u64, (u64, Name)), ()>,
    /// Those of the agents that wait for messages, by the home's clock.
    pub timeouts: Alarms<(LaunchKey, AgentId)>,
    /// How far the home's clock is ahead of the steady clock of the place that holds it. Only a handover changes that.
    pub clock_lead_micros: i64,
    /// For each cancelled batch whose records have yet to be told: why, and the id to go on from. See `state/rouse.rs`.
    pub untold: BTreeMap<Name, (Cancellation, Name)>,
    pub mailboxes: u64,
    /// The batches that have outcomes which are not shown yet, and those that show some without a second copy.
    pub unshown: BTreeSet<Name>,
    pub uncopied: BTreeSet<Name>,
    pub witnessed: Witnessed,
    pub loss: Loss,
    /// At a stand-in: the outcomes that witnesses and surviving replicas had, until their launches are judged.
    /// See `state/judgement.rs`.
    pub salvaged: Shelf<LaunchKey, Found>,
    /// The outcomes that they have named, and that have yet to come. Each has the least trust that will do.
    pub promised: BTreeMap<LaunchKey, Trust>,
    /// What such replicas had of launches that were running, likewise.
    pub remains: Shelf<LaunchKey, Remains>,
    /// Of the images that such replicas have sent of each agent, the newest one's progress and its replica's clock.
    pub newest_images: Shelf<(LaunchKey, AgentId), (u64, Timestamp)>,
    /// Batches that the place forgot before it retired. Its successor could not forget them at the
    /// handover, because it still had running launches in them.
    pub forgotten: BTreeSet<Name>,
    /// The home accepts only the sequence numbers of this era.
    pub era: Era,
    /// The size of the launch records and outcomes.
    pub bytes: Ledger,
    /// The part of `bytes` that is the states of failed agents, in outcomes.
    pub saved_bytes: Ledger,
    /// The launches in which a join waits for [`LaunchMut::answer_join`].
    pub owing: BTreeSet<LaunchKey>,
    /// The launches in which a machine waits for credit.
    pub asking: BTreeSet<LaunchKey>,
}

/// Whether this home stands in for one that was lost with all its records.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Loss {
    #[default]
    None,
    /// The loss recovery has yet to say which batches existed.
    Uncounted,
    /// These batches may have had launches here.
    Of(BTreeSet<Name>),
    /// The same, while some launches have yet to be judged. It needs format 16.
    Judging(BTreeSet<Name>),
}

impl Loss {
    /// Whether the home may lack something that readers have been shown, and so must not answer them.
    pub fn is_being_recovered(&self) -> bool {
        matches!(self, Loss::Uncounted | Loss::Judging(_))
    }

    fn batches(&self) -> Option<&BTreeSet<Name>> {
        if let Loss::Of(batches) | Loss::Judging(batches) = self { Some(batches) } else { None }
    }
}

impl Home {
    listed! { maps, maps_mut, dyn Paged:
        Claim => claims.all,
        CopyOfClaim => copies.all,
        LaunchRecord => records,
        PositionOfOutcome => outcome_store.positions,
        Outcome => outcome_store.filed,
        StatesOfOutcome => outcome_store.states,
        LeftState => left,
        SalvagedLeftovers => leftovers,
        Timeout => timeouts.all,
        Sender => senders,
        HeldLaunch => held,
        Member => parts.members,
        Machine => parts.machines,
        Message => parts.messages,
        Call => parts.calls,
        Failure => parts.failures,
        Output => parts.output,
        Arguments => parts.arguments,
    }

    listed! { shelves, shelves_mut, dyn AnyShelf:
        Batch => batches,
        ClaimList => claims.batches,
        ListOfCopiedClaims => copies.batches,
        WitnessedList => witnessed.lists,
        SalvagedOutcome => salvaged,
        Remains => remains,
        NewestImage => newest_images,
    }

    /// See [`State::header_bytes`](crate::State::header_bytes).
    pub fn header_bytes(&self) -> usize {
        let lost = self.loss.batches().map_or(0, BTreeSet::len);
        let of_batches = self.untold.len() + self.unshown.len() + self.uncopied.len() + lost;
        let of_launches = self.owing.len() + self.asking.len() + self.promised.len();
        let entries = of_batches + of_launches + self.inbound.others.len();
        let of_shelves: usize = self.shelves().map(|(_, it)| it.header_bytes()).sum();
        entries * HEADER_ENTRY_BYTES + of_shelves + self.inbound.windows.memory_bytes()
    }

    /// The home's clock, given that of the place.
    pub fn clock(&self, steady: Timestamp) -> Timestamp {
        Timestamp(steady.0.saturating_add_signed(self.clock_lead_micros))
    }

    /// By the clock of the place.
    pub fn next_timeout(&self) -> Option<Timestamp> {
        Some(Timestamp(self.timeouts.next_due()?.0.saturating_sub_signed(self.clock_lead_micros)))
    }

    pub fn weight(&self) -> Weight {
        let of_shelves = self.shelves().map(|(_, shelf)| shelf.weight());
        self.maps().map(|(_, map)| map.weight()).chain(of_shelves).sum()
    }

    /// Creates the batch if need be.
    pub fn batch_mut(&mut self, name: &Name) -> &mut Batch {
        let new = || Batch { outcomes: self.outcome_store.new_list(), ..Batch::default() };
        self.batches.get_or_insert_with(name, new)
    }

    /// The batch's outcomes, shown or not.
    pub fn outcomes(&self, batch: &str) -> Outcomes<'_> {
        self.outcome_store.read(self.batch(batch).map(|it| it.outcomes).unwrap_or_default())
    }

    pub fn learn_of_lost_batches(&mut self, batches: &[Name]) {
        if self.loss == Loss::Uncounted {
            self.loss = Loss::Judging(batches.iter().cloned().collect());
        }
    }

    pub fn end_judging(&mut self) {
        if let Loss::Judging(batches) = &mut self.loss {
            self.loss = Loss::Of(std::mem::take(batches));
        }
    }

    pub fn learn_late_of_lost_batch(&mut self, batch: &Name) {
        if let Loss::Of(batches) | Loss::Judging(batches) = &mut self.loss {
            batches.insert(batch.clone());
        }
    }

    /// Whether the batch existed when this place was lost. The loss recovery has then rebuilt the records
    /// and claims of the launches that left a trace elsewhere, but there may have been others.
    pub fn may_lack_launches_of(&self, batch: &Name) -> bool {
        self.loss.batches().is_some_and(|it| it.contains(batch))
    }

    /// Whether the launch may have been here before the loss, although nothing has named it so far.
    pub fn may_yet_learn_of(&self, key: &LaunchKey) -> bool {
        self.loss != Loss::None && !self.has_record_of(key)
    }

    /// The answer for a launch of which there is no record or claim here.
    pub fn no_such_launch(&self, batch: &Name) -> Rejection {
        if self.may_lack_launches_of(batch) { Rejection::Lost } else { Rejection::NoSuchLaunch }
    }

    /// Notes that a launch record has changed its size, or has become an outcome with saved states.
    pub fn recount(&mut self, name: &Name, old_bytes: usize, new_bytes: usize, saved_bytes: usize) {
        let Some(batch) = self.batches.get_mut(name) else { return };
        let earlier_bytes = batch.counted_bytes;
        batch.counted_bytes = (earlier_bytes + new_bytes).saturating_sub(old_bytes);
        batch.saved_bytes += saved_bytes;
        self.bytes.replace(owner_of(name), earlier_bytes, batch.counted_bytes);
        self.saved_bytes.add(owner_of(name), saved_bytes);
    }

    /// The name of the batch's list of outcomes, given that this is the home `id`.
    pub fn list(&self, id: PlaceId, batch: &Name) -> ListId {
        ListId { home: id, era: self.era, batch: batch.clone() }
    }

    /// Changes which of a batch's outcomes are filed, shown or copied.
    pub fn with_outcomes<T>(
        &mut self,
        name: &Name,
        act: impl FnOnce(&mut Batch, &mut OutcomeStore) -> T,
    ) -> Option<T> {
        let batch = self.batches.get_mut(name)?;
        let result = act(batch, &mut self.outcome_store);
        for (names, is_member) in [
            (&mut self.unshown, !batch.unshown().is_empty()),
            (&mut self.uncopied, batch.first_uncopied().is_some()),
        ] {
            if is_member {
                names.insert(name.clone())
            } else {
                names.remove(name)
            };
        }
        Some(result)
    }

    /// Stores an outcome without showing it.
    pub fn file(&mut self, name: &Name, outcome: Outcome) {
        let size = |home: &Home| home.batch(name).map_or(0, |it| it.outcomes.stored_bytes());
        let (old_bytes, saved_bytes) = (size(self), outcome.saved_bytes());
        self.with_outcomes(name, |batch, store| batch.file(store, outcome));
        self.recount(name, old_bytes, size(self), saved_bytes);
    }

    /// Counts one thing in place of another, given the size of each and of the saved states in it.
    fn replace_saved(&mut self, name: &Name, old: (usize, usize), new: (usize, usize)) {
        let Some(batch) = self.batches.get_mut(name) else { return };
        batch.saved_bytes = batch.saved_bytes.saturating_sub(old.1);
        self.saved_bytes.subtract(owner_of(name), old.1);
        self.recount(name, old.0, new.0, new.1);
    }

    pub fn remove_batch(&mut self, name: &Name) {
        self.witnessed.remove_batch(&mut self.outcome_store, name);
        self.unshown.remove(name);
        self.uncopied.remove(name);
        self.promised.retain(|key, _| key.batch != *name);
        for key in Vec::from_iter(self.records_in(name, Name::default()).map(|(key, _)| key)) {
            self.remove_record(&key, |_| ());
        }
        let Some(batch) = self.batches.remove(name) else { return };
        self.outcome_store.drop_list(batch.outcomes);

        self.senders.drop_group(batch.outcomes.number, batch.senders);
        self.left.drop_group(batch.outcomes.number, batch.left);
        self.leftovers.drop_group(batch.outcomes.number, u64::from(batch.saved_bytes > 0));
        self.bytes.subtract(owner_of(name), batch.counted_bytes);
        self.saved_bytes.subtract(owner_of(name), batch.saved_bytes);
    }

    pub fn batch_names(&self) -> impl Iterator<Item = Name> {
        let claimed = self.claims.batch_names().chain(self.copies.batch_names());
        let witnessed = self.witnessed.iter().map(|(list, _)| list.batch);
        self.batches.keys().chain(claimed).chain(witnessed)
    }

    /// Whether it is among the `batch_names`.
    pub fn knows_batch(&self, name: &Name) -> bool {
        self.batches.contains(name)
            || self.claims.has_any_in(name)
            || self.copies.has_any_in(name)
            || self.witnessed.lists_of(name).next().is_some()
    }

    /// Those that have a record, a confirmed claim or a copy here, given that this is the place `id`.
    pub fn known_launches(&self, id: PlaceId) -> impl Iterator<Item = KnownLaunch> {
        let known = move |batch: &Name, launch: &Name| {
            KnownLaunch::new(LaunchKey { batch: batch.clone(), id: launch.clone() }, id)
        };
        let recorded = self.batches.iter().flat_map(move |(name, batch)| {
            let running =
                self.records_in(&name, Name::default()).map(move |(key, launch)| KnownLaunch {
                    arguments: self.with_parts(&launch).claimed_arguments(),
                    cancellation: launch.owners_cancellation(),
                    fingerprint: launch.fingerprint,
                    ..KnownLaunch::new(key, id)
                });
            let ended =
                self.outcome_store.read(batch.outcomes).ids_from(0).chain(batch.awaited.clone());
            running.chain(ended.map(move |id| known(&name, &id)))
        });
        let claimed = self.claims.launches(true).chain(self.copies.launches(true));
        let witnessed = self.witnessed.launches(&self.outcome_store);
        let witnessed = witnessed.filter(|it| self.copies.get(&it.key).is_none());
        recorded.chain(claimed).chain(witnessed)
    }

    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> {
        let of_outcomes = self.salvaged.active().values().filter_map(|it| it.outcome.program());
        let of_outcomes = of_outcomes.chain(self.salvaged.shelved_programs());
        let of_outcomes = of_outcomes.chain(self.remains.shelved_programs());
        let reports = self.remains.active().values().flat_map(|it| it.agents.values());
        let of_batches = self.batches.active().values().flat_map(|it| it.programs.iter().copied());
        let of_batches = of_batches.chain(self.batches.shelved_programs());
        let of_outcomes = of_outcomes.chain(self.witnessed.programs());
        of_batches.chain(of_outcomes).chain(reports.filter_map(Report::program))
    }

    /// A page of the batches' tallies. A stand-in is busy until the loss recovery has told it which
    /// batches may be incomplete.
    pub fn tallies(
        &self,
        prefix: &Name,
        after: &Name,
        with_launchers: impl Iterator<Item = Name>,
        is_forgotten: impl Fn(&Name) -> bool,
    ) -> Result<View, Rejection> {
        if self.loss.is_being_recovered() {
            return Err(Rejection::Busy);
        }
        let first = prefix.max(after).clone();
        let is_wanted = |name: &&Name| name.starts_with(prefix.as_str());
        let kept =
            self.batches.starting_at(Some(first.clone())).take_while(|(name, _)| is_wanted(&name));
        let kept = kept.map(|(name, batch)| (name, batch.tally()));
        let mut batches: BTreeMap<Name, Tally> = kept.take(BATCHES_LISTED_MAX + 2).collect();
        if let Loss::Of(lost) = &self.loss {
            let lost = lost.range(first..).take_while(is_wanted).filter(|name| !is_forgotten(name));
            for name in lost.take(BATCHES_LISTED_MAX + 2) {
                batches.entry(name.clone()).or_default().is_lost = true;
            }
        }
        for name in with_launchers.take_while(|it| is_wanted(&it)).take(BATCHES_LISTED_MAX + 2) {
            batches.entry(name).or_default();
        }
        batches.remove(after);
        let has_more = batches.len() > BATCHES_LISTED_MAX;
        let batches = batches.into_iter().take(BATCHES_LISTED_MAX).collect();
        Ok(View::Batches { batches, has_more })
    }

    /// The batches whose names begin with the prefix, without most of those that have ended.
    pub fn active_batches_under<'a>(
        &'a self,
        prefix: &'a str,
    ) -> impl Iterator<Item = (&'a Name, &'a Batch)> {
        let from = self.batches.active().range(Name::from(prefix)..);
        from.take_while(move |(name, _)| name.starts_with(prefix))
    }

    pub fn batch(&self, name: &str) -> Option<&Batch> {
        self.batches.named(name)
    }

    pub fn failures(&self, batch: &Name) -> View {
        self.batches
            .get(batch)
            .unwrap_or(&Batch::default())
            .failures(self.may_lack_launches_of(batch), self.failure_groups(batch))
    }

    /// The launch's outcome, if readers may see it.
    pub fn outcome(&self, key: &LaunchKey) -> Option<Arc<Outcome>> {
        self.outcomes(&key.batch).get(&key.id).filter(|_| self.is_shown(key))
    }

    fn is_shown(&self, key: &LaunchKey) -> bool {
        let position = self.outcomes(&key.batch).position(&key.id);
        position.zip(self.batch(&key.batch)).is_some_and(|(at, batch)| at < batch.shown)
    }

    pub fn size_bytes(&self) -> u64 {
        let ledgers =
            [&self.bytes, self.witnessed.bytes(), self.claims.bytes(), self.copies.bytes()];
        ledgers.map(Ledger::total).iter().sum()
    }

    pub fn has_record_of(&self, key: &LaunchKey) -> bool {
        self.launch(key).is_some()
            || self.outcomes(&key.batch).contains(&key.id)
            || self.batch(&key.batch).is_some_and(|it| it.awaited.contains(&key.id))
    }

    /// A launch's output from this byte on, its trace from this entry on, and any outcome.
    pub fn progress(&self, key: &LaunchKey, from: u64, notes_from: u64) -> Option<Reply> {
        let reply = |output: String, trace: Option<&Trace>, outcome| Reply::Progress {
            output,
            trace: trace.map(|trace| trace.starting_at(notes_from)),
            outcome,
        };
        let batch = self.batches.get(&key.batch)?;
        if let Some(launch) = self.whole_launch(key) {
            return Some(reply(launch.output_from(from as usize), launch.trace(), None));
        }
        let Some(outcome) = self.outcomes(&key.batch).get(&key.id) else {
            return batch.awaited.contains(&key.id).then(|| reply(String::new(), None, None));
        };
        let shown = self.is_shown(key).then(|| outcome.clone());
        // The rest of an output that was reordered may not end at any position, so it comes only with the outcome.
        if shown.is_none() && !outcome.arrival.is_empty() {
            return Some(reply(String::new(), None, None));
        }
        Some(reply(outcome.output_unread_after(from as usize), outcome.trace.as_deref(), shown))
    }

    pub fn results(&self, batch: &Name, from: u64) -> Results {
        let is_being_cancelled = self.untold.contains_key(batch);
        let (may_be_incomplete, era) = (self.may_lack_launches_of(batch), self.era);
        let Some(batch) = self.batches.get(batch) else {
            return Results { may_be_incomplete, era, ..Results::default() };
        };
        let mut bytes = 0;
        let outcomes = self.outcome_store.read(batch.outcomes);
        let shown = outcomes.starting_at(from).take(batch.shown.saturating_sub(from) as usize);
        let page = shown.take_while(|outcome| {
            let fits = bytes < RESULTS_BYTES_MAX;
            bytes += outcome_bytes(outcome);
            fits
        });
        Results {
            outcomes: page.collect(),
            ended: batch.shown,
            checksum: outcomes.checksum(from.min(batch.shown)),
            running: batch.tally().running,
            unshown: batch.count_waiting(),
            awaited: batch.awaited.len() as u64,
            // Those of a cancelled batch are about to go on.
            held: if is_being_cancelled { 0 } else { batch.held.launches },
            released: batch.held.released,
            may_be_incomplete,
            era,
        }
    }
}
