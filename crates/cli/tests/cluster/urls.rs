//! A URL is never taken for a folder on this machine.

use crate::harness::{Cluster, run};

#[test]
fn an_unknown_scheme_is_refused_wherever_a_path_is_written_or_restored_from() {
    let (cluster, directory) = (Cluster::start(1, 2), tempfile::tempdir().unwrap());
    let attempt = |line: &str| {
        run(cluster.command(&Vec::from_iter(line.split(' '))).current_dir(&directory), "")
    };
    for line in [
        "backup ftp://host/monday",
        "backup --verify GS://bucket",
        "cluster restore new --from file:///backups/monday",
        "cluster init ssh://host/cluster",
        "place retire depot-1 --drop-tables --save gs://bucket",
        "token create ann --out https://vault/ann",
        "serve new n0 --data nfs://host/n0",
    ] {
        attempt(line).fails(2, "://` is unknown");
    }
    for line in ["backup s3:/bucket/monday", "backup s3:bucket/monday"] {
        attempt(line).fails(2, "two slashes");
    }
    for line in
        ["backup b2:bucket/monday", "backup me@host:monday", "token create ann --out host:ann"]
    {
        attempt(line).fails(2, "another machine");
    }
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    for line in ["backup ./ftp://host", "backup monday-01:00"] {
        attempt(line).succeeds();
    }
}
