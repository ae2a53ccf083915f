//! Reading and writing schedules at the places that keep them. `waypoint_place::schedules` has their side.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{join, join_all, select_ok, try_join_all};
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, timeout};
use waypoint_api::{Code, Problem};
use waypoint_machine::ProgramHash;
use waypoint_place::schedules::{Epoch, ScheduleCommand, ScheduleReply, StoredSchedule};
use waypoint_place::{Command, Directory, Name, PlaceId, Reply, VERSION_16};
use waypoint_schedule::Schedule;

use super::roster::ROSTER;
use crate::clock::wall_clock;
use crate::http::gateway::{Call, unexpected};

/// A schedule has at least this many copies, and one in each other region up to the most.
const COPIES_MIN: usize = 2;
const COPIES_MAX: usize = 4;
/// While no keeper has taken a copy, further places are asked at this interval.
const COPY_PATIENCE: Duration = Duration::from_millis(500);
/// After this long, so are places that would be lost with the first keeper.
const FALLBACK_PATIENCE: Duration = Duration::from_secs(2);
const COPY_READ_TIMEOUT: Duration = Duration::from_secs(2);

/// A schedule as it was stored. One that has never been set is empty, and has the revision 0.
#[derive(Clone)]
pub struct Known {
    pub stored: StoredSchedule,
    pub schedule: Arc<Schedule>,
}

impl Known {
    pub fn unset(name: &Name) -> Known {
        let (programs, body, schedule) = Default::default();
        Known {
            stored: StoredSchedule { name: name.clone(), revision: 0, programs, body },
            schedule,
        }
    }

    pub fn decode(stored: StoredSchedule) -> Result<Known, Problem> {
        let damaged = || Problem::new(Code::Internal, "a stored schedule cannot be read");
        Ok(Known {
            schedule: Arc::new(Schedule::decode(&stored.body).ok_or_else(damaged)?),
            stored,
        })
    }

    fn revised(&self, schedule: Schedule, epoch: Epoch) -> Known {
        let stored = StoredSchedule {
            name: self.stored.name.clone(),
            revision: epoch.revision_after(self.stored.revision, wall_clock()),
            programs: Vec::from_iter(schedule.programs()),
            body: schedule.encode().into(),
        };
        Known { stored, schedule: Arc::new(schedule) }
    }
}

impl Call {
    /// The places that are to have copies.
    pub(super) fn other_keepers(&self) -> Vec<PlaceId> {
        let (mut places, copies) = places_for_copies(&self.directory(), self.first_keeper());
        places.truncate(copies);
        let seconds = self.seconds_in(self.epoch());
        places.retain(|it| !seconds.contains(it));
        places.extend(seconds);
        places
    }

    pub(super) async fn ask_about_schedules(
        &self,
        place: PlaceId,
        command: ScheduleCommand,
    ) -> Result<ScheduleReply, Problem> {
        match self.ask(place, Command::Schedule(Box::new(command))).await? {
            Reply::Schedule(reply) => Ok(reply),
            _ => Err(unexpected()),
        }
    }

    async fn ask_first_keeper(&self, command: ScheduleCommand) -> Result<ScheduleReply, Problem> {
        let first = match &command {
            // A keeper that has been replaced refuses this by itself.
            ScheduleCommand::Replace { stored, .. } => self.keeper_in(Epoch::of(stored.revision)),
            _ => self.find_first_keeper().await?,
        };
        loop {
            let era = match self.ask_about_schedules(first, command.clone()).await? {
                ScheduleReply::NeedsCopies(era) => era,
                reply => return Ok(reply),
            };
            try_join_all(self.directory().living().map(|place| self.copy_all(place, first)))
                .await?;
            self.note_lost_schedules(first).await?;
            self.ask_about_schedules(first, ScheduleCommand::Gathered(era)).await?;
        }
    }

    /// Gives the first keeper the copies that this place has.
    pub(super) async fn gather_from(&self, place: PlaceId) -> Result<(), Problem> {
        self.copy_all(place, self.first_keeper()).await
    }

    pub(super) async fn copy_all(&self, place: PlaceId, to: PlaceId) -> Result<(), Problem> {
        let mut after = Name::default();
        loop {
            let page = page_in(
                self.ask_about_schedules(place, ScheduleCommand::ListCopies { after }).await?,
            )?;
            let Some(last) = page.last() else { return Ok(()) };
            after = last.name.clone();
            try_join_all(page.iter().map(|it| self.copy_schedule(it, place, to))).await?;
        }
    }

    pub(super) async fn copy_schedule(
        &self,
        stored: &StoredSchedule,
        from: PlaceId,
        to: PlaceId,
    ) -> Result<(), Problem> {
        let keep = |brings| ScheduleCommand::KeepCopy { stored: stored.clone(), brings };
        self.send_with_programs(keep, from, to).await.map(drop)
    }

    async fn send_with_programs(
        &self,
        command: impl Fn(Option<ProgramHash>) -> ScheduleCommand,
        from: PlaceId,
        to: PlaceId,
    ) -> Result<ScheduleReply, Problem> {
        let mut brings = None;
        loop {
            match self.ask_about_schedules(to, command(brings)).await? {
                ScheduleReply::Lacks(program) => brings = Some(self.bring(program, from).await?),
                reply => return Ok(reply),
            }
        }
    }

    /// A command can bring only a program that this node has.
    async fn bring(&self, program: ProgramHash, from: PlaceId) -> Result<ProgramHash, Problem> {
        self.fetch_program(program, self.directory().resolve(from)).await.map(|_| program)
    }

    pub(super) async fn read_schedule(&self, name: &Name) -> Result<Known, Problem> {
        let mut page = page_in(self.ask_first_keeper(ScheduleCommand::Get(name.clone())).await?)?;
        page.pop().map_or_else(|| Ok(Known::unset(name)), Known::decode)
    }

    /// The same, but a newer copy stands. The first keeper may have gone on from an old disk, and its driver may not have
    /// gathered the copies yet. A change to what it has would then overwrite them.
    pub(super) async fn read_latest_schedule(&self, name: &Name) -> Result<Known, Problem> {
        let (brief, silent) =
            (Call { timeout: COPY_READ_TIMEOUT, ..self.clone() }, self.silent_places());
        let read_copy = async |place| {
            let reply = brief.ask_about_schedules(place, ScheduleCommand::Get(name.clone())).await;
            if reply.as_ref().is_err_and(|problem| problem.code == Code::Unavailable) {
                self.note_silence(place);
            }
            Some((place, reply.and_then(page_in).ok()?.pop()?))
        };
        let keepers = self.other_keepers().into_iter().filter(|place| !silent.contains(place));
        let (known, copies) =
            join(self.read_schedule(name), join_all(keepers.map(read_copy))).await;
        match (known?, copies.into_iter().flatten().max_by_key(|(_, copy)| copy.revision)) {
            (known, Some((place, copy))) if copy.revision > known.stored.revision => {
                self.copy_schedule(&copy, place, self.first_keeper()).await?;
                self.read_schedule(name).await
            }
            (known, _) => Ok(known),
        }
    }

    pub(super) async fn read_schedules(&self, after: Name) -> Result<Vec<StoredSchedule>, Problem> {
        let after = after.max(ROSTER.into());
        page_in(
            self.ask_first_keeper(ScheduleCommand::List { prefix: self.prefix(), after }).await?,
        )
    }

    /// Stores what `change` makes of the schedule. If `known` is out of date, it begins again from what is stored.
    pub(super) async fn change_schedule<T>(
        &self,
        mut known: Known,
        needs_room: bool,
        mut change: impl FnMut(&mut Schedule) -> Result<T, Problem>,
    ) -> Result<(Known, T), Problem> {
        let mut brings = None;
        loop {
            let mut schedule = Schedule::clone(&known.schedule);
            let result = change(&mut schedule)?;
            if self.directory().cluster_version < VERSION_16 {
                schedule.keep_to_format_15();
            }
            let replaces = known.stored.revision;
            if Epoch::of(replaces) > self.epoch() {
                self.find_keeper_from(Epoch::of(replaces)).await?;
            }
            // A revision of an earlier epoch could still be replaced by another that was never confirmed.
            let epoch = self.epoch();
            if schedule == *known.schedule && (Epoch::of(replaces) >= epoch || replaces == 0) {
                return Ok((known, result));
            }
            let revised = known.revised(schedule, epoch);
            let stored = revised.stored.clone();
            let replace = ScheduleCommand::Replace { stored, replaces, needs_room, brings };
            match self.ask_first_keeper(replace).await? {
                ScheduleReply::Done => return Ok((revised, result)),
                ScheduleReply::Outdated => known = self.read_schedule(&known.stored.name).await?,
                ScheduleReply::Lacks(it) => {
                    brings = Some(self.bring(it, self.first_keeper()).await?)
                }
                _ => return Err(unexpected()),
            }
        }
    }

    /// Succeeds once a second place has this revision, so that the loss of no one place undoes it. The driver makes the
    /// copies that the other keepers lack.
    pub(super) async fn spread_schedule(&self, stored: &StoredSchedule) -> Result<(), Problem> {
        let epoch = Epoch::of(stored.revision);
        let (keeper, seconds) = (self.keeper_in(epoch), self.seconds_in(epoch));
        let confirm = |brings| ScheduleCommand::Confirm { stored: stored.clone(), brings };
        if epoch >= self.epoch() {
            if seconds.is_empty() {
                return self.spread_to_any_place(stored).await;
            }
            let asking = seconds
                .into_iter()
                .map(|it| Box::pin(self.send_with_programs(confirm, keeper, it)));
            if select_ok(asking).await?.0 == ScheduleReply::Done {
                return Ok(());
            }
            self.find_first_keeper().await?;
        }
        Err(Problem::new(Code::Unavailable, "another place has taken over the schedules meanwhile"))
    }

    /// Any will do, since a stand-in gathers the copies of all.
    async fn spread_to_any_place(&self, stored: &StoredSchedule) -> Result<(), Problem> {
        let (first, deadline) = (self.first_keeper(), Instant::now() + self.timeout);
        let (directory, silent) = (self.directory(), self.silent_places());
        let (mut places, copies) = places_for_copies(&directory, first);
        let mut fallbacks = fallbacks_for_copies(&directory, first, &places).into_iter();
        let keepers = Vec::from_iter(places.iter().copied().take(copies));
        let fall_back_at = match keepers.iter().all(|place| silent.contains(place)) {
            true => Instant::now() + COPY_PATIENCE,
            false => Instant::now() + FALLBACK_PATIENCE.min(self.timeout / 2),
        };
        places.sort_by_key(|place| silent.contains(place));
        let copy = |to| async move { (to, self.copy_schedule(stored, first, to).await) };
        let (mut places, mut copying) = (places.into_iter(), FuturesUnordered::new());
        let (mut failure, mut more, mut has_fallen_back) = (None, copies, false);
        loop {
            if Instant::now() < deadline {
                copying.extend(places.by_ref().take(more).map(copy));
                if Instant::now() >= fall_back_at || copying.is_empty() {
                    copying.extend(fallbacks.by_ref().take(more).map(copy));
                    has_fallen_back = true;
                }
            }
            more = match timeout(COPY_PATIENCE, copying.next()).await {
                Ok(Some((place, Ok(())))) => {
                    // The next change need not wait so long for them.
                    if has_fallen_back && !keepers.contains(&place) {
                        keepers.iter().for_each(|keeper| self.note_silence(*keeper));
                    }
                    return Ok(());
                }
                Ok(Some((place, Err(problem)))) => {
                    if problem.code == Code::Unavailable {
                        self.note_silence(place);
                    }
                    failure = Some(problem);
                    1
                }
                // A cluster may have only one place.
                Ok(None) if places.len() == 0 || failure.is_some() => {
                    return failure.map_or(Ok(()), Err);
                }
                Ok(None) => return Err(self.unavailable(places.as_slice())),
                Err(_) => copying.len(),
            };
        }
    }
}

/// The places that may keep copies, those first that are least likely to be lost with the first keeper or with each other,
/// and how many of them are to.
fn places_for_copies(directory: &Directory, first_keeper: PlaceId) -> (Vec<PlaceId>, usize) {
    let first = directory.resolve(first_keeper);
    let region = |of: PlaceId| directory.regions.get(of.0 as usize).and_then(Option::as_deref);
    let shared = |a, b| shared_nodes(directory, a, b);
    let mut places = Vec::from_iter(directory.living().filter(|place| *place != first));
    // Whatever takes the first keeper's majority would take the others too.
    let is_apart = |place: &PlaceId| 2 * shared(*place, first) <= nodes_of(directory, *place).len();
    if places.iter().any(is_apart) {
        places.retain(is_apart);
    }
    places.sort_by_cached_key(|place| (shared(*place, first), !directory.is_registry(*place)));
    if let [best, others @ ..] = &mut places[..] {
        others.sort_by_cached_key(|place| (shared(*place, first), shared(*place, *best)));
    }
    // The regions take turns.
    let mut turns = HashMap::from([(region(first), 1)]);
    let mut ranked = Vec::from_iter(places.into_iter().map(|place| {
        let turn = turns.entry(region(place)).or_insert(0);
        *turn += 1;
        (*turn, region(place) == region(first), place)
    }));
    ranked.sort_by_key(|&(turn, is_near, _)| (turn, is_near));
    (ranked.into_iter().map(|it| it.2).collect(), (turns.len() - 1).clamp(COPIES_MIN, COPIES_MAX))
}

/// The other places, those first that share the most nodes with the first keeper. One fault may take all that are apart
/// from it, but a place that would be lost with it also serves when it does.
fn fallbacks_for_copies(
    directory: &Directory,
    first_keeper: PlaceId,
    preferred: &[PlaceId],
) -> Vec<PlaceId> {
    let first = directory.resolve(first_keeper);
    let taken = HashSet::<&PlaceId>::from_iter(preferred);
    let mut places =
        Vec::from_iter(directory.living().filter(|it| *it != first && !taken.contains(it)));
    places.sort_by_cached_key(|place| Reverse(shared_nodes(directory, *place, first)));
    places
}

fn nodes_of(directory: &Directory, place: PlaceId) -> &[u32] {
    directory.nodes.get(place.0 as usize).map_or(&[], Vec::as_slice)
}

fn shared_nodes(directory: &Directory, a: PlaceId, b: PlaceId) -> usize {
    nodes_of(directory, a).iter().filter(|it| nodes_of(directory, b).contains(it)).count()
}

pub fn page_in(reply: ScheduleReply) -> Result<Vec<StoredSchedule>, Problem> {
    if let ScheduleReply::Page(page) = reply { Ok(page) } else { Err(unexpected()) }
}

#[cfg(test)]
mod tests {
    use waypoint_place::{Listing, Standing};

    use super::*;

    #[test]
    fn every_place_may_take_a_copy_and_the_first_fallback_serves_when_the_keeper_does() {
        for nodes in 5..10 {
            let listing = |it| Listing { name: format!("{it}"), standing: Standing::Open };
            let mut directory = Directory::new((0..100).map(listing).collect(), 100);
            let replicas = |place: u32| Vec::from_iter((0..3).map(|it| (place + it) % nodes));
            directory.nodes = (0..100).map(replicas).collect();
            let (preferred, _) = places_for_copies(&directory, PlaceId(0));
            let fallbacks = fallbacks_for_copies(&directory, PlaceId(0), &preferred);
            let mut all = Vec::from_iter(preferred.iter().chain(&fallbacks).map(|it| it.0));
            all.sort_unstable();
            assert!(all.into_iter().eq(1..100), "{nodes}");
            assert_eq!(replicas(fallbacks[0].0), replicas(0), "{nodes}");
        }
    }

    #[test]
    fn no_two_nodes_take_a_schedule_and_all_its_copies() {
        for (nodes, places, run) in (4..10).flat_map(|n| [(n, 12, 1), (n, 60, 1), (n, 60, 3)]) {
            let listing = |it| Listing { name: format!("{it}"), standing: Standing::Open };
            let mut directory = Directory::new((0..places).map(listing).collect(), places);
            // So many places in a row have the same nodes.
            let replicas = |place: u32| Vec::from_iter((0..3).map(|it| (place / run + it) % nodes));
            directory.nodes = (0..places).map(replicas).collect();
            let (others, copies) = places_for_copies(&directory, PlaceId(0));
            for dead in [[0, 1], [0, 2], [1, 2]] {
                let survives =
                    |place: &PlaceId| !dead.iter().all(|it| replicas(place.0).contains(it));
                assert!(others[..copies].iter().any(survives), "{nodes} {places} {run} {dead:?}");
                assert!(
                    nodes == 4 || others.iter().all(survives),
                    "{nodes} {places} {run} {dead:?}"
                );
            }
        }
    }
}
