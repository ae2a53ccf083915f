//! A loop file system for each node, so that one disk can be filled or hung. This needs root.
//!
//! A frozen file system outlives the process that froze it. So a shell waits for the end of a pipe
//! that only the harness and its helper commands hold, and then thaws, unmounts and removes
//! everything. The kernel closes that pipe however the harness ends, even by SIGKILL.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, PipeWriter};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::fs::{FallocateFlags, fallocate};

/// The image is sparse, and filling it writes nothing, so it takes far less of the real disk.
const DISK_BYTES: u64 = 1 << 30;
const BLOCK_BYTES: u64 = 4096;
const CLEANER: &str = r#"trap '' HUP INT TERM; read -r line
for disk in "$1"/*/; do fsfreeze --unfreeze "$disk"; umount --lazy "$disk"; done
rm -rf -- "$1""#;

pub struct Disks {
    root: PathBuf,
    frozen: BTreeSet<usize>,
    /// Closing it tells the cleaner to begin.
    pipe: Option<PipeWriter>,
    cleaner: Child,
}

impl Disks {
    /// Fails if this machine does not let us mount or freeze a file system.
    pub fn make(nodes: usize) -> Result<Disks> {
        let root = tempfile::Builder::new().prefix("waypoint-disks-").tempdir()?.keep();
        let (reader, pipe) = io::pipe()?;
        let mut cleaner = Command::new("/bin/sh");
        // In a process group of its own, it is spared by a signal to the harness's group.
        cleaner.args(["-c", CLEANER, "cleaner"]).arg(&root).process_group(0);
        let cleaner = cleaner.stdin(reader).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        let mut disks = Disks { root, frozen: BTreeSet::new(), pipe: Some(pipe), cleaner };
        (0..nodes).try_for_each(|node| disks.mount(node))?;
        disks.freeze(0)?;
        disks.mend(0)?;
        Ok(disks)
    }

    pub fn mount(&self, node: usize) -> Result<()> {
        let (disk, image) = (self.disk(node), self.image(node));
        File::create(&image)?.set_len(DISK_BYTES)?;
        fs::create_dir(&disk)?;
        let lazily = "lazy_itable_init=1,lazy_journal_init=1";
        self.run("mkfs.ext4", &["-q", "-m0", "-E", lazily], &[&image])?;
        self.run("mount", &["-o", "loop,noinit_itable"], &[&image, &disk])?;
        Ok(fs::create_dir(self.data(node))?)
    }

    /// Gives the space of a node that will never run again back to the real disk.
    pub fn discard(&mut self, node: usize) -> Result<()> {
        self.thaw(node)?;
        self.run("umount", &["--lazy"], &[&self.disk(node)])?;
        Ok(fs::remove_file(self.image(node))?)
    }

    /// The node's data directory.
    pub fn data(&self, node: usize) -> PathBuf {
        self.disk(node).join("data")
    }

    /// Every write and sync on the disk blocks until it is thawed.
    pub fn freeze(&mut self, node: usize) -> Result<()> {
        if self.frozen.insert(node) {
            self.run("fsfreeze", &["--freeze"], &[&self.disk(node)])?;
        }
        Ok(())
    }

    pub fn thaw(&mut self, node: usize) -> Result<()> {
        if self.frozen.remove(&node) {
            self.run("fsfreeze", &["--unfreeze"], &[&self.disk(node)])?;
        }
        Ok(())
    }

    /// Takes all of the disk's free space but `spare_bytes`.
    pub fn fill(&mut self, node: usize, spare_bytes: u64) -> Result<()> {
        self.mend(node)?;
        let filler = File::create(self.filler(node))?;
        let (mut length, mut step) = (0, DISK_BYTES);
        while step >= BLOCK_BYTES {
            match fallocate(&filler, FallocateFlags::empty(), length, step) {
                Ok(()) => length += step,
                Err(rustix::io::Errno::NOSPC) => step /= 2,
                Err(error) => return Err(error).context("cannot fill a disk"),
            }
        }
        Ok(filler.set_len(length.saturating_sub(spare_bytes))?)
    }

    /// Undoes both [`Disks::freeze`] and [`Disks::fill`].
    pub fn mend(&mut self, node: usize) -> Result<()> {
        self.thaw(node)?;
        if self.filler(node).exists() {
            fs::remove_file(self.filler(node))?;
        }
        Ok(())
    }

    /// The command holds the cleaner's pipe, so the cleaner cannot run before the command has ended.
    fn run(&self, program: &str, flags: &[&str], paths: &[&Path]) -> Result<()> {
        let pipe = self.pipe.as_ref().context("the disks are gone")?.try_clone()?;
        let output = Command::new(program).args(flags).args(paths).stdin(pipe).output();
        let output = output.with_context(|| format!("cannot run {program}"))?;
        let said = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "{program} failed: {}", said.trim());
        Ok(())
    }

    fn disk(&self, node: usize) -> PathBuf {
        self.root.join(format!("n{node}"))
    }

    fn image(&self, node: usize) -> PathBuf {
        self.disk(node).with_extension("img")
    }

    fn filler(&self, node: usize) -> PathBuf {
        self.disk(node).join("filler")
    }
}

impl Drop for Disks {
    fn drop(&mut self) {
        self.pipe = None;
        // This can only fail if the cleaner is gone already.
        let _ = self.cleaner.wait();
    }
}
