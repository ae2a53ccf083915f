//! Runs the binary, alone or against a throwaway cluster.

use std::fs::File;
use std::io::{Read, Seek, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tempfile::TempDir;
use waypoint_local::{Shape, Throwaway};

pub const BINARY: &str = env!("CARGO_BIN_EXE_waypoint");

/// Only turns a hang into a failure.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// Every program of a [`Cluster`] can import this as `gates`.
const GATES: &str = "
from waypoint import rebind, sleep
stock = rebind('inventory')
def wait_at(gate):
    stock.add('at ' + gate, 1)
    while not stock.get(gate):
        sleep(0.1)
";

#[derive(Debug)]
pub struct Run {
    pub status: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Run {
    #[track_caller]
    pub fn succeeds(self) -> Run {
        assert_eq!(self.status, Some(0), "{self:?}");
        self
    }

    #[track_caller]
    pub fn fails(self, status: i32, saying: &str) -> Run {
        assert!(self.status == Some(status) && self.stderr.contains(saying), "{self:?}");
        self
    }

    #[track_caller]
    pub fn lines(&self) -> Vec<Value> {
        self.stdout.lines().map(|line| serde_json::from_str(line).expect(line)).collect()
    }
}

/// A process that is killed if its test fails first.
pub struct Running {
    pub child: Child,
    stdout: File,
    stderr: File,
}

impl Running {
    pub fn start(command: &mut Command) -> Running {
        let (stdout, stderr) = (appending(), appending());
        command.stdout(stdout.try_clone().unwrap()).stderr(stderr.try_clone().unwrap());
        Running { child: command.spawn().unwrap(), stdout, stderr }
    }

    /// What it says is then not kept.
    pub fn start_with_stderr(command: &mut Command, stderr: impl Into<Stdio>) -> Running {
        let child = command.stderr(stderr).spawn().unwrap();
        Running { child, stdout: appending(), stderr: appending() }
    }

    pub fn stdout(&self) -> String {
        contents(&self.stdout)
    }

    pub fn stderr(&self) -> String {
        contents(&self.stderr)
    }

    pub fn signal(&self, name: &str) {
        signal(name, self.child.id());
    }

    #[track_caller]
    pub fn finish(mut self) -> Run {
        let status: Option<ExitStatus> = poll(|| self.child.try_wait().unwrap());
        let (stdout, stderr) = (contents(&self.stdout), contents(&self.stderr));
        let Some(status) = status else { panic!("the command hangs:\n{stdout}\n{stderr}") };
        Run { status: status.code(), stdout, stderr }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

fn appending() -> File {
    tempfile::Builder::new().append(true).tempfile().unwrap().into_file()
}

fn contents(mut file: &File) -> String {
    let mut bytes = Vec::new();
    file.rewind().and_then(|()| file.read_to_end(&mut bytes)).unwrap();
    String::from_utf8_lossy(&bytes).into_owned()
}

pub fn signal(name: &str, pid: u32) -> bool {
    let script = format!("kill -{name} {pid} 2>/dev/null");
    Command::new("/bin/sh").args(["-c", &script]).status().unwrap().success()
}

pub fn waypoint(arguments: &[&str]) -> Command {
    let mut command = Command::new(BINARY);
    command.args(arguments).env_remove("WAYPOINT_CLUSTER").env_remove("WAYPOINT_TOKEN");
    command
}

#[track_caller]
pub fn run(command: &mut Command, input: &str) -> Run {
    let mut stdin = tempfile::tempfile().unwrap();
    stdin.write_all(input.as_bytes()).and_then(|()| stdin.rewind()).unwrap();
    Running::start(command.stdin(stdin)).finish()
}

pub fn poll<T>(mut attempt: impl FnMut() -> Option<T>) -> Option<T> {
    let start = Instant::now();
    while start.elapsed() < TIMEOUT {
        if let Some(value) = attempt() {
            return Some(value);
        }
        std::thread::sleep(Duration::from_millis(20));
    }
    None
}

#[track_caller]
pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    assert!(poll(|| holds().then_some(())).is_some(), "gave up waiting until {what}");
}

pub fn text(path: &Path) -> &str {
    path.to_str().unwrap()
}

/// Input for `launch`: agents `a0` and up, which start at `place` and are given their numbers.
pub fn launches(count: usize, place: &str) -> String {
    let line = |n| json!({"id": format!("a{n}"), "place": place, "args": [n]}).to_string() + "\n";
    (0..count).map(line).collect()
}

pub struct Cluster {
    pub nodes: Throwaway,
    programs: TempDir,
}

impl Cluster {
    pub fn start(nodes: usize, places: usize) -> Cluster {
        let mut cluster = Cluster::stopped(nodes, places);
        cluster.start_nodes(0..nodes);
        cluster.wait_until_serving();
        cluster
    }

    pub fn stopped(nodes: usize, places: usize) -> Cluster {
        let shape = Shape { nodes, places, capacity: None };
        Cluster::of(Throwaway::init(Path::new(BINARY), shape).unwrap())
    }

    pub fn restored(nodes: usize, backup: &Path) -> Cluster {
        Cluster::of(Throwaway::restore(Path::new(BINARY), nodes, backup).unwrap())
    }

    pub fn of(nodes: Throwaway) -> Cluster {
        let cluster = Cluster { nodes, programs: TempDir::new().unwrap() };
        cluster.write("gates.py", GATES);
        cluster
    }

    pub fn directory(&self) -> PathBuf {
        self.nodes.directory().to_owned()
    }

    pub fn start_nodes(&mut self, nodes: impl IntoIterator<Item = usize>) {
        nodes.into_iter().for_each(|node| self.nodes.start_node(node).unwrap());
    }

    pub fn kill_nodes(&mut self, nodes: impl IntoIterator<Item = usize>) {
        nodes.into_iter().for_each(|node| self.nodes.kill(node).unwrap());
    }

    /// Empties the disks of stopped nodes.
    pub fn empty_disks(&self, nodes: impl IntoIterator<Item = usize>) {
        for node in nodes {
            std::fs::remove_dir_all(self.directory().join(format!("n{node}"))).unwrap();
        }
    }

    /// The watermarks of these stopped nodes then say only that they have run, as after a power cut.
    pub fn blank_watermarks(&self, nodes: impl IntoIterator<Item = usize>) {
        for node in nodes {
            std::fs::write(self.directory().join(format!("n{node}.started")), "").unwrap();
        }
    }

    pub fn cut_power(&mut self) {
        self.nodes.kill_all().unwrap();
        self.start_nodes(0..self.nodes.node_count());
    }

    /// Lets whatever has halted go on from the copy that is left, until this place and the map are led.
    pub fn accept_losses_at(&self, place: &str) {
        // Until then there is nothing to accept, and the old leader may not know that it is alone.
        wait_until("it has halted", || {
            let status = self.status();
            let mut places = status["places"].as_array().unwrap().iter();
            places.any(|it| it["name"] == place && it["halted"] == true)
        });
        wait_until("it goes on", || {
            self.run(&["place", "accept-loss", "--force"], "");
            let status = self.status();
            let mut places = status["places"].as_array().unwrap().iter();
            status["map_leader"].is_string()
                && places.any(|it| it["name"] == place && it["leader"].is_string())
        });
    }

    /// Waits until a place that has lost two disks takes a write. It goes on by itself if the watermarks show
    /// that its last copy lacks nothing, which depends on whether it was idle. Otherwise it must say that it
    /// has halted, and only then is the loss accepted.
    pub fn go_on_from_the_last_copy(&self, place: &str) {
        self.write("probe", &json!({"place": place, "key": "probe", "value": true}).to_string());
        let row = File::open(self.programs.path().join("probe")).unwrap();
        let mut load = Running::start(self.command(&["table", "load", "inventory"]).stdin(row));
        wait_until("it takes a write", || {
            let status = self.status();
            let mut places = status["places"].as_array().unwrap().iter();
            if places.any(|it| it["name"] == place && it["halted"] == true) {
                self.run(&["place", "accept-loss", "--force"], "");
            }
            load.child.try_wait().unwrap().is_some()
        });
        load.finish().succeeds();
    }

    /// A node that has come back counts at its peers until they have readmitted it, so every node is asked.
    pub fn wait_until_recovered(&self) {
        wait_until("every node has recovered", || {
            self.status()["nodes"].as_array().unwrap().iter().all(|node| node["recovering"] == 0)
        });
    }

    pub fn wait_until_serving(&self) {
        self.run(&["status", "--wait"], "").succeeds();
    }

    pub fn write(&self, name: &str, source: &str) {
        std::fs::write(self.programs.path().join(name), source).unwrap();
    }

    pub fn command(&self, arguments: &[&str]) -> Command {
        let mut command = waypoint(arguments);
        command.env("WAYPOINT_CLUSTER", self.directory()).current_dir(&self.programs);
        command
    }

    #[track_caller]
    pub fn run(&self, arguments: &[&str], input: &str) -> Run {
        run(&mut self.command(arguments), input)
    }

    #[track_caller]
    pub fn launch(&self, source: &str, batch: &str, input: &str) {
        self.write("job.py", source);
        let run = self.run(&["launch", "job.py", "--batch", batch], input).succeeds();
        assert_eq!(run.lines().len(), input.lines().count());
    }

    /// Waits for them all, and sorts them by id.
    #[track_caller]
    pub fn outcomes(&self, batch: &str) -> Vec<Value> {
        let mut outcomes = self.run(&["results", batch, "--wait"], "").succeeds().lines();
        outcomes.sort_by_key(|outcome| outcome["id"].to_string());
        outcomes
    }

    /// What each `main` returned, where none may fail.
    #[track_caller]
    pub fn results(&self, batch: &str) -> Vec<Value> {
        let outcomes = self.outcomes(batch);
        outcomes.iter().for_each(|outcome| assert_eq!(outcome["status"], "done", "{outcome}"));
        outcomes.iter().map(|outcome| outcome["result"].clone()).collect()
    }

    /// The command must fail if no node is up, and only then.
    pub fn status(&self) -> Value {
        let run = self.run(&["status", "--json"], "");
        let status: Value = serde_json::from_str(&run.stdout).expect(&run.stderr);
        let is_any_up = status["nodes"].as_array().unwrap().iter().any(|node| node["up"] == true);
        assert_eq!(run.status, Some(i32::from(!is_any_up)), "{run:?}");
        status
    }

    /// A row of `inventory`, or null.
    pub fn stock(&self, place: &str, key: &str) -> Value {
        let rows = self.run(&["table", "dump", "inventory", "--place", place], "").succeeds();
        let row = rows.lines().into_iter().find(|row| row["key"] == key);
        row.map_or(Value::Null, |row| row["value"].clone())
    }

    #[track_caller]
    pub fn wait_for_agents_at(&self, place: &str, gate: &str, count: usize) {
        let key = format!("at {gate}");
        wait_until(&format!("{count} are {key}"), || self.stock(place, &key) == count);
    }

    pub fn open_gate(&self, place: &str, gate: &str) {
        let row = json!({"place": place, "key": gate, "value": true});
        self.run(&["table", "load", "inventory"], &row.to_string()).succeeds();
    }

    pub fn set_capacity(&self, place: &str, capacity: usize) {
        self.run(&["place", "set", place, "--capacity", &capacity.to_string()], "").succeeds();
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            return self.nodes.check().unwrap();
        }
        for node in 0..self.nodes.node_count() {
            let log = std::fs::read_to_string(self.directory().join(format!("n{node}.log")));
            eprintln!("n{node}.log:\n{}", log.unwrap_or_default());
        }
    }
}
