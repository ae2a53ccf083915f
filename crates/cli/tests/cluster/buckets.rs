//! Backups in a bucket. The ignored tests need SeaweedFS's `weed`, and CI's stage `buckets` runs them.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use serde_json::json;
use tempfile::TempDir;
use waypoint_local::{Ports, Throwaway};

use crate::backups::dump;
use crate::harness::{BINARY, Cluster, Run, Running, launches, run, text, wait_until, waypoint};
use crate::seaweed::{Fault, Line, SECRET_KEY, Seaweed, with_store};

const MONDAY: &str = "s3://depots/monday";

/// depot-0 needs three parts, and the others one request each.
fn loaded_cluster(nodes: usize) -> Cluster {
    let (cluster, mut random) = (Cluster::start(nodes, 3), fastrand::Rng::with_seed(1));
    let row = |n: usize| {
        let value = String::from_iter((0..100_000).map(|_| random.alphanumeric()));
        let place = format!("depot-{}", n.saturating_sub(197));
        format!("{}\n", json!({"place": place, "key": n.to_string(), "value": value}))
    };
    cluster.run(&["table", "load", "inventory"], &String::from_iter((0..200).map(row))).succeeds();
    let waiter = "from gates import wait_at\ndef main(n):\n    wait_at('gate')\n    return n";
    cluster.launch(waiter, "b", &launches(2, "depot-1"));
    cluster.wait_for_agents_at("depot-1", "gate", 2);
    cluster
}

fn back_up(cluster: &Cluster, url: &str, port: u16) -> Command {
    with_store(cluster.command(&["backup", url]), port)
}

fn verify(url: &str, port: u16) -> Run {
    run(&mut with_store(waypoint(&["backup", "--verify", url]), port), "")
}

fn restore(port: u16) -> Cluster {
    let command = with_store(waypoint(&["cluster", "restore", "--from", MONDAY]), port);
    let mut cluster = Cluster::of(Throwaway::made_by(command, Path::new(BINARY), 1).unwrap());
    cluster.start_nodes([0]);
    cluster
}

fn found(cluster: &Cluster, port: u16) -> Command {
    with_store(cluster.command(&["status", "--wait"]), port)
}

fn ride_out(line: &Line, after_bytes: usize, mut command: Command) {
    line.set(Some(Fault::OutageAfter(after_bytes)));
    let running = Running::start(&mut command);
    wait_until("it waits", || running.stderr().contains("waiting for the store"));
    line.set(None);
    running.finish().succeeds();
}

#[test]
#[ignore = "it needs SeaweedFS"]
fn a_cluster_is_restored_from_a_bucket_with_no_copy_and_no_key_on_the_disk() {
    let (store, old) = (Seaweed::start(), loaded_cluster(3));
    let port = store.port();
    for url in ["s3://depots/monday2", MONDAY, "s3://depots/mon/a b%é#?/"] {
        run(&mut back_up(&old, url, port), "").succeeds();
        verify(url, port).succeeds();
    }
    for url in [MONDAY, "s3://depots/monday/", "s3://depots/mon", "s3://depots"] {
        run(&mut back_up(&old, url, port), "").fails(2, "is not empty");
    }
    let mut with_a_wrong_key = back_up(&old, "s3://depots/other", port);
    run(with_a_wrong_key.env("AWS_SECRET_ACCESS_KEY", "wrong"), "").fails(1, "check the keys");
    let racing = [(); 3].map(|()| Running::start(&mut back_up(&old, "s3://depots/race", port)));
    let mut statuses = racing.map(|it| it.finish().status);
    statuses.sort();
    assert_eq!(statuses, [0, 2, 2].map(Some));
    verify("s3://depots/race", port).succeeds();

    // Its objects are a folder's files.
    let folder = TempDir::new().unwrap();
    for key in store.keys("monday") {
        let path = folder.path().join(&key);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, store.get(&key)).unwrap();
    }
    run(&mut waypoint(&["backup", "--verify", text(&folder.path().join("monday"))]), "").succeeds();

    let new = restore(port);
    let kept = Vec::from_iter(fs::read_dir(new.directory().join("restore")).unwrap().flatten());
    assert!(kept.len() == 1 && kept[0].metadata().unwrap().len() < 1000);
    let search = Command::new("grep").args(["-r", SECRET_KEY]).arg(new.directory()).output();
    assert_eq!(search.unwrap().status.code(), Some(1));
    run(found(&new, port).env_remove("AWS_ACCESS_KEY_ID"), "").fails(2, "AWS_ACCESS_KEY_ID");
    run(&mut found(&new, port), "").succeeds();
    assert!(!new.directory().join("restore").exists());
    assert!(dump(&new, "inventory") == dump(&old, "inventory"));
    new.open_gate("depot-1", "gate");
    new.run(&["cluster", "resume"], "").succeeds();
    assert_eq!(new.results("b"), [0, 1]);
}

#[test]
#[ignore = "it needs SeaweedFS"]
fn a_damaged_missing_or_replaced_object_is_refused_and_named() {
    let (store, cluster, scratch) = (Seaweed::start(), loaded_cluster(1), TempDir::new().unwrap());
    let (port, new) = (store.port(), scratch.path().join("new"));
    run(&mut back_up(&cluster, MONDAY, port), "").succeeds();
    let keys = store.keys("monday");
    assert_eq!(keys.len(), 6, "{keys:?}");
    for key in &keys {
        let (sound, url) = (store.get(key), format!("s3://depots/{key}"));
        let (mut flipped, longer) = (sound.clone(), [&sound[..], b"\n"].concat());
        flipped[sound.len() * 2 / 3] ^= 1;
        for damaged in [Some(&flipped[..]), Some(&sound[1..]), Some(&longer), Some(&[]), None] {
            store.set(key, damaged);
            verify(MONDAY, port).fails(2, &url);
        }
        let restore = waypoint(&["cluster", "restore", text(&new), "--from", MONDAY]);
        run(&mut with_store(restore, port), "").fails(2, &url);
        assert!(!new.exists());
        store.set(key, Some(&sound));
    }

    // What happens between `cluster restore` and the load is noticed too.
    let (restored, key) = (restore(port), "monday/places/1");
    let sound = store.get(key);
    store.set(key, Some(&Vec::from_iter(sound.iter().rev().copied())));
    run(&mut found(&restored, port), "").fails(2, "places/1 is damaged");
    keys.iter().for_each(|key| store.set(key, None));
    cluster.open_gate("depot-2", "another");
    run(&mut back_up(&cluster, MONDAY, port), "").succeeds();
    run(&mut found(&restored, port), "").fails(2, "another backup has taken its place");
}

#[test]
#[ignore = "it needs SeaweedFS"]
fn a_backup_that_is_cut_short_is_never_taken_for_a_whole_one() {
    let (store, mut cluster) = (Seaweed::start(), loaded_cluster(1));
    let (line, port) = (Line::to(&store), store.port());
    let stalled = |url| {
        line.set(Some(Fault::OutageAfter(12 << 20)));
        let running = Running::start(&mut back_up(&cluster, url, line.port));
        wait_until("it waits", || running.stderr().contains("waiting for the store"));
        running
    };
    let interrupted = stalled("s3://depots/tuesday");
    interrupted.signal("TERM");
    interrupted.finish().fails(143, "interrupted");
    verify("s3://depots/tuesday", port).fails(2, "never finished");

    drop(stalled(MONDAY));
    assert!(store.keys("monday").contains(&"monday/map".to_owned()));
    verify(MONDAY, port).fails(2, "never finished");
    run(&mut back_up(&cluster, MONDAY, port), "").fails(2, "is not empty");

    // While the store answers, a backup that gives up leaves nothing.
    cluster.kill_nodes([0]);
    let waiting = Running::start(&mut back_up(&cluster, "s3://depots/friday", port));
    wait_until("it waits", || waiting.stderr().contains("waiting for the cluster"));
    waiting.signal("TERM");
    waiting.finish().fails(143, "interrupted");
    wait_until("it has left nothing", || store.keys("friday").is_empty());
    cluster.start_nodes([0]);
    run(&mut back_up(&cluster, "s3://depots/friday", port), "").succeeds();
}

#[test]
#[ignore = "it needs SeaweedFS"]
fn every_command_rides_out_a_store_that_fails_for_a_while() {
    let (store, old) = (Seaweed::start(), loaded_cluster(1));
    let line = Line::to(&store);
    ride_out(&line, 12 << 20, back_up(&old, MONDAY, line.port));
    ride_out(&line, 6 << 20, with_store(waypoint(&["backup", "--verify", MONDAY]), line.port));
    let new = restore(line.port);
    ride_out(&line, 6 << 20, found(&new, line.port));
    assert!(dump(&new, "inventory") == dump(&old, "inventory"));

    line.set(Some(Fault::LostAnswers));
    run(&mut back_up(&old, "s3://depots/tuesday", line.port), "").succeeds();
    let lost = line.answers_lost();
    let methods = BTreeSet::from_iter(lost.iter().map(|it| (&it[..3], it.contains("uploadId"))));
    assert_eq!(methods.len(), 4, "{lost:?}");
    verify("s3://depots/tuesday", store.port()).succeeds();
    assert_eq!(store.keys("tuesday").len(), 6);
}

#[test]
#[ignore = "it needs SeaweedFS"]
fn a_slow_line_makes_nothing_begin_again_and_is_named_if_time_runs_out() {
    let (store, cluster) = (Seaweed::start(), Cluster::start(1, 1));
    let (line, mut random) = (Line::to(&store), fastrand::Rng::with_seed(1));
    // That is more than the command sends at once.
    let rows = String::from_iter((0..900).map(|n| {
        let value = String::from_iter((0..100_000).map(|_| random.alphanumeric()));
        format!("{}\n", json!({"place": "depot-0", "key": n.to_string(), "value": value}))
    }));
    cluster.run(&["table", "load", "inventory"], &rows).succeeds();
    line.set(Some(Fault::Slow));
    let running = Running::start(&mut back_up(&cluster, MONDAY, line.port));
    // A node drops a copy that nobody has read for a minute, when its place next does something.
    std::thread::sleep(Duration::from_secs(70));
    cluster.open_gate("depot-0", "gate");
    line.set(None);
    let said = running.finish().succeeds().stderr;
    assert!(!said.contains("no longer has this piece"), "{said}");
    verify(MONDAY, store.port()).succeeds();

    line.set(Some(Fault::Slow));
    let mut hurried = back_up(&cluster, "s3://depots/tuesday", line.port);
    run(hurried.args(["--timeout", "30"]), "").fails(1, "timed out, waiting for the store");
}

#[test]
#[ignore = "it needs SeaweedFS"]
fn a_prefix_under_which_the_store_lists_nothing_is_refused() {
    let (store, cluster) = (Seaweed::start(), Cluster::start(1, 1));
    // This store keeps such a key with a slash.
    run(&mut back_up(&cluster, r"s3://depots/a\b", store.port()), "").fails(1, "does not list");
}

#[test]
fn a_store_may_show_a_self_signed_certificate_that_is_trusted() {
    let (key, scratch) = (rcgen::KeyPair::generate().unwrap(), TempDir::new().unwrap());
    let mut fields = rcgen::CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
    fields.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    let (certificate, trusted) = (fields.self_signed(&key).unwrap(), scratch.path().join("ca.pem"));
    fs::write(&trusted, certificate.pem()).unwrap();
    let tls = crate::responses::tls_config(&certificate, &key);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut command = with_store(waypoint(&["backup", "--verify", MONDAY]), 0);
    command.env("AWS_ENDPOINT_URL", format!("https://{}", listener.local_addr().unwrap()));
    std::thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let connection = rustls::ServerConnection::new(tls.clone()).unwrap();
            let mut stream = BufReader::new(rustls::StreamOwned::new(connection, socket));
            (&mut stream).lines().map_while(Result::ok).find(String::is_empty);
            let _ = stream.get_mut().write_all(b"HTTP/1.1 404 Not Found\r\n\r\n");
        }
    });
    run(command.env("SSL_CERT_FILE", trusted), "").fails(2, "never finished");
}

#[test]
fn without_keys_nothing_is_sent_and_an_unreachable_store_is_no_verdict_on_the_backup() {
    let (cluster, listener) = (Cluster::stopped(1, 1), TcpListener::bind("127.0.0.1:0").unwrap());
    let port = listener.local_addr().unwrap().port();
    let commands: [&[&str]; 3] = [
        &["backup", MONDAY],
        &["backup", "--verify", MONDAY],
        &["cluster", "restore", "new", "--from", MONDAY],
    ];
    for arguments in commands {
        for variable in ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_ALLOW_HTTP"] {
            let mut command = with_store(cluster.command(arguments), port);
            run(command.env_remove(variable), "").fails(2, variable);
        }
    }
    listener.set_nonblocking(true).unwrap();
    assert!(listener.accept().is_err());

    let unused = Ports::claim(1).unwrap();
    let command = |arguments| with_store(cluster.command(arguments), unused.first);
    let running = commands.map(|arguments| Running::start(&mut command(arguments)));
    run(&mut command(&["backup", MONDAY, "--timeout", "1"]), "").fails(1, "has timed out");
    for running in running {
        running.finish().fails(1, "Connection refused");
    }
}
