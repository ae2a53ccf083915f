//! Saving what a replica of a lost place still has, before the replica is deleted.
//!
//! The operator may declare a place lost while some of its replicas still exist, and one of them may be
//! the last copy of its data. So a node that learns of the loss keeps the replica's state on its disk
//! until it has done three things:
//!
//! 1. The host has set the rows and the outcomes aside, in files that the operator can read.
//! 2. The stand-in has the outcomes and any schedules, and each home the images of its agents. Loss recovery waits
//!    for this while the node is up, so that no outcome turns into a failure.
//! 3. Each launch's registrar has its name, and so ensures that it gets an outcome. Two replicas that
//!    are cut off from the rest of the cluster may have acknowledged launches of which no other place
//!    has any trace. Places that fail together are declared lost one at a time, so this waits until
//!    loss recovery is over.
//!
//! A home may have no room for the whole states of step 2, or even for the outcomes. Loss recovery goes on without those,
//! and the node keeps the replica, and offers them again now and then, until they fit or their batch is forgotten.
//!
//! Meanwhile the replica stays on the disk as it is, and step 2 reads a portion of it at a time.
//!
//! A place that retires with `drop_tables` needs only step 1, because nobody has seen what its last agents wrote.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use waypoint_machine::ProgramHash;
use waypoint_place::{
    Command, Era, Moment, Name, PlaceId, Reply, SalvageCursor, Standing, State, VersionedState,
};

use super::Node;
use super::remap::Task;
use crate::disk::{BlobKey, GroupId, Tail, Write};
use crate::interface::Output;
use crate::now::Now;

/// How long to wait before states are offered again to a home that had no room for them.
const OFFER_AGAIN_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Salvage {
    remains: BTreeMap<PlaceId, Remains>,
    /// The retired places whose rows are being set aside.
    retired: BTreeSet<PlaceId>,
    /// What is being sent, and in which era that began. Another loss begins it again.
    stage: Option<(Stage, Era)>,
    /// Counts the stages, so that a reply from an earlier one can be ignored.
    round: u64,
    /// The stage's commands that have yet to succeed, by the place that they go to.
    commands: BTreeMap<PlaceId, VecDeque<Command>>,
    /// Where those were read, unless they have names.
    current: Option<Portion>,
    /// What is to be read once they have succeeded.
    unread: VecDeque<(Portion, Wanted)>,
    /// The homes and batches whose commands have succeeded only in part. They are sent again after the names.
    postponed: BTreeMap<Portion, BTreeSet<(PlaceId, Name)>>,
    /// The places whose first command has no reply yet.
    awaited: BTreeSet<PlaceId>,
    due: Moment,
}

/// As much of one replica as is in memory at a time.
type Portion = (PlaceId, SalvageCursor);

enum Wanted {
    /// All of the portion, and of those that follow it.
    Everything,
    Only(BTreeSet<(PlaceId, Name)>),
}

/// What is left of one replica.
struct Remains {
    state: State,
    /// The state without the entries that may not have been committed, if there are any.
    committed: Option<State>,
    /// That of its last credible entry, or the highest if all its entries are known to be committed.
    term: u64,
    is_set_aside: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Outcomes,
    Names,
}

impl Salvage {
    /// The first release moved such replicas into blobs.
    pub fn recover(blobs: &BTreeMap<BlobKey, Bytes>) -> Salvage {
        let decode = |(key, data): (&BlobKey, &Bytes)| {
            let BlobKey::Salvage(place) = *key else { return None };
            let (term, state) = data.split_first_chunk()?;
            let (term, state) =
                (u64::from_le_bytes(*term), VersionedState::decode(state).ok()?.into_current());
            Some((place, Remains { state, committed: None, term, is_set_aside: false }))
        };
        Salvage { remains: blobs.iter().filter_map(decode).collect(), ..Salvage::default() }
    }

    /// Whether the cluster needs nothing of it. Tables that were dropped do not count.
    pub fn is_empty(&self) -> bool {
        self.remains.is_empty()
    }

    /// The code that the failed agents' states need.
    pub fn programs(&self) -> impl Iterator<Item = ProgramHash> {
        self.remains.values().flat_map(|remains| remains.state.programs())
    }
}

impl Node {
    /// Reports that the files of an [`Output::SetAside`] are durable.
    pub fn handle_set_aside(&mut self, now: Now, place: PlaceId) {
        self.note_input(now);
        self.foreign_maps.note_set_aside(place);
        self.salvage.remains.entry(place).and_modify(|remains| remains.is_set_aside = true);
        if self.salvage.retired.remove(&place) {
            self.delete_group(place.into());
        }
    }

    pub(super) fn owes_outcomes(&self) -> bool {
        let Salvage { remains, stage, commands, unread, .. } = &self.salvage;
        let current = stage.filter(|(_, era)| *era == self.topology.directory.era());
        let is_sending = |(stage, _)| stage == Stage::Outcomes && commands.len() + unread.len() > 0;
        !remains.is_empty() && current.is_none_or(is_sending)
    }

    pub(super) fn salvage_deadline(&self) -> Option<Moment> {
        let Salvage { remains, stage, commands, awaited, due, .. } = &self.salvage;
        let has_work = awaited.len() < commands.len() || (stage.is_none() && !remains.is_empty());
        has_work.then_some(*due)
    }

    /// Deletes a replica from the disk, or begins to salvage it. The tail is what `state` does not
    /// include.
    pub(super) fn drop_group(&mut self, group: GroupId, state: Option<VersionedState>, tail: Tail) {
        let place = group.place();
        let is_lost = matches!(self.topology.directory.standing(place), Standing::Lost { .. });
        let entry = self.topology.map.places.get(place.0 as usize);
        let drops_tables = entry.is_some_and(|it| it.drops_tables && it.replicas.is_empty());
        let Some(state) = state.filter(|_| is_lost || drops_tables) else {
            return self.delete_group(group);
        };
        let (known, likely) =
            tail.credible.split_at(tail.credible.partition_point(|it| it.index <= tail.commit));
        let committed = state.with_records(known.iter().map(|entry| &entry.data));
        let sure = committed.clone().with_records(likely.iter().map(|entry| &entry.data));
        if is_lost {
            let later = sure.clone().with_records(tail.doubtful.iter().map(|entry| &entry.data));
            let state = sure.into_current().with_doubtful_records(later.into_current());
            let term = tail.credible.last().map_or(u64::MAX, |entry| entry.term);
            let committed =
                (likely.len() + tail.doubtful.len() > 0).then(|| committed.into_current());
            self.salvage
                .remains
                .insert(place, Remains { state, committed, term, is_set_aside: false });
            self.salvage.stage = None;
        } else {
            self.salvage.retired.insert(place);
            self.outputs.push(Output::SetAside { place, state: Box::new(sure.into_current()) });
        }
    }

    pub(super) fn advance_salvage(&mut self) {
        if self.salvage.remains.is_empty() {
            return;
        }
        let mut needless = Vec::new();
        if self.salvage.stage.is_none_or(|(_, era)| era != self.topology.directory.era()) {
            self.begin_salvage_stage(Stage::Outcomes);
        }
        self.read_salvage();
        if self.salvage.commands.is_empty() && self.topology.map.loss_recovery.is_none() {
            if matches!(self.salvage.stage, Some((Stage::Outcomes, _))) {
                self.begin_salvage_stage(Stage::Names);
            }
            let Salvage { commands, unread, postponed, due, .. } = &mut self.salvage;
            if commands.is_empty() {
                for (portion, batches) in std::mem::take(postponed) {
                    unread.push_back((portion, Wanted::Only(batches)));
                    *due = self.now.moment + OFFER_AGAIN_AFTER;
                }
                self.read_salvage();
            }
            let Salvage { remains, commands, .. } = &mut self.salvage;
            let is_saved = |_: &PlaceId, it: &mut Remains| it.is_set_aside && commands.is_empty();
            for (place, _) in remains.extract_if(.., is_saved) {
                needless.push(place);
                self.writer.write(Write::DropBlob { key: BlobKey::Salvage(place) });
            }
        }
        needless.into_iter().for_each(|place| self.delete_group(place.into()));
        let Salvage { commands, awaited, round, due, .. } = &mut self.salvage;
        let firsts =
            commands.iter().filter(|(to, _)| *due <= self.now.moment && awaited.insert(**to));
        let firsts: Vec<_> = firsts.map(|(to, all)| (*round, *to, all[0].clone())).collect();
        for (round, to, command) in firsts {
            self.start_task(Task::Salvage { round, to }, to, command);
        }
    }

    fn begin_salvage_stage(&mut self, stage: Stage) {
        let (salvage, directory) = (&mut self.salvage, &self.topology.directory);
        let is_first = salvage.stage.replace((stage, directory.era())).is_none();
        (salvage.round, salvage.commands, salvage.awaited) =
            (salvage.round + 1, [].into(), [].into());
        if stage == Stage::Outcomes {
            (salvage.postponed, salvage.due) = ([].into(), salvage.due.min(self.now.moment));
            salvage.unread.clear();
        }
        for (place, Remains { state, committed, is_set_aside, .. }) in &salvage.remains {
            if is_first && !is_set_aside {
                self.outputs
                    .push(Output::SetAside { place: *place, state: Box::new(state.clone()) });
            }
            let entry = self.topology.map.places.get(place.0 as usize);
            let hides_launches = entry.is_some_and(|it| it.hides_launches);
            if stage == Stage::Outcomes {
                salvage.unread.push_back(((*place, SalvageCursor::default()), Wanted::Everything));
                let keeper = PlaceId(directory.registrars().start);
                let keepers =
                    waypoint_place::schedules::candidates(directory).unwrap_or([keeper; 3]);
                let mut lost = self.topology.map.loss_recovery.iter().flat_map(|it| &it.lost);
                if lost.any(|it| keepers.contains(it)) {
                    let has_program = |it: &_| self.code.programs().contains_key(it);
                    for command in state.salvage_schedules(committed.as_ref(), keeper, has_program)
                    {
                        salvage.commands.entry(keeper).or_default().push_back(command);
                    }
                }
                continue;
            }
            for (to, command) in state.salvage_launches(directory, hides_launches) {
                salvage.commands.entry(to).or_default().push_back(command);
            }
        }
    }

    /// Afterwards there are commands to send, unless nothing is left to read.
    fn read_salvage(&mut self) {
        let Salvage { remains, commands, current, unread, .. } = &mut self.salvage;
        let has_program = |hash| self.code.programs().contains_key(&hash);
        while commands.is_empty()
            && let Some(((place, from), wanted)) = unread.pop_front()
        {
            let Remains { state, committed, term, .. } = &remains[&place];
            let (mut round, next) = state.salvage_round(
                committed.as_ref(),
                &self.topology.directory,
                *term,
                &has_program,
                from.clone(),
            );
            match wanted {
                Wanted::Everything => unread.extend(next.map(|next| ((place, next), wanted))),
                Wanted::Only(batches) => round
                    .retain(|(to, it)| batch_of(it).is_some_and(|it| batches.contains(&(*to, it)))),
            }
            *current = Some((place, from));
            round.into_iter().for_each(|(to, it)| commands.entry(to).or_default().push_back(it));
        }
    }

    pub(super) fn handle_salvage_reply(&mut self, round: u64, to: PlaceId, reply: Option<Reply>) {
        let salvage = &mut self.salvage;
        if round != salvage.round || !salvage.awaited.remove(&to) {
            return;
        }
        if !matches!(reply, Some(Reply::Done | Reply::DoneInPart | Reply::Schedule(_))) {
            salvage.due = self.now.moment + self.settings.ask_again_after;
            return;
        }
        let command = salvage.commands.entry(to).or_default().pop_front();
        if reply == Some(Reply::DoneInPart)
            && let Some((portion, batch)) =
                salvage.current.clone().zip(command.as_ref().and_then(batch_of))
        {
            salvage.postponed.entry(portion).or_default().insert((to, batch));
        }
        salvage.commands.retain(|_, all| !all.is_empty());
    }
}

fn batch_of(command: &Command) -> Option<Name> {
    if let Command::SalvageOutcomes(part) = command { Some(part.batch.clone()) } else { None }
}
