//! The README and the tutorial are run as a reader would run them, and must print what they show.
//!
//! A `python` block whose first line is `# NAME.py` is saved under that name. In a `console` block, a
//! line that begins with `$ ` goes to a shell, and the lines below it are its standard output and
//! error. There, `…` stands for any part of a line. A command must succeed, unless it ends with
//! `# exits N`. Building and the night have tests of their own, and are left out.

use std::io::{PipeWriter, pipe};
use std::os::unix::fs::symlink;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use waypoint_local::Ports;

use crate::harness::{BINARY, poll, run};

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const NODES_MAX: usize = 8;

/// These only look, so they are repeated until the cluster has got as far as the page has.
const LOOKS: [&str; 4] =
    ["waypoint stuck", "waypoint inspect", "waypoint status", "waypoint batches"];

/// `cluster up` starts nodes that outlive it. This stops them when its pipe closes, even if the
/// test is killed.
const JANITOR: &str = r#"trap '' HUP INT TERM; read -r line
for cluster in "$1"/*/cluster.json; do "$0" cluster down "${cluster%/*}"; done >/dev/null 2>&1
rm -rf -- "$1""#;

#[test]
fn the_readme_does_what_it_shows() {
    follow("README.md");
}

#[test]
fn the_tutorial_does_what_it_shows() {
    follow("docs/tutorial.md");
}

#[test]
fn the_guide_to_backups_does_what_it_shows() {
    follow("docs/guides/backups.md");
}

#[test]
fn the_guide_to_upgrades_does_what_it_shows() {
    follow("docs/guides/upgrading.md");
}

#[test]
fn the_guide_to_repairs_does_what_it_shows() {
    follow("docs/guides/repairs.md");
}

#[test]
fn the_guide_to_depots_does_what_it_shows() {
    follow("docs/guides/depots.md");
}

#[test]
fn the_guide_to_the_nightly_run_does_what_it_shows() {
    follow("docs/guides/nightly.md");
}

#[test]
fn only_an_ellipsis_forgives_a_difference() {
    assert!(is_like("for 7s, 12 tries", "for …, … tries") && is_like("a", "a…"));
    assert!(!is_like("for 7s, 12 tries!", "for …, … tries") && !is_like("1001", "100"));
    assert!(!is_shown("a\nb\n", &["…"]) && !is_shown("a\n", &["a", "…"]));
}

fn follow(page: &str) {
    let text = std::fs::read_to_string(Path::new(REPOSITORY).join(page)).unwrap();
    let mut reader = Reader::new();
    for block in text.split("\n```").skip(1).step_by(2) {
        match block.split_once('\n') {
            Some(("python", source)) => reader.save(source),
            Some(("console", session)) => reader.replay(session),
            _ => {}
        }
    }
    assert!(reader.commands_checked > 0, "{page} has no commands");
}

/// Somebody with an empty directory and a shell.
struct Reader {
    directory: PathBuf,
    /// Each command has a shell of its own, which is given these first.
    exports: String,
    commands_checked: usize,
    ports: Ports,
    janitor: Child,
    janitors_pipe: Option<PipeWriter>,
}

impl Reader {
    fn new() -> Reader {
        let directory = tempfile::Builder::new().prefix("waypoint-").tempdir().unwrap().keep();
        let (cue, janitors_pipe) = pipe().unwrap();
        let mut janitor = Command::new("/bin/sh");
        janitor.args(["-c", JANITOR, BINARY]).arg(&directory).stdin(cue).process_group(0);
        let janitor = janitor.spawn().unwrap();
        std::fs::create_dir_all(directory.join("target/release")).unwrap();
        symlink(BINARY, directory.join("target/release/waypoint")).unwrap();
        Reader {
            directory,
            exports: format!(
                "export PATH=\"$PWD/target/release:$PATH\" PYTHONPATH='{REPOSITORY}/python'\n"
            ),
            commands_checked: 0,
            ports: Ports::claim(NODES_MAX).unwrap(),
            janitor,
            janitors_pipe: Some(janitors_pipe),
        }
    }

    fn save(&self, source: &str) {
        let comment = source.lines().next().and_then(|line| line.strip_prefix("# "));
        if let Some(name) = comment.filter(|name| name.ends_with(".py")) {
            std::fs::write(self.directory.join(name), format!("{source}\n")).unwrap();
        }
    }

    fn replay(&mut self, session: &str) {
        for exchange in format!("\n{session}").split("\n$ ").skip(1) {
            let lines: Vec<&str> = exchange.lines().collect();
            let (command, shown) = (lines[0], &lines[1..]);
            if command.starts_with("export ") {
                self.exports += &format!("{command}\n");
            } else if self.can_run(command) {
                self.check(command, shown);
                self.commands_checked += 1;
            }
        }
    }

    /// Where there is no pytest, `python/tests/test_docs.py` is left to run the tutorial's test.
    fn can_run(&self, command: &str) -> bool {
        if command.contains("pytest") {
            return self.type_in("python3 -c 'import pytest'").0 == Some(0);
        }
        !command.starts_with("cargo ") && !command.split(' ').any(|word| word == "night")
    }

    fn check(&self, command: &str, shown: &[&str]) {
        let promised = command.split_once("# exits ").map_or(0, |(_, it)| it.parse().unwrap());
        let is_look = LOOKS.iter().any(|look| command.starts_with(look));
        let mut printed = String::new();
        let verdict = poll(|| {
            let status;
            (status, printed) = self.type_in(command);
            if is_look && printed.contains("the answer is incomplete") && promised == 0 {
                return None;
            }
            assert_eq!(status, Some(promised), "$ {command}\n{printed}");
            let agrees = is_shown(&printed, shown);
            (agrees || !is_look).then_some(agrees)
        });
        let shown = shown.join("\n");
        assert!(verdict == Some(true), "$ {command}\n{printed}\nbut the page shows:\n{shown}");
    }

    fn type_in(&self, command: &str) -> (Option<i32>, String) {
        // The one difference from the page: its ports may be taken. Only a new cluster has a size.
        let on_free_ports = format!(" --base-port {} --nodes ", self.ports.first);
        let command =
            match command.contains(" cluster up ") || command.contains(" cluster restore ") {
                true => command.replace(" --nodes ", &on_free_ports),
                false => command.to_owned(),
            };
        let mut shell = Command::new("/bin/sh");
        shell.arg("-c").arg(format!("exec 2>&1\n{}{command}", self.exports));
        shell.current_dir(&self.directory).env("WAYPOINT_BINARY", BINARY);
        shell.env_remove("WAYPOINT_CLUSTER").env_remove("WAYPOINT_TOKEN");
        // This checkout's package, whichever may be installed.
        shell.env("PYTHONPATH", Path::new(REPOSITORY).join("python"));
        shell.env("PYTEST_DISABLE_PLUGIN_AUTOLOAD", "1").env("PYTHONDONTWRITEBYTECODE", "1");
        shell.env("PYTEST_PLUGINS", "waypoint.testing.plugin");
        let ended = run(&mut shell, "");
        (ended.status, ended.stdout)
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.janitors_pipe = None;
        let _ = self.janitor.wait();
    }
}

fn is_shown(printed: &str, shown: &[&str]) -> bool {
    // A slow machine says these where a quick one has no time to.
    let is_about_a_wait =
        |line: &str| line.starts_with("waiting for ") || line.contains(", still on the way to ");
    let lines: Vec<&str> = printed.lines().filter(|line| !is_about_a_wait(line)).collect();
    lines.len() == shown.len() && lines.iter().zip(shown).all(|(line, shown)| is_like(line, shown))
}

fn is_like(line: &str, pattern: &str) -> bool {
    let Some((start, later)) = pattern.split_once('…') else { return line == pattern };
    let Some(rest) = line.strip_prefix(start) else { return false };
    (0..=rest.len()).filter_map(|at| rest.get(at..)).any(|rest| is_like(rest, later))
}
