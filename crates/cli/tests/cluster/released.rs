//! Starts this binary on clusters that a release left when it was killed. See `tests/released/`.

mod schedules;

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use serde_json::{Value, json};
use waypoint_local::{Ports, Postgres};

use crate::harness::{Cluster, poll, run, text, wait_until};
use crate::services::{Requests, answer};

/// Another test may hold the ports for all of its run.
const PORT_TIMEOUTS_MAX: usize = 10;
const FIRST: &str = "f37bc3b1";
pub const SECOND: &str = "ca691e6b";
pub const THIRD: &str = "b09fd284";
pub const FOURTH: &str = "a2461d4c";
/// The format of this binary.
pub const NEWEST: u8 = 16;

pub struct Saved {
    release: &'static str,
    pub cluster: Cluster,
    source: String,
    /// What was sent to the release, and what must come of it.
    facts: Value,
    are_calls_answered: bool,
    _ports: Ports,
}

fn read_json(path: &Path) -> Value {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

/// Whether `found` has every field of `expected`, at any depth.
fn matches(found: &Value, expected: &Value) -> bool {
    match expected.as_object() {
        Some(fields) => fields.iter().all(|(name, value)| matches(&found[name], value)),
        None => found == expected,
    }
}

impl Saved {
    /// Unpacks a cluster, and waits for the ports that its stored map names. No node is started.
    pub fn unpack(release: &'static str, scene: &str, nodes: usize) -> Saved {
        let mut cluster = Cluster::stopped(nodes, 1);
        // They may be the very ones that this scene, or another, waits for.
        cluster.nodes.release_ports();
        let directory = cluster.directory();
        fs::remove_dir_all(&directory).and_then(|()| fs::create_dir(&directory)).unwrap();
        let archive = format!("../../tests/released/{release}/{scene}.tar.xz");
        let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join(archive);
        run(Command::new("tar").arg("-xmf").arg(archive).arg("-C").arg(&directory), "").succeeds();
        let description = waypoint_config::Cluster::open(&directory).unwrap();
        let address: SocketAddr = description.map().nodes[0].peer_address.parse().unwrap();
        let _ports =
            (0..PORT_TIMEOUTS_MAX).find_map(|_| poll(|| Ports::claim_block_of(address.port())));
        let _ports = _ports.unwrap_or_else(|| panic!("something holds a port near {address}"));
        let source = fs::read_to_string(directory.join("agents.py")).unwrap();
        cluster.write("agents.py", &source);
        let facts = read_json(&directory.join("facts.json"));
        Saved { release, cluster, source, facts, are_calls_answered: false, _ports }
    }

    fn fact(&self, name: &str) -> &str {
        self.facts[name].as_str().unwrap()
    }

    pub fn format_of(&self, node: usize) -> Value {
        read_json(&self.cluster.directory().join(format!("n{node}/identity.json")))["format"].take()
    }

    /// Lets all the work end, and checks every answer, both before and after a restart.
    pub fn finish(mut self) {
        self.cluster.start_nodes(0..self.cluster.nodes.node_count());
        self.cluster.wait_until_serving();
        self.let_the_work_end();
        self.check();
        let warns = || self.cluster.run(&["status"], "").succeeds().stdout.contains("token rotate");
        if self.release == FIRST {
            wait_until("the operator's token is adopted", warns);
        }
        self.cluster.run(&["token", "rotate"], "").succeeds();
        assert!(!warns());
        self.cluster.cut_power();
        self.cluster.wait_until_serving();
        self.check();
        for batch in self.facts["batches"].as_object().unwrap().keys() {
            self.cluster.run(&["forget", batch], "").succeeds();
        }
        self.cluster.run(&["status", "--wait-healthy"], "").succeeds();
        for node in 0..self.cluster.nodes.node_count() {
            assert!(!self.cluster.directory().join(format!("n{node}/damaged-1")).exists());
        }
    }

    fn let_the_work_end(&mut self) {
        self.cluster.run(&["results", "unfinished", "--wait"], "").fails(1, "launch");
        self.cluster.run(&["cancel", "idle"], "").succeeds();
        // That command was interrupted, so it must be repeated.
        if self.facts["batches"].get("cancelling").is_some() {
            self.cluster.run(&["cancel", "cancelling"], "").succeeds();
        }
        if self.facts["batches"].get("tidying").is_some() {
            self.cluster.run(&["cancel", "tidying"], "").succeeds();
        }
        for batch in ["unfinished", "ended", "waiting", "moving"] {
            let input = self.facts["batches"][batch]["input"].as_str().unwrap();
            self.cluster.run(&["launch", "agents.py", "--batch", batch], input).succeeds();
        }
        self.cluster.set_capacity("depot-5", 10);
        self.cluster.open_gate("depot-0", "open");
        for place in self.facts["retired"].as_array().into_iter().flatten() {
            self.cluster.run(&["place", "retire", place.as_str().unwrap()], "").succeeds();
        }
        if self.facts.get("service_port").is_some() {
            self.cluster.run(&["retry", "held"], "").succeeds();
            self.answer_the_calls();
            // Only a database can show that the cancelled transaction has not committed.
            let postgres = Postgres::start().unwrap();
            let binding = json!({"place": "depot-2", "postgres": postgres.url()});
            self.cluster.run(&["resource", "bind", "ledger"], &binding.to_string()).succeeds();
            self.cluster.outcomes("cancelling");
            if self.facts["batches"].get("copying").is_some() {
                self.cluster.outcomes("copying");
            }
        }
    }

    /// Starts the service for which two calls wait, unless that has been done.
    pub fn answer_the_calls(&mut self) {
        if std::mem::replace(&mut self.are_calls_answered, true) {
            return;
        }
        let port = self.facts["service_port"].as_u64().unwrap() as u16;
        let (listener, requests) =
            (TcpListener::bind(("127.0.0.1", port)).unwrap(), Requests::default());
        listener.set_nonblocking(true).unwrap();
        let arrived = poll(|| {
            while let Ok((stream, _)) = listener.accept() {
                let requests = requests.clone();
                std::thread::spawn(move || answer(&stream, &requests));
            }
            (requests.lock().unwrap().len() == 2).then_some(())
        });
        let outcomes = || self.cluster.run(&["results", "calling"], "");
        assert!(arrived.is_some(), "only {requests:?} arrived: {:?}", outcomes());
        assert!(requests.lock().unwrap().values().all(|keys| keys.len() == 1), "{requests:?}");
    }

    fn check(&self) {
        self.check_outcomes();
        self.check_rows();
        self.check_session();
        let run = |arguments: &[&str], input| self.cluster.run(arguments, input);
        let whole = run(&["inspect", "ended", "fail-3-3", "--full", "--json"], "").succeeds();
        assert!(whole.stdout.contains(&("f".repeat(1000) + "end")), "{whole:?}");
        let own = run(&["results", "own", "--token", self.fact("token")], "").succeeds();
        assert_eq!(own.lines().len(), 1);
        run(&["batches", "--token", self.fact("revoked_token")], "").fails(2, "token");
        let again = run(&["launch", "agents.py", "--batch", "forgotten"], self.fact("forgotten"));
        assert!(again.status != Some(0) && again.stderr.contains("forgotten"), "{again:?}");
    }

    fn check_outcomes(&self) {
        for (batch, facts) in self.facts["batches"].as_object().unwrap() {
            let mut expected = facts["outcomes"].as_object().unwrap().clone();
            for outcome in self.cluster.outcomes(batch) {
                let expected = expected.remove(outcome["id"].as_str().unwrap()).unwrap();
                assert!(matches(&outcome, &expected), "in {batch}, {outcome} is not {expected}");
            }
            assert!(expected.is_empty(), "{batch} lacks {expected:?}");
        }
    }

    fn check_rows(&self) {
        let dump = |table| self.cluster.run(&["table", "dump", table], "").succeeds().lines();
        let mut prices = dump("prices");
        prices.sort_by_key(|row| row["key"].to_string());
        assert_eq!(json!(prices), self.facts["prices"]);
        let visits = dump("inventory").into_iter().filter(|row| row["key"] == "visits");
        let visits: u64 = visits.map(|row| row["value"].as_u64().unwrap()).sum();
        assert_eq!(visits, self.facts["visits"]);
        assert!(dump("inventory").iter().all(|row| row["key"] != "reserved" || row["value"] == 0));
    }

    fn check_session(&self) {
        // The release has applied this write, and its session remembers that.
        let reply = post(
            &self.cluster,
            "places/depot-1/tables/inventory",
            &self.facts["write"].to_string(),
        );
        assert!(reply.contains(r#""answers":[{"value":5}]"#), "{reply}");
        assert_eq!(self.cluster.stock("depot-1", "once"), 5);
    }
}

pub fn post(cluster: &Cluster, path: &str, body: &str) -> String {
    let cluster = waypoint_config::Cluster::open(&cluster.directory()).unwrap();
    let mut socket = TcpStream::connect(&cluster.map().nodes[0].http_address).unwrap();
    let (token, length) = (cluster.token().unwrap(), body.len());
    let head = format!("Authorization: Bearer {}\r\nContent-Length: {length}", token.expose());
    let request = format!("POST /v1/{path} HTTP/1.0\r\n{head}\r\n\r\n{body}");
    let mut reply = String::new();
    socket.write_all(request.as_bytes()).unwrap();
    socket.read_to_string(&mut reply).unwrap();
    reply
}

fn finish_in_each_release(scene: &str, nodes: usize) {
    for release in [FIRST, SECOND, THIRD, FOURTH] {
        Saved::unpack(release, scene, nodes).finish();
    }
}

#[test]
fn holds_calls_and_tokens_go_on_whether_or_not_the_upgrade_is_finalized() {
    for finalizes in [false, true] {
        let mut saved = Saved::unpack(SECOND, "running", 5);
        saved.cluster.start_nodes(0..5);
        saved.cluster.run(&["status", "--wait-healthy"], "").succeeds();
        let as_reader =
            |verb| saved.cluster.run(&[verb, "own", "--token", saved.fact("readers_token")], "");
        as_reader("results").succeeds();
        assert_ne!(as_reader("cancel").status, Some(0));
        if finalizes {
            saved.cluster.run(&["upgrade", "finalize"], "").succeeds();
        }
        assert_eq!(saved.cluster.status()["format"], NEWEST);
        saved.cluster.kill_nodes(0..5);
        saved.finish();
    }
}

#[test]
fn cleanups_clocks_and_json_values_keep_their_meaning_whether_or_not_the_upgrade_is_finalized() {
    finish_with_and_without_finalizing(THIRD, "running", 14);
}

#[test]
fn the_agents_of_0_4_keep_their_meaning_whether_or_not_the_upgrade_is_finalized() {
    finish_with_and_without_finalizing(FOURTH, "running", 15);
}

#[test]
fn a_cluster_that_0_4_has_left_in_format_14_goes_on() {
    finish_with_and_without_finalizing(FOURTH, "unfinalized", 14);
}

fn finish_with_and_without_finalizing(release: &'static str, scene: &str, format: u8) {
    for finalizes in [false, true] {
        let mut saved = Saved::unpack(release, scene, 5);
        saved.cluster.start_nodes(0..5);
        saved.cluster.run(&["status", "--wait-healthy"], "").succeeds();
        if finalizes {
            saved.cluster.run(&["upgrade", "finalize"], "").succeeds();
        }
        assert_eq!(saved.cluster.status()["format"], if finalizes { NEWEST } else { format });
        saved.cluster.kill_nodes(0..5);
        saved.finish();
    }
}

#[test]
fn an_old_cluster_raises_itself_as_its_nodes_start_one_by_one() {
    let mut saved = Saved::unpack(THIRD, "unfinalized", 5);
    for node in 1..5 {
        saved.cluster.start_nodes([node]);
        wait_until("it has raised its data", || saved.format_of(node) == NEWEST);
    }
    saved.cluster.start_nodes([0]);
    saved.cluster.run(&["status", "--wait-healthy"], "").succeeds();
    assert_eq!(saved.cluster.status()["format"], NEWEST);
    saved.cluster.run(&["upgrade", "finalize"], "").succeeds();
    saved.cluster.kill_nodes(0..5);
    saved.finish();
}

#[test]
fn work_that_an_earlier_upgrade_has_carried_goes_on() {
    for release in [THIRD, FOURTH] {
        Saved::unpack(release, "finalized", 5).finish();
    }
}

#[test]
fn a_backup_of_format_13_is_restored_in_the_newest() {
    restore_and_finish(SECOND, NEWEST);
}

#[test]
fn a_backup_of_0_3_is_restored_in_its_own_format() {
    restore_and_finish(THIRD, 14);
}

#[test]
fn a_backup_of_0_4_is_restored_in_its_own_format() {
    restore_and_finish(FOURTH, 15);
}

fn restore_and_finish(release: &'static str, format: u8) {
    let mut saved = Saved::unpack(release, "running", 5);
    saved.cluster = Cluster::restored(3, &saved.cluster.directory().join("backup"));
    saved.cluster.write("agents.py", &saved.source);
    saved.cluster.start_nodes(0..3);
    // Later backups leave out a binding that has a header.
    if release != SECOND {
        let url = format!("http://127.0.0.1:{}", saved.facts["service_port"]);
        let shop = json!({"place": "depot-2", "http": url, "headers": {"X-Key": "sesame"}});
        saved
            .cluster
            .run(&["resource", "bind", "shop", "--no-check"], &shop.to_string())
            .succeeds();
    }
    saved.cluster.run(&["cluster", "resume"], "").succeeds();
    assert_eq!(saved.cluster.status()["format"], format);
    saved.let_the_work_end();
    saved.check_outcomes();
    saved.check_rows();
}

/// A program carries its own library, and its corrected version has today's.
#[test]
fn held_agents_take_new_code_inside_their_library_and_with_its_objects() {
    for release in [SECOND, THIRD, FOURTH] {
        let Saved { mut cluster, facts, _ports, .. } = Saved::unpack(release, "correcting", 1);
        cluster.start_nodes([0]);
        cluster.write("late.py", &fs::read_to_string(cluster.directory().join("late.py")).unwrap());
        for (batch, source) in facts["sources"].as_object().unwrap() {
            cluster.write("job.py", &source.as_str().unwrap().replace("// 0", "// 1"));
            let retry = cluster.run(&["retry", batch, "--code", "job.py"], "");
            // The others have a loop or an object of a library that today's builds differently.
            if release == SECOND && !["limit", "late", "method", "travel"].contains(&&**batch) {
                retry.fails(1, "retry it without --code");
                let error = || cluster.outcomes(batch)[0]["error"]["message"].clone();
                let before = error();
                cluster.run(&["retry", batch], "").succeeds();
                assert!(before.is_string() && error() == before, "{batch}");
                continue;
            }
            retry.succeeds();
            assert_eq!(cluster.results(batch), [4], "{batch} of {release}");
        }
    }
}

#[test]
fn hops_in_doubt_go_on_from_logs_without_checkpoints() {
    finish_in_each_release("logs", 5);
}

#[test]
fn work_goes_on_from_checkpoints_that_one_node_lacks() {
    finish_in_each_release("checkpoints", 5);
}

#[test]
fn a_single_node_goes_on() {
    finish_in_each_release("alone", 1);
}

#[test]
fn retirements_go_on() {
    finish_in_each_release("retiring", 5);
}

#[test]
fn a_handover_goes_on() {
    finish_in_each_release("handing_over", 5);
}

#[test]
fn a_loss_recovery_goes_on() {
    finish_in_each_release("losing", 5);
}

#[test]
fn nodes_may_be_killed_at_any_point_of_an_upgrade() {
    let mut saved = Saved::unpack(FIRST, "checkpoints", 5);
    for milliseconds in [0, 10, 20, 40, 70, 100, 150, 200, 300, 450, 700, 1000] {
        saved.cluster.cut_power();
        std::thread::sleep(Duration::from_millis(milliseconds));
    }
    saved.finish();
}

#[test]
fn the_token_that_every_node_held_gives_nothing_once_it_is_rotated() {
    let Saved { mut cluster, _ports, .. } = Saved::unpack(FIRST, "alone", 1);
    let file = cluster.directory().join("credentials/operator.token");
    let old = fs::read_to_string(&file).unwrap();
    cluster.start_nodes([0]);
    wait_until("`status` warns", || cluster.run(&["status"], "").stdout.contains("token rotate"));
    cluster.run(&["token", "rotate"], "").succeeds();
    // The operator has forgotten to delete the node's copy.
    fs::write(&file, old).unwrap();
    cluster.cut_power();
    wait_until("it is refused", || {
        let listed = cluster.run(&["token", "list"], "");
        assert_ne!(listed.status, Some(0));
        listed.stderr.contains("revoked")
    });
}

#[test]
fn a_node_may_lose_its_disk_in_an_upgrade() {
    let saved = Saved::unpack(FIRST, "retiring", 5);
    saved.cluster.empty_disks([1]);
    saved.finish();
}

#[test]
fn a_full_disk_leaves_the_old_format_until_it_has_room() {
    let mut saved = Saved::unpack(FIRST, "alone", 1);
    let directory = saved.cluster.directory();
    let draft = directory.join("n0/identity.json.new");
    std::os::unix::fs::symlink("/dev/full", &draft).unwrap();
    let refusal = saved.cluster.run(&["serve", text(&directory), "n0"], "");
    assert!(refusal.status != Some(0) && refusal.stderr.contains("No space"), "{refusal:?}");
    assert_eq!(saved.format_of(0), 12);

    fs::remove_file(draft).unwrap();
    saved.cluster.start_nodes([0]);
    wait_until("the format is raised", || saved.format_of(0) != 12);
    saved.finish();
}
