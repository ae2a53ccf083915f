//! Names the build by its commit, for a version number alone would not tell two builds apart.

use std::process::Command;

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}

fn main() {
    let version = env!("CARGO_PKG_VERSION");
    match git(&["rev-parse", "--short=8", "HEAD"]) {
        Some(commit) => println!("cargo::rustc-env=WAYPOINT_RELEASE={version}+{commit}"),
        None => println!("cargo::rustc-env=WAYPOINT_RELEASE={version}"),
    }
    println!("cargo::rerun-if-changed=build.rs");
    // Git appends to this file whenever HEAD moves.
    let moves = git(&["rev-parse", "--git-path", "logs/HEAD"]);
    if let Some(path) = moves.filter(|path| std::path::Path::new(path).exists()) {
        println!("cargo::rerun-if-changed={path}");
    }
}
