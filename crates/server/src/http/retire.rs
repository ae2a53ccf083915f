//! Starts the retirement of a place, and reports its progress.
//!
//! The request records the retirement in the map, and the coordinator does the rest. So the request
//! is safe to repeat at any node, and a client waits by repeating it.

use axum::extract::Path;
use waypoint_api::{Code, Problem, Retire, Retirement};
use waypoint_node::{ClusterMap, Edit};
use waypoint_place::{Command, Occupancy, PlaceId, Reply, Revision, SaveCommand, Saving, Standing};

use super::body::{Payload, json};
use super::gateway::{Call, unexpected};
use super::guard::Answered;
use super::status::views;

/// Begin to retire a place. Repeat it until the stage is `retired`.
#[utoipa::path(post, path = "/v1/places/{place}/retire", operation_id = "retire_place",
    tag = "members", request_body = Retire, responses((status = OK, body = Retirement)))]
pub async fn retire(call: Call, Path(name): Path<String>, mut body: Payload) -> Answered {
    let request: Retire = body.parse().await?;
    let place = call.place(&name).await?;
    let map = call.edit_map(Edit::Nothing).await?;
    if map.standing(place) == Some(Standing::Open) {
        let occupancy = occupancy(&call, place, Command::GetOccupancy).await?;
        let rows = occupancy.rows;
        if rows > 0 && !request.drop_tables && !request.save_tables {
            let message = format!("the tables of {name} hold rows ({rows}), so it stays open");
            return Err(call
                .refuse_for_good(&map, Problem::new(Code::HoldsRows, message))
                .await
                .into());
        }
        call.check_not_paused()?;
    }
    let drops_tables = |map: &ClusterMap| map.places[place.0 as usize].drops_tables;
    if request.save_tables
        && drops_tables(&map)
        && drops_tables(&*call.edit_map(Edit::KeepTables(place)).await?)
    {
        let message = format!(
            "an earlier request with `drop_tables` has dropped the tables of {name}; its nodes keep \
             the rows under dropped/ in their data directories"
        );
        return Err(Problem::new(Code::PlaceRetired, message).into());
    }
    let map = call
        .edit_map(Edit::Retire { place, drops_tables: request.drop_tables && !request.save_tables })
        .await?;
    Ok(json(&progress(&call, &map, place, &request).await?))
}

async fn progress(
    call: &Call,
    map: &ClusterMap,
    place: PlaceId,
    request: &Retire,
) -> Result<Retirement, Problem> {
    if map.replicas(place).is_empty() {
        let views = views(&call.gateway, map).await;
        let have_heard = views.iter().flatten().all(|view| view.map_version >= map.version);
        return Ok(if have_heard { Retirement::Retired } else { Retirement::Releasing });
    }
    let directory = call.directory();
    if let Some(handover) = map.handover.filter(|handover| handover.place == place) {
        let successor = directory.name(handover.successor).to_owned();
        return Ok(Retirement::HandingOver { successor });
    }
    // The coordinator closes it too, but may be busy with another place's handover.
    let occupancy = occupancy(call, place, Command::Close).await?;
    let drops_tables = map.places[place.0 as usize].drops_tables;
    if occupancy.allows_freezing(drops_tables)
        && let Ok(successor) = map.heir_of(place)
    {
        let successor = directory.name(successor);
        check_room(directory.name(place), &occupancy, successor)?;
        return Ok(Retirement::HandingOver { successor: successor.to_owned() });
    }
    let Occupancy { agents, servers, rows, launches, .. } = occupancy;
    if agents + servers == 0 && rows > 0 && !drops_tables {
        if request.save_tables {
            return save(call, place, request.saved.as_deref()).await;
        }
        let name = directory.name(place);
        let message = format!("{name} refuses arrivals, but its tables have gained rows ({rows})");
        return Err(Problem::new(Code::HoldsRows, message));
    }
    let launches = launches.iter().map(|key| format!("{}/{}", key.batch, key.id)).collect();
    Ok(Retirement::Occupied { agents, servers, launches })
}

async fn save(call: &Call, place: PlaceId, saved: Option<&str>) -> Result<Retirement, Problem> {
    let command = match saved.map(|text| u128::from_str_radix(text, 16)) {
        None => SaveCommand::Pause,
        Some(Ok(number)) => SaveCommand::Confirm(Revision([(number >> 64) as u64, number as u64])),
        Some(Err(_)) => return Err(Problem::new(Code::Invalid, "`saved` is not a revision")),
    };
    match call.ask(place, Command::SaveTables(command)).await {
        Ok(Reply::Saving(Saving::Due { revision: Revision([high, low]), tables })) => {
            let tables = tables.iter().map(ToString::to_string).collect();
            Ok(Retirement::Saving { revision: format!("{high:016x}{low:016x}"), tables })
        }
        Ok(Reply::Saving(Saving::Saved)) => {
            Ok(Retirement::Occupied { agents: 0, servers: 0, launches: Vec::new() })
        }
        Ok(_) => Err(unexpected()),
        Err(problem) if problem.code == Code::PlaceRetired => Ok(Retirement::Releasing),
        Err(problem) => Err(problem),
    }
}

fn check_room(name: &str, occupancy: &Occupancy, successor: &str) -> Result<(), Problem> {
    let Some(fit) = occupancy.fit.filter(|it| it.stored_bytes > it.room_bytes) else {
        return Ok(());
    };
    let (held, most) = (fit.stored_bytes.div_ceil(1 << 20), fit.room_bytes >> 20);
    let message = format!(
        "{name} holds {held} MiB of results and messages and the disks of its successor {successor} have \
         room for {most}, so it refuses arrivals, but cannot end yet"
    );
    Err(Problem::new(Code::HoldsResults, message))
}

async fn occupancy(call: &Call, place: PlaceId, command: Command) -> Result<Occupancy, Problem> {
    match call.ask(place, command).await {
        Ok(Reply::Occupancy(occupancy)) => Ok(occupancy),
        Ok(Reply::HandingOver(_)) => Err(Problem::new(Code::Busy, "the place is handing over")),
        Ok(_) => Err(unexpected()),
        // The map has moved on since it was read, and the next request will see that.
        Err(problem) if problem.code == Code::PlaceRetired => Ok(Occupancy::default()),
        Err(problem) => Err(problem),
    }
}
