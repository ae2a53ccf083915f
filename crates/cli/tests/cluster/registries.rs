//! Three regions, of three nodes each. `depot-K` and node K are in region K mod 3.

use std::path::Path;

use serde_json::{Value, json};
use waypoint_local::{Host, Throwaway};

use crate::harness::{BINARY, Cluster, Running, launches, run, text, wait_until, waypoint};

const VISITOR: &str = "
from waypoint import go
def main(number):
    assert go('depot-1')
    return number
";
const COUNT: usize = 60;

fn start() -> Cluster {
    let nodes = Throwaway::start_on(Path::new(BINARY), Host::on_loopback(9, 3), 6);
    let cluster = Cluster::of(nodes.unwrap());
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    cluster
}

fn require_ids_to_be_taken(cluster: &Cluster) {
    cluster.write("job.py", VISITOR);
    let again = cluster.run(&["launch", "job.py", "--batch", "b"], &launches(COUNT, "depot-4"));
    assert_eq!(again.fails(1, "").lines().iter().filter(|it| it["error"].is_null()).count(), 0);
    assert_eq!(cluster.results("b").len(), COUNT);
}

#[test]
fn a_region_that_is_down_holds_up_no_launch_or_outcome_elsewhere_even_after_a_retirement() {
    let mut cluster = start();
    cluster.run(&["place", "retire", "depot-2"], "").succeeds();
    cluster.kill_nodes([0, 3, 6]);
    cluster.launch(VISITOR, "b", &launches(COUNT, "depot-5"));
    let results = Running::start(&mut cluster.command(&["results", "b", "--wait"]));
    wait_until("every outcome is shown", || results.stdout().lines().count() == COUNT);
    cluster.start_nodes([0, 3, 6]);
    results.finish().succeeds();
    require_ids_to_be_taken(&cluster);
}

#[test]
fn claims_outlast_a_restore_and_the_loss_of_registries() {
    let mut cluster = start();
    cluster.launch(VISITOR, "b", &launches(COUNT, "depot-5"));
    cluster
        .run(&["launch", "job.py", "--batch", "c"], &launches(1, "@registry-0"))
        .fails(2, "no place");
    let backup = tempfile::tempdir().unwrap();
    cluster.run(&["backup", text(backup.path())], "").succeeds();

    cluster.kill_nodes([6, 7]);
    let status = cluster.status();
    assert_eq!(status["places"].as_array().map(Vec::len), Some(6));
    let is_down = |it: &&Value| it["replicas"].as_array().unwrap().contains(&json!("n6"));
    for registry in status["registries"].as_array().unwrap().iter().filter(is_down) {
        let name = registry["name"].as_str().unwrap();
        cluster.run(&["place", "declare-lost", name, "--force"], "").succeeds();
    }
    cluster.launch(VISITOR, "b", &launches(COUNT, "depot-5"));
    require_ids_to_be_taken(&cluster);
    drop(cluster);

    let mut restored = Cluster::restored(3, backup.path());
    restored.start_nodes(0..3);
    restored.wait_until_serving();
    restored.run(&["cluster", "resume"], "").succeeds();
    require_ids_to_be_taken(&restored);
}

#[test]
fn a_wide_area_night_keeps_four_hops_in_five_within_their_region() {
    let options = "night --wide-area --agents 40 --state 1KiB --seed 1 --json".split(' ');
    let night = run(&mut waypoint(&Vec::from_iter(options)), "").succeeds().lines().remove(0);
    let near = night["hop_times_within_region"][0]["count"].as_f64().unwrap();
    assert!((0.75..0.85).contains(&(near / night["hops"].as_f64().unwrap())), "{night}");
}
