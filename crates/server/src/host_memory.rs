//! Finds the limits on this process's memory, and which of them it shares with the other nodes on its host.
//!
//! The host's memory is shared, and a `ulimit` is not. A control group may be either, and the other nodes may not have
//! started yet. So a group above this process's is taken to be shared, as a slice or a pod is. Its own group is shared if it
//! has another process of this program: a node, or the command that starts them all. The first node of a group finds
//! the others when it measures again.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::process::{Resource, getrlimit};

/// For a system that does not say how much it has.
const ASSUMED_HOST_BYTES: u64 = 8 << 30;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct HostMemory {
    /// The lowest limit.
    pub whole_bytes: u64,
    /// What this node can have while every other takes as much.
    pub own_bytes: u64,
}

/// Which processes of this program show that a control group is shared.
#[derive(Clone, Copy, PartialEq)]
pub enum Sharers {
    AnyCommand,
    Nodes,
}

struct Limit {
    bytes: u64,
    is_shared: bool,
}

impl HostMemory {
    /// For one of this many nodes on the host.
    pub fn measure(nodes: usize, sharers: Sharers) -> HostMemory {
        let of_process = [Resource::As, Resource::Data].map(|it| getrlimit(it).current);
        let of_process = of_process.into_iter().flatten().min();
        HostMemory::read(Path::new("/"), (std::process::id(), sharers), of_process, nodes)
    }

    fn read(
        root: &Path,
        me: (u32, Sharers),
        ulimit_bytes: Option<u64>,
        nodes: usize,
    ) -> HostMemory {
        let bytes = physical_bytes(root).unwrap_or(ASSUMED_HOST_BYTES);
        let mut limits = vec![Limit { bytes, is_shared: true }];
        limits.extend(ulimit_bytes.map(|bytes| Limit { bytes, is_shared: false }));
        for line in text_of(root.join("proc/self/cgroup")).lines() {
            limits.extend(control_group_limits(root, me, line).unwrap_or_default());
        }
        let share = |it: &Limit| it.bytes / if it.is_shared { nodes.max(1) as u64 } else { 1 };
        HostMemory {
            whole_bytes: limits.iter().map(|it| it.bytes).fold(bytes, u64::min),
            own_bytes: limits.iter().map(share).fold(bytes, u64::min),
        }
    }
}

fn text_of(path: PathBuf) -> String {
    fs::read_to_string(path).unwrap_or_default()
}

fn physical_bytes(root: &Path) -> Option<u64> {
    let text = text_of(root.join("proc/meminfo"));
    let line = text.lines().find_map(|line| line.strip_prefix("MemTotal:"))?;
    Some(line.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}

/// The limits of the group that a line of `/proc/self/cgroup` names, and of those above it, in version 1 or 2.
fn control_group_limits(root: &Path, me: (u32, Sharers), line: &str) -> Option<Vec<Limit>> {
    let (controllers, group) = line.split_once(':')?.1.split_once(':')?;
    let (mount, files): (_, &[_]) = match controllers {
        "" => ("sys/fs/cgroup", &["memory.max", "memory.high"]),
        "memory" => ("sys/fs/cgroup/memory", &["memory.limit_in_bytes"]),
        _ => return None,
    };
    // A container may have its own group mounted as the root, so that the longer paths do not exist.
    let groups = Path::new(group.trim_start_matches('/')).ancestors();
    let groups = groups.map(|it| root.join(mount).join(it)).filter(|it| it.is_dir());
    let limits = groups.enumerate().filter_map(|(height, group)| {
        let all = files.iter().filter_map(|file| text_of(group.join(file)).trim().parse().ok());
        Some(Limit { bytes: all.min()?, is_shared: height > 0 || has_namesake(root, me, &group) })
    });
    Some(limits.collect())
}

fn has_namesake(root: &Path, (pid, sharers): (u32, Sharers), group: &Path) -> bool {
    let name_of = |pid: &str| text_of(root.join("proc").join(pid).join("comm"));
    let (name, pid) = (name_of("self"), pid.to_string());
    let counts = |pid: &str| {
        sharers == Sharers::AnyCommand
            || text_of(root.join("proc").join(pid).join("cmdline"))
                .split('\0')
                .any(|it| it == "serve")
    };
    let processes = text_of(group.join("cgroup.procs"));
    processes.lines().any(|it| it != pid && name_of(it) == name && counts(it))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The whole and the share of process 1, one of three nodes on a host of 9,216 bytes. Process 2 is another.
    fn of_first_node(ulimit_bytes: Option<u64>, line: &str, files: &[(&str, &str)]) -> [u64; 2] {
        let root = tempfile::tempdir().unwrap();
        let of_proc = [
            ("meminfo", "MemTotal: 9 kB\n"),
            ("self/cgroup", line),
            ("self/comm", "waypoint\n"),
            ("1/comm", "waypoint\n"),
            ("2/comm", "waypoint\n"),
            ("3/comm", "tee\n"),
        ];
        for (directory, files) in [("proc", &of_proc[..]), ("sys/fs/cgroup", files)] {
            for (name, text) in files {
                let path = root.path().join(directory).join(name);
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                fs::write(path, text).unwrap();
            }
        }
        let found = HostMemory::read(root.path(), (1, Sharers::AnyCommand), ulimit_bytes, 3);
        [found.whole_bytes, found.own_bytes]
    }

    #[test]
    fn nodes_divide_their_host_but_not_a_ulimit() {
        assert_eq!(of_first_node(None, "0::/a", &[("a/memory.max", "max\n")]), [9216, 3072]);
        assert_eq!(of_first_node(Some(900), "", &[]), [900, 900]);
        assert_eq!(of_first_node(Some(6000), "", &[]), [6000, 3072]);
    }

    #[test]
    fn nodes_divide_a_control_group_only_if_they_share_it() {
        let beside = |processes| {
            let files = [("a/memory.max", "900\n"), ("a/cgroup.procs", processes)];
            of_first_node(None, "0::/a", &files)
        };
        assert_eq!(["1\n", "1\n3\n", "1\n2\n"].map(beside), [[900, 900], [900, 900], [900, 300]]);
    }

    #[test]
    fn the_first_node_of_a_slice_leaves_room_for_the_others() {
        let files = [("a/memory.max", "1500"), ("a/b/memory.high", "900")];
        assert_eq!(of_first_node(None, "0::/a/b", &files), [900, 500]);
    }

    #[test]
    fn a_container_has_its_limit_to_itself_in_version_1() {
        let files = [("memory/memory.limit_in_bytes", "900"), ("memory/cgroup.procs", "1")];
        assert_eq!(of_first_node(None, "4:memory:/docker/abc\n0::/", &files), [900, 900]);
    }
}
