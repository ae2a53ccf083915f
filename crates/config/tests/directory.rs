//! Cluster directories, made and opened as the command line does it.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tempfile::TempDir;
use waypoint_config::{Cluster, Error, InitOptions};
use waypoint_map::NodeId;

fn on_hosts(nodes: u32, hosts: &[&str]) -> InitOptions {
    let hosts = hosts.iter().map(|host| host.to_string()).collect();
    InitOptions { hosts, ..InitOptions::new(nodes, nodes) }
}

#[test]
fn a_large_cluster_can_be_moved_and_opened() {
    let dir = TempDir::new().unwrap();
    let (first, second) = (dir.path().join("new/first"), dir.path().join("second"));
    let made = Cluster::init(&first, &InitOptions::new(600, 600)).unwrap();
    fs::rename(&first, &second).unwrap();
    let opened = Cluster::open(&second).unwrap();
    assert_eq!((opened.id(), opened.map()), (made.id(), made.map()));
    assert_eq!(opened.map().initial_capacity, 100_000);
    let last = opened.find_node("n599").unwrap();
    assert_eq!(opened.node(last).unwrap().http_address, "127.0.0.1:8599");
    opened.peer_tls(last).unwrap();
    opened.http_server_tls(last).unwrap();
    assert!(opened.find_node("n600").unwrap_err().to_string().contains("n0 to n599"));
}

#[test]
fn only_loopback_hosts_keep_to_loopback_and_go_without_tls() {
    let dir = TempDir::new().unwrap();
    let hosts = ["Depot-A.", "10.0.0.2", "localhost", "[::1]", "fd00::5"];
    let cluster = Cluster::init(dir.path(), &on_hosts(6, &hosts)).unwrap();
    let expected = [
        ("depot-a:7400", "0.0.0.0:7400", true),
        ("10.0.0.2:7402", "0.0.0.0:7402", true),
        ("localhost:7404", "127.0.0.1:7404", false),
        ("[::1]:7406", "[::1]:7406", false),
        ("[fd00::5]:7408", "[::]:7408", true),
        ("depot-a:7410", "0.0.0.0:7410", true),
    ];
    for (node, (dialled, bound, uses_tls)) in cluster.map().node_ids().zip(expected) {
        assert_eq!(cluster.node(node).unwrap().peer_address, dialled);
        assert_eq!(cluster.peer_listen_address(node).unwrap().to_string(), bound);
        assert_eq!(cluster.http_uses_tls(node), uses_tls);
    }
}

#[test]
fn secrets_are_private() {
    let dir = TempDir::new().unwrap();
    let token = Cluster::init(dir.path(), &InitOptions::new(2, 2)).unwrap().token().unwrap();
    for name in ["ca.key", "n0.pem", "n1.pem", "operator.token"] {
        let metadata = fs::metadata(dir.path().join("credentials").join(name)).unwrap();
        assert_eq!(metadata.permissions().mode() & 0o777, 0o600, "{name}");
    }
    assert!(!token.was_drawn_for("another cluster"));
    assert!(!format!("{token:?}").contains(token.expose()));
}

#[test]
fn bad_options_are_refused_before_anything_is_written() {
    let dir = TempDir::new().unwrap();
    let path = dir.path().join("cluster");
    let ports = |base_port| InitOptions { base_port, ..InitOptions::new(2, 2) };
    let hosts = ["", "a b", "host:80", "0.0.0.0", "n1.node.waypoint.invalid"];
    let sizes = [InitOptions::new(0, 1), InitOptions::new(1, 0), InitOptions::new(u32::MAX, 1)];
    let all =
        sizes.into_iter().chain([0, 65_533].map(ports)).chain(hosts.map(|h| on_hosts(1, &[h])));
    for options in all {
        assert!(matches!(Cluster::init(&path, &options), Err(Error::BadOptions(_))), "{options:?}");
        assert!(!path.exists());
    }
    assert_eq!(Cluster::init(&path, &ports(65_532)).unwrap().map().nodes.len(), 2);
}

#[test]
fn a_directory_in_use_is_left_alone() {
    let (dir, options) = (TempDir::new().unwrap(), InitOptions::new(1, 1));
    let inner = dir.path().join("cluster");
    let id = Cluster::init(&inner, &options).unwrap().id();
    assert!(matches!(Cluster::init(&inner, &options), Err(Error::AlreadyInitialised(_))));
    assert!(matches!(Cluster::init(dir.path(), &options), Err(Error::NotEmpty(_))));
    assert!(matches!(Cluster::open(dir.path()), Err(Error::NotACluster(_))));
    assert_eq!(Cluster::open(&inner).unwrap().id(), id);
}

#[test]
fn damage_is_named() {
    let dir = TempDir::new().unwrap();
    let cluster = Cluster::init(dir.path(), &InitOptions::new(2, 2)).unwrap();
    let path = |name| dir.path().join(name);
    fs::copy(path("credentials/n1.pem"), path("credentials/n0.pem")).unwrap();
    assert!(matches!(cluster.peer_tls(NodeId(0)), Err(Error::Damaged { .. })));
    fs::write(path("credentials/operator.token"), "\n").unwrap();
    assert!(matches!(cluster.token(), Err(Error::Damaged { .. })));
    fs::write(path("cluster.json"), "{").unwrap();
    assert!(matches!(Cluster::open(dir.path()), Err(Error::Damaged { .. })));
}

#[test]
fn the_file_of_another_release_is_not_called_damaged() {
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join("cluster.json"), r#"{"format": 1, "map": {}}"#).unwrap();
    assert!(matches!(Cluster::open(dir.path()), Err(Error::OtherFormat { found: 1, .. })));
}

#[test]
fn a_map_is_recorded_although_an_earlier_writer_died_half_way() {
    let dir = TempDir::new().unwrap();
    let mut cluster = Cluster::init(dir.path(), &InitOptions::new(2, 2)).unwrap();
    // In a container, a node that starts again has the pid that it had before.
    for ending in ["new".to_owned(), std::process::id().to_string()] {
        fs::write(dir.path().join(format!("cluster.json.{ending}")), "{").unwrap();
    }

    let mut map = cluster.map().clone();
    map.version += 1;
    cluster.record_map(map.clone()).unwrap();
    assert_eq!(Cluster::open(dir.path()).unwrap().map(), &map);
}

#[test]
fn any_edit_but_that_of_an_address_is_noticed() {
    let dir = TempDir::new().unwrap();
    Cluster::init(dir.path(), &InitOptions::new(3, 4)).unwrap();
    let path = dir.path().join("cluster.json");
    let sound = fs::read_to_string(&path).unwrap();
    let open_with = |old: &str, new: &str| {
        assert!(sound.contains(old));
        fs::write(&path, sound.replace(old, new)).unwrap();
        Cluster::open(dir.path())
    };
    for (old, new) in [(r#""version": 1"#, r#""version": 9"#), ("depot-3", "depot-2")] {
        assert!(open_with(old, new).unwrap_err().to_string().contains("checksum"));
    }
    open_with("127.0.0.1", "127.0.0.2").unwrap();
}

#[test]
fn an_unlimited_authority_gets_a_limited_successor() {
    let dir = TempDir::new().unwrap();
    let cluster = Cluster::init(dir.path(), &InitOptions::new(1, 1)).unwrap();
    let path = dir.path().join("credentials/ca.pem");
    let limits_next = |cluster: &Cluster| {
        cluster.begin_rotation().unwrap();
        let next = CertificateDer::pem_file_iter(&path).unwrap().last().unwrap().unwrap();
        webpki::anchor_from_trusted_cert(&next).unwrap().name_constraints.is_some()
    };
    assert!(limits_next(&cluster));

    let key = fs::read_to_string(dir.path().join("credentials/ca.key")).unwrap();
    let key = rcgen::KeyPair::from_pem(&key).unwrap();
    fs::write(&path, rcgen::CertificateParams::default().self_signed(&key).unwrap().pem()).unwrap();
    assert!(limits_next(&cluster));
}
