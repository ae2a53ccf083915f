//! Reading and writing schedules at the places that keep them. `waypoint_place::schedules` has their side.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use tokio::time::timeout;
use waypoint_api::{Code, Problem};
use waypoint_machine::ProgramHash;
use waypoint_place::schedules::{ScheduleCommand, ScheduleReply, StoredSchedule};
use waypoint_place::{Command, Name, PlaceId, Reply};
use waypoint_schedule::Schedule;

use crate::clock::wall_clock;
use crate::http::gateway::{Call, unexpected};

/// The original and two copies.
const KEEPERS: usize = 3;
/// How long a client's change waits for its copies. The driver makes those that are missing.
const COPY_TIMEOUT: Duration = Duration::from_secs(1);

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

    /// Revisions follow the time of day, so that a keeper that has lost some goes on above its copies.
    fn revised(&self, schedule: Schedule) -> Known {
        let stored = StoredSchedule {
            name: self.stored.name.clone(),
            revision: wall_clock().0.max(self.stored.revision + 1),
            programs: Vec::from_iter(schedule.programs()),
            body: schedule.encode().into(),
        };
        Known { stored, schedule: Arc::new(schedule) }
    }
}

impl Call {
    /// It is a registry if the cluster has those, and then spans regions. It may have retired or been lost since.
    pub(super) fn first_keeper(&self) -> PlaceId {
        PlaceId(self.directory().registrars().start)
    }

    /// The places that are to have copies. They are far apart among the registrars, because neighbours share nodes.
    pub(super) fn other_keepers(&self) -> Vec<PlaceId> {
        let directory = self.directory();
        let spread = directory.registrars().step_by(directory.registrars().len().div_ceil(KEEPERS));
        let all = spread.map(PlaceId).chain(directory.places()).map(|it| directory.resolve(it));
        let mut seen = BTreeSet::new();
        all.filter(|place| seen.insert(*place)).take(KEEPERS).skip(1).collect()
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
        loop {
            let first = self.first_keeper();
            let era = match self.ask_about_schedules(first, command.clone()).await? {
                ScheduleReply::NeedsCopies(era) => era,
                reply => return Ok(reply),
            };
            try_join_all(self.directory().living().map(|place| self.gather_from(place))).await?;
            self.ask_about_schedules(first, ScheduleCommand::Gathered(era)).await?;
        }
    }

    /// Gives the first keeper the copies that this place has.
    pub(super) async fn gather_from(&self, place: PlaceId) -> Result<(), Problem> {
        let mut after = Name::default();
        loop {
            let page = page_in(
                self.ask_about_schedules(place, ScheduleCommand::ListCopies { after }).await?,
            )?;
            let Some(last) = page.last() else { return Ok(()) };
            after = last.name.clone();
            try_join_all(page.iter().map(|it| self.copy_schedule(it, place, self.first_keeper())))
                .await?;
        }
    }

    pub(super) async fn copy_schedule(
        &self,
        stored: &StoredSchedule,
        from: PlaceId,
        to: PlaceId,
    ) -> Result<(), Problem> {
        let mut brings = None;
        loop {
            let keep = ScheduleCommand::KeepCopy { stored: stored.clone(), brings };
            let ScheduleReply::Lacks(program) = self.ask_about_schedules(to, keep).await? else {
                return Ok(());
            };
            brings = Some(self.bring(program, from).await?);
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

    pub(super) async fn read_schedules(&self, after: Name) -> Result<Vec<StoredSchedule>, Problem> {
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
            if schedule == *known.schedule {
                return Ok((known, result));
            }
            let (revised, replaces) = (known.revised(schedule), known.stored.revision);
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

    /// Makes the copies, as far as their places answer soon.
    pub(super) async fn spread_schedule(&self, stored: &StoredSchedule) {
        let copy = |to| self.copy_schedule(stored, self.first_keeper(), to);
        let _ = timeout(COPY_TIMEOUT, join_all(self.other_keepers().into_iter().map(copy))).await;
    }
}

fn page_in(reply: ScheduleReply) -> Result<Vec<StoredSchedule>, Problem> {
    if let ScheduleReply::Page(page) = reply { Ok(page) } else { Err(unexpected()) }
}
