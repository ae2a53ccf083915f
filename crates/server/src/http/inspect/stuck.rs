//! Lists the agents that have waited longest, grouped by cause and by the place that they wait for.
//!
//! Groups are ranked by cause before duration. So a long sleep, which is normal, never hides a
//! shorter wait for a hop in doubt, which is a sign of trouble.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use axum::extract::Query;
use futures_util::future::join_all;
use serde::Deserialize;
use utoipa::IntoParams;
use waypoint_api::{self as api, Code, Problem, Stuck, Waiting};
use waypoint_node::NodeId;
use waypoint_place::{
    Cause, Example, InspectQuery, PlaceId, Seen, Shortfall, Undelivered, View, WaitGroup, Waited,
};

use super::{Sweep, queues, waits};
use crate::http::body::json;
use crate::http::gateway::Call;
use crate::http::guard::Answered;
use crate::http::status;

/// Longer than a failover.
const DEFAULT_OLDER_THAN_SECONDS: f64 = 5.0;
/// Any further groups of a cause are shown as one.
const GROUPS_PER_CAUSE_MAX: usize = 5;
const FAILED_CHILDREN_MAX: usize = 100;
/// The places answer at different moments, so one search may miss an agent that keeps moving.
const SEARCHES_MAX: usize = 6;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Threshold {
    /// Leave out waits of fewer seconds than this. It is 5 unless given.
    #[param(minimum = 0)]
    older_than: Option<f64>,
}

/// What is known of the places that are waited for.
struct Troubles {
    silent: BTreeSet<PlaceId>,
    /// By name: why each halted place has halted, and what to do.
    halts: BTreeMap<String, String>,
    full: BTreeSet<PlaceId>,
    short_of_room: BTreeSet<PlaceId>,
}

/// List the longest waits, grouped by cause and by the place that they wait for.
#[utoipa::path(get, path = "/v1/stuck", operation_id = "list_stuck",
    tag = "launches", params(Threshold), responses((status = OK, body = Stuck)))]
pub async fn list(call: Call, Query(threshold): Query<Threshold>) -> Answered {
    let seconds = threshold.older_than.unwrap_or(DEFAULT_OLDER_THAN_SECONDS);
    let older_than = Duration::try_from_secs_f64(seconds)
        .map_err(|_| Problem::new(Code::Invalid, "`older_than` must be seconds"))?;
    let query = |from| InspectQuery::Waits { prefix: call.prefix(), older_than, from };
    let mut sweep = call.sweep_everywhere(&[], query).await?;
    let addressees = find_addressees(&call, &sweep).await?;
    sweep.absorb(addressees);
    sweep.silent.sort_unstable();
    sweep.silent.dedup();
    let queues = queues::find(&call, &sweep.silent).await?;
    let unreachable = call.place_names(&sweep.silent);
    let failed_children = list_failed_children(&call, &sweep);
    let shortages = list_shortages(&call, &sweep);
    let (groups, mut troubles) = merge(sweep);
    if groups.keys().any(|(_, towards, _)| towards.is_some_and(|it| troubles.silent.contains(&it)))
    {
        troubles.halts = find_halts(&call).await;
    }
    let mut published = Vec::new();
    for mut ranked in rank(groups, &troubles) {
        if let (Cause::Outside, Some(place), Some(name)) = &ranked.key
            && ranked.group.trouble.is_none()
            && !troubles.silent.contains(place)
        {
            ranked.group.trouble = crate::http::resources::trouble_with(&call, *place, name).await;
        }
        let lines = find_lines(&call, &ranked, &troubles).await;
        published.extend(publish(&call, ranked, lines, &troubles));
    }
    let groups = published;
    let error = super::incomplete(&unreachable);
    Ok(json(&Stuck {
        older_than: seconds,
        groups,
        queues,
        shortages,
        failed_children,
        unreachable,
        error,
    }))
}

fn list_shortages(call: &Call, sweep: &Sweep) -> Vec<api::Shortage> {
    let mut all: BTreeMap<Shortfall, Vec<PlaceId>> = BTreeMap::new();
    for (place, view) in &sweep.views {
        if let View::Waits { refuses_launches: Some(shortfall), .. } = view {
            all.entry(*shortfall).or_default().push(*place);
        }
    }
    let map = call.gateway.node.map();
    let publish = |(Shortfall { resource, node }, mut places): (_, Vec<PlaceId>)| {
        places.sort_unstable();
        let node = map.node(NodeId(node)).map_or("?", |node| &node.name).to_owned();
        api::Shortage { node, lacks: resource, places: call.place_names(&places) }
    };
    all.into_iter().map(publish).collect()
}

async fn find_halts(call: &Call) -> BTreeMap<String, String> {
    let map = call.gateway.node.map();
    let places = status::gather(&map, &status::views(&call.gateway, &map).await).places;
    places.into_iter().filter_map(|place| Some((place.name, place.halt?))).collect()
}

/// Earliest first.
fn list_failed_children(call: &Call, sweep: &Sweep) -> Vec<api::FailedChild> {
    let mut all = Vec::new();
    for (_, view) in &sweep.views {
        let View::Waits { failed_children, .. } = view else { continue };
        all.extend(failed_children);
    }
    all.sort_by_key(|(_, child)| child.at);
    let listed = all.into_iter().take(FAILED_CHILDREN_MAX);
    listed.map(|(batch, child)| call.failed_child(batch, child, true)).collect()
}

/// Finds the agents that are waiting for undelivered answers. A home knows which of its answers
/// have not been delivered, but only the destination places know which agents those answers are
/// for.
async fn find_addressees(call: &Call, sweep: &Sweep) -> Result<Sweep, Problem> {
    let mut by_place: BTreeMap<PlaceId, Vec<Undelivered>> = BTreeMap::new();
    for (_, view) in &sweep.views {
        let View::Waits { undelivered, .. } = view else { continue };
        for (place, answer) in undelivered.iter().filter(|(to, _)| !sweep.silent.contains(to)) {
            by_place.entry(*place).or_default().push(*answer);
        }
    }
    let mut walks = Vec::new();
    for (place, answers) in &mut by_place {
        // An answer at the boundary between two views appears in both.
        answers.sort_unstable_by_key(|answer| answer.resident);
        answers.dedup_by_key(|answer| answer.resident);
        for answers in answers.chunks(Undelivered::COUNT_MAX) {
            let query =
                InspectQuery::Addressees { prefix: call.prefix(), answers: answers.to_vec() };
            walks.push((*place, query));
        }
    }
    let mut found = Sweep::default();
    let walk =
        async |(place, query): (_, InspectQuery)| call.walk(place, &|_| query.clone(), None).await;
    for part in call.fan_out_in_order(walks, walk).await {
        found.absorb(part?);
    }
    Ok(found)
}

type Key = (Cause, Option<PlaceId>, Option<waypoint_place::Name>);

fn merge(sweep: Sweep) -> (BTreeMap<Key, WaitGroup>, Troubles) {
    let mut merged: BTreeMap<Key, WaitGroup> = BTreeMap::new();
    let (mut full, mut short_of_room) = (BTreeSet::new(), BTreeSet::new());
    for (place, view) in sweep.views {
        let View::Waits { groups, is_full, is_short_of_room, .. } = view else { continue };
        full.extend(is_full.then_some(place));
        short_of_room.extend(is_short_of_room.then_some(place));
        for group in groups {
            let Some(Example { wait, .. }) = group.longest.first() else { continue };
            merged
                .entry((wait.cause, wait.towards, wait.resource.clone()))
                .or_default()
                .absorb(group);
        }
    }
    (
        merged,
        Troubles {
            silent: sweep.silent.into_iter().collect(),
            halts: BTreeMap::new(),
            full,
            short_of_room,
        },
    )
}

struct Ranked {
    key: Key,
    needs_attention: bool,
    group: WaitGroup,
}

fn rank(groups: BTreeMap<Key, WaitGroup>, troubles: &Troubles) -> Vec<Ranked> {
    let judge = |(key, group)| Ranked { needs_attention: troubles.hold_up(&key), key, group };
    let mut all: Vec<Ranked> = groups.into_iter().map(judge).collect();
    let kind = |each: &Ranked| (!each.needs_attention, each.key.0, each.key.2.clone());
    all.sort_by_key(|each| {
        (kind(each), Reverse(each.group.longest.first().map(|longest| longest.wait.length)))
    });
    let mut ranked: Vec<Ranked> = Vec::new();
    for next in all {
        let alike = ranked.iter().rev().take_while(|each| kind(each) == kind(&next)).count();
        match ranked.last_mut().filter(|_| alike > GROUPS_PER_CAUSE_MAX) {
            Some(rest) => {
                rest.key.1 = None;
                rest.group.absorb(next.group);
            }
            None => ranked.push(next),
        }
    }
    ranked
}

/// For each example of a group of cancelled launches, the line at which one of its agents stands.
async fn find_lines(call: &Call, ranked: &Ranked, troubles: &Troubles) -> Vec<Option<String>> {
    let silent = Vec::from_iter(troubles.silent.iter().copied());
    let examples = ranked.group.longest.iter().filter(|_| ranked.key.0 == Cause::Cleanup);
    join_all(examples.map(|it| find_line(call, it, &silent))).await
}

async fn find_line(call: &Call, example: &Example, silent: &[PlaceId]) -> Option<String> {
    let query = |from| InspectQuery::Agents { launch: example.launch.clone(), only: None, from };
    for _ in 0..SEARCHES_MAX {
        let views = call.sweep_everywhere(silent, query).await.ok()?.views;
        let agents = views.iter().flat_map(|(_, view)| match view {
            View::Agents { agents, .. } => &agents[..],
            _ => &[],
        });
        let standing = agents.filter_map(|it| Some((it, it.dump.as_ref()?.frames.last()?)));
        // An agent that only waits for another is not the one that goes on.
        let rank = |it: &Seen| {
            (
                it.wait.cause == Cause::Call,
                it.wait.cause == Cause::Inner,
                it.wait.cause == Cause::Home,
                it.agent,
            )
        };
        if let Some((_, frame)) = standing.min_by_key(|(it, _)| rank(it)) {
            return Some(format!("{}, line {}, in {}", frame.file, frame.line, frame.function));
        }
    }
    None
}

fn publish(
    call: &Call,
    ranked: Ranked,
    lines: Vec<Option<String>>,
    troubles: &Troubles,
) -> Option<api::WaitGroup> {
    let Ranked { key: (cause, towards, _), needs_attention, group } = ranked;
    let directory = call.directory();
    let name = towards.map(|place| directory.name(place));
    let mut lines = lines.into_iter();
    let example = |Example { launch, place, wait }: &Example| Waiting {
        batch: call.own_name(&launch.batch),
        id: launch.id.to_string(),
        place: directory.name(*place).to_owned(),
        seconds: wait.length.unwrap_or_default().as_secs_f64(),
        line: lines.next().flatten(),
    };
    Some(api::WaitGroup {
        wait: waits::publish(&directory, Waited { towards, ..group.longest.first()?.wait.clone() }),
        title: waits::title(&group.longest.first()?.wait, name),
        count: group.count,
        needs_attention,
        trouble: group.trouble.clone(),
        advice: match cause {
            Cause::Held => Some(HELD_ADVICE.to_owned()),
            Cause::Cleanup => Some(CLEANUP_ADVICE.to_owned()),
            Cause::Credit => Some(CREDIT_ADVICE.to_owned()),
            Cause::Outside if !towards.is_some_and(|it| troubles.silent.contains(&it)) => Some(
                group.trouble.iter().map(|it| format!("{it}\n")).collect::<String>()
                    + OUTSIDE_ADVICE,
            ),
            _ => towards.zip(name).and_then(|(place, name)| troubles.advise(cause, place, name)),
        },
        examples: group.longest.iter().map(example).collect(),
    })
}

const OUTSIDE_ADVICE: &str = "These go on when it answers. `waypoint resource list` shows what it is bound to, and \
    `waypoint resource bind` changes that";
const HELD_ADVICE: &str = "`waypoint batches --failures BATCH` gives the causes.\nMend them, and then `waypoint retry`, or give up with `waypoint cancel`";
const CLEANUP_ADVICE: &str = "`cancel` never interrupts a cleanup or a handler, so a loop that waits only in those goes on.\n\
    If it will never end: `waypoint cancel --kill`, which leaves the rest of its undo undone";
const CREDIT_ADVICE: &str = "a mailbox that they send to is full, or their launch has no room for more messages or \
    children.\nThey go on when the messages are received, or children end. If that will never happen: `waypoint cancel`";

impl Troubles {
    /// Whether a group of waits needs attention. Launches also wait to start in a healthy cluster
    /// that is merely busy, so they count only if their place is silent, full or short of room.
    fn hold_up(&self, &(cause, towards, _): &Key) -> bool {
        match (cause, towards) {
            (Cause::NotStarted, Some(start)) => {
                [&self.silent, &self.full, &self.short_of_room].iter().any(|it| it.contains(&start))
            }
            (Cause::Credit | Cause::Held | Cause::Cleanup, _) => true,
            _ => towards.is_some(),
        }
    }

    fn advise(&self, cause: Cause, place: PlaceId, name: &str) -> Option<String> {
        let make_room = format!("`waypoint place set {name} --capacity N` makes room");
        Some(match cause {
            _ if let Some(halt) = self.halts.get(name) => format!("{name} has halted: {halt}"),
            _ if self.silent.contains(&place) => format!(
                "{name} does not answer. Start its nodes (`waypoint status` names them), and these go \
                 on.\nOnly if its disks are gone for good: `waypoint place declare-lost {name}`"
            ),
            Cause::Refused | Cause::NotStarted if self.full.contains(&place) => {
                format!("{name} is full. {make_room}")
            }
            _ if self.short_of_room.contains(&place) => format!(
                "the nodes of {name} are short of memory or disk, and these go on once there is room.\n\
                 To make room, delete rows or `waypoint forget` a batch. One that still runs must be cancelled first, and only `cancel --kill` needs no room"
            ),
            Cause::Refused => format!(
                "{name} is often full, or short of disk or memory. {make_room}\nSo do `waypoint forget` and deleting rows, if its nodes are short"
            ),
            Cause::NotStarted => return None,
            _ => format!(
                "{name} answers now.\nIf these stay, it is overloaded or cut off from where they \
                 wait: check its nodes' disks and links"
            ),
        })
    }
}
