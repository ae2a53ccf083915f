//! Nodes in zones, of which any one may be lost.

use std::collections::BTreeSet;
use std::path::Path;

use serde_json::Value;
use tempfile::TempDir;
use waypoint_local::Throwaway;

use crate::harness::{BINARY, Cluster, launches, run, text, wait_until, waypoint};

const TOURIST: &str = "
from waypoint import places, travel
def main(number):
    for place in places():
        travel(place)
    return number
";

fn zone_of<'a>(status: &'a Value, name: &Value) -> &'a str {
    let mut nodes = status["nodes"].as_array().unwrap().iter();
    nodes.find(|node| node["name"] == *name).unwrap()["zone"].as_str().unwrap()
}

#[test]
fn the_loss_of_a_zone_stops_nothing_after_nodes_have_come_and_gone() {
    let init = waypoint(&["cluster", "init", "--places=8", "--zones=a,b,c"]);
    let mut cluster = Cluster::of(Throwaway::made_by(init, Path::new(BINARY), 4).unwrap());
    cluster.start_nodes(0..4);
    cluster.wait_until_serving();
    cluster.run(&["node", "add", "--no-start"], "").fails(2, "--zone");
    cluster.run(&["node", "add", "--no-start", "--zone", "a b"], "").fails(2, "cannot be a zone");
    cluster.run(&["node", "add", "--no-start", "--zone", "b"], "").succeeds();
    let added = cluster.nodes.add_node();
    cluster.start_nodes([added]);
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    cluster.kill_nodes([1]);
    cluster.run(&["node", "remove", "n1"], "").succeeds();
    cluster.run(&["place", "add", "annex"], "").succeeds();
    wait_until("every place is in three zones", || {
        let status = cluster.status();
        status["places"].as_array().unwrap().iter().all(|place| {
            let zones = place["replicas"].as_array().unwrap().iter().map(|it| zone_of(&status, it));
            BTreeSet::from_iter(zones) == ["a", "b", "c"].into()
        })
    });
    assert!(cluster.run(&["status"], "").stdout.contains("ZONE"));

    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    cluster.kill_nodes([0, 3]);
    cluster.launch(TOURIST, "tour", &launches(3, "depot-0"));
    assert_eq!(cluster.results("tour"), [0, 1, 2]);
    // This needs the map's quorum, and then one for the new place.
    cluster.run(&["place", "add", "shed"], "").succeeds();
    cluster.launch(TOURIST, "again", &launches(1, "shed"));
    assert_eq!(cluster.results("again"), [0]);
}

#[test]
fn init_keeps_a_host_in_one_zone_and_warns_of_too_few_zones() {
    let init = |flags: &str| {
        let scratch = TempDir::new().unwrap();
        let mut command = waypoint(&["cluster", "init", text(scratch.path())]);
        let outcome = run(command.args(flags.split(' ')), "");
        let cluster = waypoint_config::Cluster::open(scratch.path()).ok();
        cluster.iter().for_each(|it| it.discard_ticket_stub());
        let zones = cluster.iter().flat_map(|it| &it.map().nodes).flat_map(|it| it.zone.clone());
        (String::from_iter(zones), outcome)
    };
    let (zones, outcome) =
        init("--nodes 8 --hosts 127.0.0.1,127.0.0.2,127.0.0.3,127.0.0.4 --zones a,b,c");
    assert_eq!(zones, "abcaabca");
    assert!(!outcome.succeeds().stderr.contains("warning"));
    let (zones, outcome) = init("--nodes 4 --zones a,b");
    assert_eq!(zones, "abab");
    assert!(outcome.succeeds().stderr.contains("4 places and the cluster map"));
    init("--zones a,,c").1.fails(2, "cannot be a zone");
}

#[test]
fn no_name_that_decides_placement_is_misread_or_dropped_in_silence() {
    let scratch = tempfile::tempdir().unwrap();
    let init = |name: &str, flags: &[&str]| {
        run(waypoint(&["cluster", "init", text(&scratch.path().join(name))]).args(flags), "")
    };
    init("a", &["--zones=a,A,b"]).fails(2, "differ only in their case");
    init("b", &["--hosts=east=h1,east=h2,East=h3"]).fails(2, "differ only in their case");
    assert!(
        init("c", &["--hosts=h1,h2,h3,h4"]).succeeds().stderr.contains("no node has the host h4")
    );
    assert!(init("d", &["--zones=a,b,c,d"]).succeeds().stderr.contains("no node has the zone d"));
}
