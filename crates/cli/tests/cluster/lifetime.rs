//! Local clusters come and go cleanly: `cluster up` and `down`, and the throwaway one of `run`.

use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::TempDir;

use crate::harness::{Cluster, Running, run, signal, text, wait_until, waypoint};

/// How many processes have this path in their command lines.
fn processes_naming(path: &Path) -> usize {
    let mut system = sysinfo::System::new();
    let details = sysinfo::ProcessRefreshKind::nothing().with_cmd(sysinfo::UpdateKind::Always);
    system.refresh_processes_specifics(
        sysinfo::ProcessesToUpdate::All,
        true,
        details.without_tasks(),
    );
    let command_lines = system.processes().values().map(|process| process.cmd());
    command_lines.filter(|words| words.iter().any(|word| Path::new(word).starts_with(path))).count()
}

/// Stops the nodes even if the test fails.
struct Up(PathBuf);

impl Up {
    fn pid(&self, node: &str) -> u32 {
        std::fs::read_to_string(self.0.join(format!("{node}.pid"))).unwrap().trim().parse().unwrap()
    }
}

impl Drop for Up {
    fn drop(&mut self) {
        let _ = waypoint(&["cluster", "down", text(&self.0)]).output();
    }
}

#[test]
fn up_after_a_reboot_leaves_a_new_clusters_nodes_running_for_the_command_that_it_names() {
    let cluster = Cluster::stopped(3, 1);
    let up = Up(cluster.directory());
    waypoint_config::Cluster::open(&up.0).unwrap().discard_ticket_stub();
    cluster.run(&["cluster", "up", text(&up.0)], "").fails(1, "waypoint cluster found");
    assert!(processes_naming(&up.0) >= 3, "it has stopped the nodes");
    cluster.run(&["cluster", "found"], "").succeeds();
}

#[test]
fn up_starts_only_what_is_missing_and_down_stops_only_nodes() {
    let cluster = Cluster::stopped(3, 3);
    let up = Up(cluster.directory());
    // This reads the pipes to their end, so it would hang if a node had inherited one.
    assert!(waypoint(&["cluster", "up", text(&up.0)]).output().unwrap().status.success());
    cluster.open_gate("depot-1", "kept");

    let (n0, n1) = (up.pid("n0"), up.pid("n1"));
    assert!(signal("KILL", n1));
    cluster.run(&["cluster", "up", text(&up.0), "--nodes", "3"], "").succeeds();
    assert!(up.pid("n0") == n0 && up.pid("n1") != n1);
    assert_eq!(cluster.stock("depot-1", "kept"), true);
    cluster.run(&["cluster", "up", text(&up.0), "--nodes", "4"], "").fails(2, "3 nodes");

    let mut bystander = Running::start(Command::new("sleep").arg("600"));
    std::fs::write(up.0.join("n2.pid"), bystander.child.id().to_string()).unwrap();
    assert!(signal("STOP", n0));
    cluster.run(&["cluster", "down", text(&up.0)], "").succeeds();
    assert_eq!(processes_naming(&up.0), 0);
    assert!(bystander.child.try_wait().unwrap().is_none());
    assert!(cluster.status()["nodes"].as_array().unwrap().iter().all(|node| node["up"] == false));
}

#[test]
fn up_and_down_know_a_node_that_was_started_with_its_options_first() {
    let (cluster, data) = (Cluster::stopped(1, 1), TempDir::new().unwrap());
    let up = Up(cluster.directory());
    let (directory, data) = (text(&up.0), text(data.path()));
    let arguments = ["--cluster", directory, "serve", "--data", data, directory, "n0"];
    let by_hand = Running::start(&mut waypoint(&arguments));
    wait_until("it serves", || cluster.status()["nodes"][0]["up"] == true);

    cluster.run(&["cluster", "up", directory], "").succeeds();
    assert_eq!(up.pid("n0"), by_hand.child.id());
    cluster.run(&["cluster", "down", directory], "").succeeds();
    by_hand.finish().succeeds();
}

#[test]
fn init_does_not_overwrite_a_cluster() {
    let cluster = Cluster::stopped(1, 1);
    let directory = cluster.directory();
    let mut init = waypoint(&["cluster", "init", text(&directory), "--nodes=1", "--places=1"]);
    run(&mut init, "").fails(2, "already");
}

#[test]
fn a_throwaway_cluster_leaves_nothing_however_run_ends() {
    let (programs, temporary) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let source = "import waypoint\ndef main(seconds):\n print('up')\n waypoint.sleep(seconds)";
    std::fs::write(programs.path().join("job.py"), source).unwrap();
    let start = |seconds| {
        let mut command = waypoint(&["run", "job.py", seconds]);
        Running::start(command.current_dir(&programs).env("TMPDIR", temporary.path()))
    };
    let files = || std::fs::read_dir(&temporary).unwrap().count();
    let is_clean = || processes_naming(temporary.path()) == 0 && files() == 0;

    start("0").finish().succeeds();
    assert!(is_clean());
    for name in ["INT", "TERM", "KILL"] {
        let running = start("600");
        wait_until("it prints", || running.stdout() == "up\n");
        assert!(!is_clean());
        running.signal(name);
        running.finish();
        assert!(name == "KILL" || is_clean());
        wait_until("all is gone", is_clean);
    }
}

/// With the allocator's default of 10 s, a node that moves large values holds a gigabyte that it has freed.
#[test]
#[cfg(target_os = "linux")]
fn the_allocator_returns_free_pages_after_two_seconds_even_if_the_process_is_idle() {
    let mut command = waypoint(&["--version"]);
    let report = run(command.env("_RJEM_MALLOC_CONF", "stats_print:true"), "").succeeds().stderr;
    for setting in ["opt.dirty_decay_ms: 2000 ", "opt.background_thread: true "] {
        assert!(report.contains(setting), "the allocator does not report `{setting}`");
    }
}
