//! Finds the places at which work queues. A place that is too slow for its work may keep thousands of agents waiting,
//! and none of them for long.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use waypoint_api::{Problem, Queue};
use waypoint_place::{Cause, InspectQuery, PlaceId, View};

use super::Sweep;
use crate::http::gateway::Call;

/// Any busy place has so many agents on their way.
const AGENTS_MIN: u64 = 5;
/// Until one has waited for so long, they are only being served.
const WAIT_MIN: Duration = Duration::from_millis(50);
const PLACES_MAX: usize = 20;

/// The longest first.
pub async fn find(call: &Call, silent: &[PlaceId]) -> Result<Vec<Queue>, Problem> {
    // No agent runs in a restored cluster until it is resumed.
    if call.gateway.node.map().restoration.is_some() {
        return Ok(Vec::new());
    }
    let older_than = Duration::ZERO;
    let query = |from| InspectQuery::Waits { prefix: call.prefix(), older_than, from };
    let mut queues = Vec::from_iter(add_up(&call.sweep_everywhere(silent, query).await?));
    queues.retain(|(_, it)| it.agents >= AGENTS_MIN && it.seconds >= WAIT_MIN.as_secs_f64());
    queues.sort_by_key(|(_, queue)| Reverse(queue.agents));
    let directory = call.directory();
    let named = |(place, queue)| Queue { place: directory.name(place).to_owned(), ..queue };
    Ok(queues.into_iter().take(PLACES_MAX).map(named).collect())
}

/// An agent counts at the place that it waits for, wherever it is.
fn add_up(sweep: &Sweep) -> BTreeMap<PlaceId, Queue> {
    let mut queues = BTreeMap::<PlaceId, Queue>::new();
    for (place, view) in &sweep.views {
        let View::Waits { groups, .. } = view else { continue };
        for group in groups {
            let Some(wait) = group.longest.first().map(|it| &it.wait) else { continue };
            let Some(at) = wait.towards.or((wait.cause == Cause::Running).then_some(*place)) else {
                continue;
            };
            let queue = queues.entry(at).or_default();
            *match wait.cause {
                Cause::Running => &mut queue.running,
                Cause::InDoubt | Cause::Refused => &mut queue.arriving,
                Cause::NotStarted => &mut queue.starting,
                Cause::Outside => &mut queue.outside,
                _ => &mut queue.other,
            } += group.count;
            queue.agents += group.count;
            queue.seconds = queue.seconds.max(wait.length.unwrap_or_default().as_secs_f64());
        }
    }
    queues
}
