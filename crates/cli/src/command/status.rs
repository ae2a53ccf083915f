//! `waypoint status`: the cluster in numbers, as JSON or as tables for people.

use std::collections::{BTreeMap, BTreeSet};

use waypoint_client::api::{self, NodeStatus, PlaceStatus};

use crate::connection::ClusterOption;
use crate::error::Error;
use crate::output;
use crate::table::table;

/// Beyond this, a table shows only the rows that most need attention.
const ROWS_MAX: usize = 20;

#[derive(clap::Args)]
pub struct Status {
    /// Print JSON, with nulls for what cannot be reached
    #[arg(long)]
    json: bool,
    /// First wait until every open place serves, which it may do with a node down
    #[arg(long)]
    wait: bool,
    // This makes it safe to stop the next node. After a mere `--wait`, stopping a second node held
    // hops for 2.6 s, as long as it stayed away. It is a flag of its own because scripts rely on
    // `--wait` during outages (journal/decisions/51-upgrades.md). Use it between the nodes of a rolling
    // restart.
    /// First wait until it is safe to stop a node: all are up and recovered, and no replica is moving
    #[arg(long)]
    wait_healthy: bool,
    /// List every node and place, however many there are
    #[arg(long)]
    all: bool,
}

impl Status {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        named.with_client(async |client| {
            if self.wait {
                client.wait_for_service().await?;
            }
            let status = match self.wait_healthy {
                true => client.wait_until_healthy().await?,
                false => client.status().await?,
            };
            let is_any_up = status.nodes.iter().any(|node| node.up);
            output::write(&match self.json {
                true => output::json_line(&status)?,
                false => describe(status, if self.all { usize::MAX } else { ROWS_MAX }),
            })?;
            if is_any_up {
                super::placement::warn_of_crowding(&client.known_map());
                return Ok(());
            }
            let silence = "no node of the cluster answers: start its nodes, or check the network";
            let refusal = client.find_refusal().await;
            let refusal = refusal.map(|it| format!("{}: {}", it.message, it.remedy));
            Err(Error::Work(refusal.unwrap_or_else(|| silence.to_owned())))
        })
    }
}

fn describe(mut status: api::Status, rows_max: usize) -> String {
    let mut summary = summary(&status) + &versions(&status.nodes) + &stalls(&status, rows_max);
    if status.paused {
        summary +=
            "PAUSED: the cluster was restored, and runs no agent until `waypoint cluster resume`\n";
    }
    if let Some(format) = status.next_format {
        summary += &format!(
            "every node supports format {format}. To switch to it for good, run `waypoint upgrade finalize`\n"
        );
    }
    if status.token_exposed {
        summary += "WARNING: every node has held the operator's token. Replace it with `waypoint token rotate`\n";
    }
    let halts = status
        .places
        .iter()
        .chain(&status.registries)
        .filter_map(|it| Some((it.name.as_str(), it.halt.as_ref()?)));
    let map_halt = status.map_halt.iter().map(|halt| ("the cluster map", halt));
    for (name, halt) in map_halt.chain(halts).take(rows_max) {
        summary += &format!("{name} has HALTED: {halt}\n");
    }
    for NodeStatus { name, .. } in status.nodes.iter().filter(|it| it.disk_hung).take(rows_max) {
        summary += &format!(
            "{name} takes no part, because its disk has stopped completing reads or writes. Check the disk: \
             the node carries on by itself when the disk responds\n"
        );
    }
    if status.nodes.len() > rows_max {
        status.nodes.sort_by_key(|node| {
            (node.up && !node.disk_full && !node.disk_hung, node.recovering == Some(0))
        });
    }
    let nodes = status.nodes.iter().map(|node| node_row(node, &status.places));
    let nodes = table(
        ["NODE", "REGION", "ZONE", "STATE", "VERSION", "LEADS", "REPLICAS"],
        5,
        nodes,
        rows_max,
    );
    if status.places.len() > rows_max {
        let load = |place: &PlaceStatus| std::cmp::Reverse((place.in_doubt, place.agents));
        status.places.sort_by_key(|place| (place.leader.is_some(), load(place)));
    }
    let headings = [
        "PLACE",
        "REGION",
        "LEADER",
        "REPLICAS",
        "AGENTS",
        "CAPACITY",
        "IN DOUBT",
        "MAILBOXES",
        "SERVERS",
    ];
    let places = table(headings, 4, status.places.iter().map(place_row), rows_max);
    format!("{nodes}\n{places}\n{summary}")
}

fn summary(status: &api::Status) -> String {
    let api::Status { nodes, places, totals, .. } = status;
    let up = nodes.iter().filter(|node| node.up).count();
    let led = places.iter().filter(|place| place.leader.is_some()).count();
    let sum = |field: fn(&PlaceStatus) -> Option<u64>| {
        number(places.iter().filter_map(field).reduce(u64::saturating_add))
    };
    let (agents, in_doubt) = (sum(|place| place.agents), sum(|place| place.in_doubt));
    let (hops, refusals) = (number(totals.hops), number(totals.refusals));
    format!(
        "nodes up {up}/{}, places led {led}/{}, agents {agents}, in doubt {in_doubt}\n\
         hops {hops}, refusals {refusals}, code fetches {} (since each node started)\n",
        nodes.len(),
        places.len(),
        number(totals.code_fetches),
    )
}

/// Only during an upgrade, since a long table hides most nodes.
fn versions(nodes: &[NodeStatus]) -> String {
    let mut counts: BTreeMap<&str, usize> = BTreeMap::new();
    for version in nodes.iter().filter_map(|node| node.version.as_deref()) {
        *counts.entry(version).or_default() += 1;
    }
    if counts.len() < 2 {
        return String::new();
    }
    let counts = counts.iter().map(|(version, count)| format!("{version} on {count}"));
    format!("versions differ: {}\n", counts.collect::<Vec<_>>().join(", "))
}

/// Hops in doubt show at their sources, which are well. This names the places that they wait for.
fn stalls(status: &api::Status, rows_max: usize) -> String {
    let stall = |place: &PlaceStatus| {
        let nodes = status.nodes.iter().filter(|node| place.replicas.contains(&node.name));
        let states: Vec<_> = nodes.map(|node| format!("{} {}", node.name, state(node))).collect();
        let what =
            if status.registries.contains(place) { "launches claimed at" } else { "hops to" };
        format!("{what} {} wait, for it has no leader: {}\n", place.name, states.join(", "))
    };
    let leaderless =
        || status.places.iter().chain(&status.registries).filter(|place| place.leader.is_none());
    let awaited = leaderless().filter_map(|place| awaited_node(status, place));
    let advice = BTreeSet::from_iter(awaited).into_iter().map(|name| {
        format!(
            "If this lasts, those places need {name}, which may have the only copy of a write, or \
             failed while another replica was away. Start it. If it is gone for good, run \
             `waypoint node remove {name} --force`, which loses nothing if the other two disks are sound\n"
        )
    });
    leaderless().take(rows_max).map(stall).chain(advice.take(rows_max)).collect()
}

/// The only one of a place's three nodes that is down. The other two may be unable to do without it.
fn awaited_node<'a>(status: &'a api::Status, place: &PlaceStatus) -> Option<&'a str> {
    let nodes = status.nodes.iter().filter(|node| place.replicas.contains(&node.name));
    match nodes.filter(|node| !node.up).collect::<Vec<_>>()[..] {
        [node] if place.replicas.len() == 3 && !place.halted => Some(&node.name),
        _ => None,
    }
}

fn state(node: &NodeStatus) -> String {
    match (node.up, node.recovering) {
        _ if node.disk_full => "disk full".to_owned(),
        _ if node.disk_short && !node.disk_hung => "disk short".to_owned(),
        _ if node.disk_hung => "disk hung".to_owned(),
        _ if node.stopping => "stopping".to_owned(),
        (false, _) => "down".to_owned(),
        (true, Some(replicas @ 1..)) => format!("recovering {replicas}"),
        (true, _) if node.slow => "slow".to_owned(),
        (true, _) => "up".to_owned(),
    }
}

fn node_row(node: &NodeStatus, places: &[PlaceStatus]) -> [String; 7] {
    let version = node.version.clone().unwrap_or_else(|| "-".to_owned());
    let leads = places.iter().filter(|place| place.leader.as_ref() == Some(&node.name)).count();
    let replicas = places.iter().filter(|place| place.replicas.contains(&node.name)).count();
    let [region, zone] = [&node.region, &node.zone].map(|it| it.clone().unwrap_or_default());
    [node.name.clone(), region, zone, state(node), version, leads.to_string(), replicas.to_string()]
}

fn place_row(place: &PlaceStatus) -> [String; 9] {
    [
        place.name.clone(),
        place.region.clone().unwrap_or_default(),
        place.leader.clone().unwrap_or_else(|| "none".to_owned()),
        place.replicas.join(" "),
        number(place.agents),
        number(place.capacity),
        number(place.in_doubt),
        number(place.mailboxes),
        number(place.servers),
    ]
}

fn number(value: Option<u64>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_table_keeps_what_is_in_trouble() {
        let node = |name: &str, up| NodeStatus {
            name: name.into(),
            up,
            recovering: Some(0),
            ..NodeStatus::default()
        };
        let place = |name: &str, leader: Option<&str>| PlaceStatus {
            name: name.into(),
            leader: leader.map(str::to_owned),
            replicas: vec!["n1".into()],
            agents: leader.map(|_| 7),
            ..PlaceStatus::default()
        };
        let status = api::Status {
            nodes: vec![node("n0", true), node("n1", false)],
            places: vec![place("depot-0", Some("n0")), place("depot-1", None)],
            ..api::Status::default()
        };
        let expected = "\
NODE  STATE  VERSION  LEADS  REPLICAS
n1    down   -            0         2
… and 1 more (--all lists them)

PLACE    LEADER  REPLICAS  AGENTS  CAPACITY  IN DOUBT  MAILBOXES  SERVERS
depot-1  none    n1             -         -         -          -        -
… and 1 more (--all lists them)

nodes up 1/2, places led 1/2, agents 7, in doubt -
hops -, refusals -, code fetches - (since each node started)
hops to depot-1 wait, for it has no leader: n1 down
";
        assert_eq!(describe(status, 1), expected);
    }

    #[test]
    fn a_place_that_waits_for_one_node_says_what_to_do() {
        let node = |name: &str, up| NodeStatus { name: name.into(), up, ..NodeStatus::default() };
        let nodes = vec![node("n0", true), node("n1", false), node("n2", true)];
        let replicas = nodes.iter().map(|node| node.name.clone()).collect();
        let places = vec![PlaceStatus { replicas, ..PlaceStatus::default() }];
        let text = stalls(&api::Status { nodes, places, ..api::Status::default() }, 1);
        assert!(text.contains("need n1") && text.contains("node remove n1 --force`"), "{text}");
    }
}
