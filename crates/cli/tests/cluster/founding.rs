//! A cluster is founded once, by the operator's first command. Nodes never found one.

use std::fs;
use std::process::Command;

use crate::harness::{Cluster, Running, run, text, wait_until, waypoint};
use crate::warnings::has_logged;

const ROW: &str = r#"{"place": "depot-0", "key": "bolts", "value": 40}"#;
const NO_MAP: &str = "waits to be founded, or has an empty or old disk";

/// The operator's command founds nothing, and goes on waiting.
pub fn wait_until_none_has_a_map(cluster: &Cluster) {
    waits_for_a_map(&mut cluster.command(&["table", "dump", "inventory"]));
}

fn waits_for_a_map(command: &mut Command) {
    let mut running = Running::start(command);
    wait_until("it says why it waits", || {
        assert!(running.child.try_wait().unwrap().is_none(), "{}", running.stderr());
        running.stderr().contains(NO_MAP)
    });
}

#[test]
fn only_the_directory_that_init_wrote_founds_the_cluster() {
    let (mut cluster, elsewhere) = (Cluster::stopped(1, 1), tempfile::tempdir().unwrap());
    let copy = elsewhere.path().join("copy");
    run(Command::new("cp").arg("-a").args([&cluster.directory(), &copy]), "").succeeds();
    cluster.start_nodes([0]);
    wait_until("the node says that it waits", || has_logged(&cluster, "awaiting_map", ""));
    waits_for_a_map(&mut waypoint(&["table", "dump", "inventory", "--cluster", text(&copy)]));
    cluster.run(&["table", "load", "inventory"], ROW).succeeds();
}

#[test]
fn machines_that_are_all_installed_afresh_serve_nothing() {
    let mut cluster = Cluster::stopped(3, 1);
    let directory = cluster.directory();
    let description = fs::read(directory.join("cluster.json")).unwrap();
    cluster.start_nodes(0..3);
    cluster.run(&["table", "load", "inventory"], ROW).succeeds();
    cluster.kill_nodes(0..3);
    for node in ["n0", "n1", "n2"] {
        fs::remove_dir_all(directory.join(node)).unwrap();
        fs::remove_file(directory.join(node).with_extension("started")).unwrap();
    }
    fs::write(directory.join("cluster.json"), description).unwrap();
    cluster.start_nodes(0..3);
    wait_until_none_has_a_map(&cluster);
}

#[test]
fn a_place_whose_nodes_are_late_is_founded_when_they_come() {
    let mut cluster = Cluster::stopped(5, 5);
    cluster.start_nodes(0..3);
    cluster.run(&["table", "load", "inventory"], ROW).succeeds();
    cluster.start_nodes(3..5);
    cluster.run(&["table", "load", "inventory"], &ROW.replace("depot-0", "depot-3")).succeeds();
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    assert_eq!(cluster.stock("depot-3", "bolts"), 40);
}

#[test]
fn two_nodes_of_three_found_a_cluster_that_serves() {
    let mut cluster = Cluster::stopped(3, 1);
    cluster.start_nodes(0..2);
    cluster.run(&["table", "load", "inventory"], ROW).succeeds();
    cluster.start_nodes([2]);
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    assert_eq!(cluster.stock("depot-0", "bolts"), 40);
}

/// Stores a row, and then empties the nodes and brings the unused ticket back, as an image of its machine would.
fn emptied_with_its_ticket_back(keeps_watermarks: bool) -> Cluster {
    let mut cluster = Cluster::stopped(3, 1);
    let directory = cluster.directory();
    let (ticket, image) = (directory.join("credentials/founding.ticket"), directory.join("image"));
    fs::hard_link(&ticket, &image).unwrap();
    cluster.start_nodes(0..3);
    cluster.run(&["table", "load", "inventory"], ROW).succeeds();
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    // A start writes the watermark at once.
    cluster.kill_nodes(0..3);
    cluster.start_nodes(0..3);
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    cluster.kill_nodes(0..3);
    for node in ["n0", "n1", "n2"] {
        fs::remove_dir_all(directory.join(node)).unwrap();
        if !keeps_watermarks {
            fs::remove_file(directory.join(node).with_extension("started")).unwrap();
        }
    }
    fs::rename(image, ticket).unwrap();
    cluster.start_nodes(0..3);
    cluster
}

#[test]
fn a_dump_from_an_old_image_of_the_operators_machine_founds_nothing() {
    wait_until_none_has_a_map(&emptied_with_its_ticket_back(false));
}

#[test]
fn no_command_from_an_old_image_of_the_operators_machine_founds_the_cluster_unasked() {
    let cluster = emptied_with_its_ticket_back(false);
    for command in
        [&["status", "--wait"][..], &["status", "--wait-healthy"], &["table", "create", "more"]]
    {
        cluster.run(command, "").fails(1, "waypoint cluster found");
    }
    wait_until_none_has_a_map(&cluster);
}

#[test]
fn after_a_reboot_only_cluster_found_founds_and_only_from_the_original_directory() {
    let (mut cluster, elsewhere) = (Cluster::stopped(3, 1), tempfile::tempdir().unwrap());
    let copy = elsewhere.path().join("copy");
    run(Command::new("cp").arg("-a").args([&cluster.directory(), &copy]), "").succeeds();
    waypoint_config::Cluster::open(&cluster.directory()).unwrap().discard_ticket_stub();
    cluster.start_nodes(0..3);
    cluster.run(&["status", "--wait"], "").fails(1, "waypoint cluster found");
    run(&mut waypoint(&["cluster", "found", "--cluster", text(&copy)]), "")
        .fails(1, "cannot found");
    cluster.run(&["cluster", "found"], "").succeeds();
    cluster.run(&["table", "load", "inventory"], ROW).succeeds();
    cluster.run(&["cluster", "found"], "").succeeds();
    assert_eq!(cluster.stock("depot-0", "bolts"), 40);
}

#[test]
fn nodes_whose_watermarks_show_that_they_had_replicas_are_not_founded_again() {
    waits_for_a_map(&mut emptied_with_its_ticket_back(true).command(&["table", "create", "more"]));
}
