//! How a node tells of trouble, and that telling of it can do no harm.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;

use serde_json::{Value, json};

use crate::harness::{BINARY, Cluster, Running, launches, text, wait_until, waypoint};
use crate::watching::{PROGRAM, events, get, metric, overview, probe};

pub fn has_logged(cluster: &Cluster, event: &str, field: &str) -> bool {
    let path = |node| cluster.directory().join(format!("n{node}.log"));
    let logs = (0..cluster.nodes.node_count()).filter_map(|n| fs::read_to_string(path(n)).ok());
    let is_it = |line: &str| line.contains(&format!("event=\"{event}\"")) && line.contains(field);
    logs.into_iter().any(|log| log.lines().any(is_it))
}

#[test]
fn hops_that_wait_and_a_place_that_has_halted_are_told_of() {
    let mut cluster = Cluster::start(6, 4);
    cluster.open_gate("depot-0", "start");
    cluster.launch(PROGRAM, "before", &launches(2, "depot-0"));
    cluster.outcomes("before");
    cluster.launch(&PROGRAM.replace("'start'", "'again'"), "b", &launches(2, "depot-0"));
    cluster.wait_for_agents_at("depot-0", "again", 2);
    cluster.kill_nodes(3..6);
    cluster.open_gate("depot-0", "again");
    wait_until("it says so", || has_logged(&cluster, "hops_waiting", "towards=\"depot-3\""));

    cluster.empty_disks(3..6);
    cluster.start_nodes(3..6);
    // That is two of the three disks of depot-2 as well, which goes on from the third.
    cluster.go_on_from_the_last_copy("depot-2");
    wait_until("it says so", || has_logged(&cluster, "places_halted", "depot-3"));
    // Each of its replicas reports it.
    wait_until("the metric agrees", || metric(&cluster, "waypoint_places_halted") == 3.0);
    wait_until("the overview agrees", || overview(&cluster, 0)["places"][3]["health"] == "halted");
    wait_until("`stuck` agrees", || {
        cluster.run(&["stuck"], "").stdout.contains("depot-3 has halted")
    });

    cluster.run(&["place", "declare-lost", "depot-3"], "").succeeds();
    wait_until("the hops are settled", || has_logged(&cluster, "hops_moving", ""));
    wait_until("the alert ends", || metric(&cluster, "waypoint_places_halted") == 0.0);
}

#[test]
fn a_node_with_a_wrong_address_for_a_peer_says_that_it_is_not_heard() {
    let mut cluster = Cluster::stopped(3, 3);
    cluster.start_nodes([1, 2]);
    let (copy, nobody) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let directory = cluster.directory();
    std::os::unix::fs::symlink(directory.join("credentials"), copy.path().join("credentials"))
        .unwrap();
    let config = fs::read(directory.join("cluster.json")).unwrap();
    let mut config: Value = serde_json::from_slice(&config).unwrap();
    config["map"]["nodes"][2]["peer_address"] = json!(nobody.local_addr().unwrap());
    fs::write(copy.path().join("cluster.json"), config.to_string()).unwrap();

    let serve = ["serve", text(copy.path()), "n0", "--log-format", "json", "--log-level", "info"];
    let node = Running::start(&mut waypoint(&serve));
    let names_n2 = |line: &Value| line["peers"] == "n2";
    wait_until("it says so", || events(&node, "peers_one_way").iter().any(names_n2));
}

/// The end to read from, and one that takes not a byte more until that is done.
fn full_socket() -> (UnixStream, OwnedFd) {
    let (reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(b"\n").is_ok() {}
    writer.set_nonblocking(false).unwrap();
    (reader, writer.into())
}

#[test]
fn a_node_whose_standard_error_is_not_read_serves_and_stops() {
    let cluster = Cluster::stopped(1, 4);
    let ((_reader, stderr), directory) = (full_socket(), cluster.directory());
    let mut serve = waypoint(&["serve", text(&directory), "n0", "--log-level", "debug"]);
    let node = Running::start_with_stderr(&mut serve, stderr);
    cluster.wait_until_serving();
    wait_until("it is ready", || probe(&cluster, 0, "/readyz") == Some(200));
    cluster.open_gate("depot-0", "start");
    cluster.launch(PROGRAM, "b", &launches(2, "depot-0"));
    assert_eq!(cluster.outcomes("b")[1]["result"], 1);
    node.signal("TERM");
    node.finish().succeeds();
}

#[test]
fn lines_that_nobody_reads_are_dropped_and_counted() {
    const LINES: usize = 4000;
    let cluster = Cluster::stopped(1, 1);
    let ((reader, stderr), directory) = (full_socket(), cluster.directory());
    let mut serve = waypoint(&["serve", text(&directory), "n0", "--log-level", "debug"]);
    let _node = Running::start_with_stderr(&mut serve, stderr);
    cluster.wait_until_serving();
    wait_until("it is ready", || probe(&cluster, 0, "/readyz") == Some(200));
    let config = waypoint_config::Cluster::open(&directory).unwrap();
    for _ in 0..LINES {
        let mut socket = TcpStream::connect(&config.map().nodes[0].http_address).unwrap();
        socket.write_all(b"\0 is not HTTP\r\n\r\n").unwrap();
        let _ = std::io::read_to_string(socket);
    }
    reader.set_read_timeout(Some(crate::harness::TIMEOUT)).unwrap();
    let lines = BufReader::new(reader).lines().map(Result::unwrap);
    let before = lines.take_while(|line| !line.contains("lines_dropped"));
    let kept = before.filter(|line| line.contains("a client's connection ended")).count();
    assert!((1..LINES).contains(&kept), "{kept}");
}

#[test]
#[ignore = "mounts a small disk, which needs Linux with user namespaces: run `.ci/run disks`"]
fn a_node_whose_disk_is_full_is_alive_but_not_ready_until_there_is_room() {
    const ON_A_SMALL_DISK: &str = r#"mount -t tmpfs -o size=96m none "$1" &&
        exec "$2" serve "$3" n0 --data "$1/n0" --log-format json"#;
    let mut cluster = Cluster::stopped(3, 3);
    cluster.start_nodes([1, 2]);
    let (disk, directory) = (tempfile::tempdir().unwrap(), cluster.directory());
    let mut serve = Command::new("unshare");
    serve.args(["-rm", "sh", "-c", ON_A_SMALL_DISK, "sh", text(disk.path()), BINARY]);
    let node = Running::start(serve.arg(&directory));
    cluster.wait_until_serving();
    wait_until("it is ready", || probe(&cluster, 0, "/readyz") == Some(200));

    let ballast = format!("/proc/{}/root{}/ballast", node.child.id(), text(disk.path()));
    let mut file = fs::File::create(&ballast).unwrap();
    let row = json!({"place": "depot-1", "key": "k", "value": "x".repeat(500_000)}).to_string();
    wait_until("it says that it is full", || {
        while file.write_all(&[0; 4096]).is_ok() {}
        cluster.run(&["table", "load", "inventory"], &row).succeeds();
        !events(&node, "disk_full").is_empty()
    });
    wait_until("it is not ready", || probe(&cluster, 0, "/readyz") == Some(503));
    assert_eq!(probe(&cluster, 0, "/livez"), Some(200));
    assert_eq!(metric(&cluster, "waypoint_disk_full"), 1.0);
    // It is silent to its peers, so only it can say why.
    let health_at = |node| overview(&cluster, node)["nodes"][0]["health"].clone();
    wait_until("it shows", || health_at(0) == "disk_full" && health_at(1) == "unreachable");
    wait_until("status shows it", || cluster.status()["nodes"][0]["disk_full"] == true);

    file.set_len(0).unwrap();
    wait_until("it is ready again", || probe(&cluster, 0, "/readyz") == Some(200));
    wait_until("it says so", || !events(&node, "disk_ok").is_empty());
}

/// A file system in a file, which is unmounted when this is dropped.
struct LoopDisk(tempfile::TempDir);

impl LoopDisk {
    fn mount() -> LoopDisk {
        let disk = LoopDisk(tempfile::tempdir().unwrap());
        let script = "mkdir mount && truncate -s 512M image && mkfs.ext4 -q image";
        assert!(disk.run(script) && disk.run("mount -o loop image mount"));
        disk
    }

    fn run(&self, script: &str) -> bool {
        Command::new("sh").args(["-c", script]).current_dir(&self.0).status().unwrap().success()
    }

    /// A process that waits for a frozen file system cannot be killed, so drop this before the node.
    fn freeze(&self) -> Frozen<'_> {
        assert!(self.run("fsfreeze --freeze mount"));
        Frozen(self)
    }
}

impl Drop for LoopDisk {
    fn drop(&mut self) {
        self.run("umount --lazy mount");
    }
}

struct Frozen<'a>(&'a LoopDisk);

impl Drop for Frozen<'_> {
    fn drop(&mut self) {
        self.0.run("fsfreeze --unfreeze mount");
    }
}

// An idle cluster failed over in 2.9 and 3.0 s (journal/decisions/69-hung-disks.md).
#[test]
#[ignore = "freezes a file system of its own, which needs root on Linux: run `.ci/run disks`"]
fn an_idle_node_whose_disk_hangs_says_so_and_loses_its_places_until_the_disk_responds() {
    let (disk, mut cluster) = (LoopDisk::mount(), Cluster::stopped(4, 3));
    cluster.start_nodes([1, 2, 3]);
    let mut serve = Command::new(BINARY);
    serve.arg("serve").arg(cluster.directory()).args(["n0", "--log-format", "json", "--data"]);
    let node = Running::start(serve.arg(disk.0.path().join("mount/n0")));
    let leader = || cluster.status()["places"][0]["leader"].clone();
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    wait_until("n0 leads", || leader() == "n0");

    let frozen = disk.freeze();
    wait_until("another node leads", || leader() == "n1" || leader() == "n2");
    assert_eq!(cluster.status()["nodes"][0]["disk_hung"], true);
    assert_eq!(get(&cluster, 0, "/readyz", false), Some((503, "no: its disk is hung\n".into())));
    assert_eq!(metric(&cluster, "waypoint_disk_hung"), 1.0);
    wait_until("it logs why", || !events(&node, "disk_hung").is_empty());
    let row = json!({"place": "depot-0", "key": "k", "value": 1}).to_string();
    cluster.run(&["table", "load", "inventory"], &row).succeeds();
    cluster.run(&["place", "add", "annex"], "").succeeds();
    let replicas = cluster.status()["places"][3]["replicas"].clone();
    assert!(!replicas.as_array().unwrap().contains(&json!("n0")), "{replicas}");

    drop(frozen);
    wait_until("it is ready again", || probe(&cluster, 0, "/readyz") == Some(200));
    wait_until("n0 leads again", || leader() == "n0");
}

#[test]
#[ignore = "freezes a file system of its own, which needs root on Linux: run `.ci/run disks`"]
fn a_node_goes_on_committing_while_the_clusters_directory_hangs() {
    let (disk, mut cluster) = (LoopDisk::mount(), Cluster::stopped(3, 1));
    cluster.start_nodes([1, 2]);
    let original = cluster.directory();
    assert!(
        disk.run(&format!("cp -a '{0}/cluster.json' '{0}/credentials' mount", original.display()))
    );
    let mut serve = Command::new(BINARY);
    serve.arg("serve").arg(disk.0.path().join("mount")).args(["n0", "--log-format", "json"]);
    let node = Running::start(serve.arg("--data").arg(original.join("n0")));
    cluster.run(&["status", "--wait-healthy"], "").succeeds();

    let _frozen = disk.freeze();
    cluster.kill_nodes([2]);
    let row = json!({"place": "depot-0", "key": "k", "value": 1}).to_string();
    cluster.run(&["table", "load", "inventory"], &row).succeeds();
    wait_until("it logs why", || !events(&node, "watermark_unwritten").is_empty());
    assert!(node.stderr().contains("mount/n0.started: its file system"), "{}", node.stderr());
}
