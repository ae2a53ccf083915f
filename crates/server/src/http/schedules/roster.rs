//! The *roster*: the names of all schedules, which many more places have than have copies.
//!
//! If a schedule is lost with all its copies, the roster still shows that it was there. It is then listed as lost, and
//! counts as failing, until it is set again or deleted. To a place, the roster is one more document. It needs format 16.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::sleep;
use waypoint_api::Problem;
use waypoint_place::schedules::{REVISION_OF_LOST, ScheduleCommand, StoredSchedule};
use waypoint_place::{Name, PlaceId, VERSION_16};
use waypoint_schedule::Schedule;

use super::persist;
use super::store::page_in;
use crate::clock::wall_clock;
use crate::http::gateway::Call;

/// No schedule has this name, and it comes before those of all.
pub const ROSTER: &str = "\0";
const PLACES_MAX: usize = 64;
/// The pause between two rounds, and as much again for each so many bytes of the roster.
const PAUSE: Duration = Duration::from_secs(1);
const BYTES_PER_PAUSE: usize = 16 << 10;

impl Call {
    /// The driver runs this for as long as it leads.
    pub(super) async fn keep_roster(&self) -> Result<(), Problem> {
        let mut roster = persist(|| self.read_roster(self.first_keeper())).await?;
        let mut copied = HashMap::<PlaceId, u64>::new();
        loop {
            let bytes = roster.as_ref().map_or(0, |it| it.body.len());
            sleep(PAUSE * (1 + bytes / BYTES_PER_PAUSE) as u32).await;
            let directory = self.directory();
            let names = self.gateway.schedules.names();
            let Some(names) = names.filter(|_| directory.cluster_version >= VERSION_16) else {
                continue;
            };
            if names != names_in(roster.as_ref()) {
                roster = Some(StoredSchedule {
                    name: ROSTER.into(),
                    revision: self
                        .epoch()
                        .revision_after(roster.map_or(0, |it| it.revision), wall_clock()),
                    programs: Vec::new(),
                    body: serde_json::to_vec(&names).expect("names are plain data").into(),
                });
            }
            let Some(roster) = &roster else { continue };
            let step = directory.living().count().div_ceil(PLACES_MAX);
            let keeper = directory.resolve(self.first_keeper());
            let places = BTreeSet::from_iter(directory.living().step_by(step).chain([keeper]));
            let outdated = places.into_iter().filter(|it| copied.get(it) != Some(&roster.revision));
            let copy = async |to| Some(to).zip(self.copy_schedule(roster, keeper, to).await.ok());
            for (place, ()) in join_all(outdated.map(copy)).await.into_iter().flatten() {
                copied.insert(place, roster.revision);
            }
        }
    }

    /// For a first keeper that has been given the copies of every place, and does not serve yet.
    pub(super) async fn note_lost_schedules(&self, first: PlaceId) -> Result<(), Problem> {
        let body = bytes::Bytes::from(Schedule::lost().encode());
        for name in names_in(self.read_roster(first).await?.as_ref()) {
            let (revision, programs, body) = (REVISION_OF_LOST, Vec::new(), body.clone());
            let note = StoredSchedule { name, revision, programs, body };
            self.copy_schedule(&note, first, first).await?;
        }
        Ok(())
    }

    async fn read_roster(&self, keeper: PlaceId) -> Result<Option<StoredSchedule>, Problem> {
        let list = ScheduleCommand::ListCopies { after: Name::default() };
        let page = page_in(self.ask_about_schedules(keeper, list).await?)?;
        Ok(page.into_iter().next().filter(|it| it.name == ROSTER))
    }
}

fn names_in(roster: Option<&StoredSchedule>) -> Vec<Name> {
    roster.and_then(|it| serde_json::from_slice(&it.body).ok()).unwrap_or_default()
}
