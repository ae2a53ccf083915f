//! Roles, expiry, the audit log, and replacing tokens and certificates.

use std::fs;

use serde_json::Value;

use crate::harness::{Cluster, Running, launches, text, wait_until};
use crate::tokens::Owner;

const ROW: &str = r#"{"place": "depot-0", "key": "k", "value": 1}"#;

fn words(line: &str) -> Vec<&str> {
    line.split(' ').collect()
}

fn read(cluster: &Cluster, name: &str) -> String {
    fs::read_to_string(cluster.directory().join("credentials").join(name)).unwrap()
}

fn remove(cluster: &Cluster, name: &str) {
    fs::remove_file(cluster.directory().join("credentials").join(name)).unwrap();
}

#[test]
fn a_reader_sees_its_owners_work_and_changes_nothing() {
    let cluster = Cluster::start(1, 2);
    let ann = Owner::admit(&cluster, &words("ann --tables inventory"));
    let reader = Owner::admit(&cluster, &words("ann --role reader --label finance"));
    cluster.write("job.py", "def main(n):\n    return n\n");
    ann.run(&words("launch job.py --batch b"), &launches(3, "depot-0")).succeeds();
    ann.run(&words("table load inventory"), ROW).succeeds();

    assert_eq!(reader.run(&words("results b --wait"), "").succeeds().lines().len(), 3);
    assert_eq!(reader.run(&words("table dump inventory"), "").succeeds().lines().len(), 1);
    reader.run(&words("table dump manifests"), "").fails(2, "ann may not use");
    reader.run(&words("table load inventory"), ROW).fails(2, "may change nothing");
    for line in ["launch job.py --batch c", "cancel b", "forget b", "close b"] {
        reader.run(&words(line), &launches(1, "depot-0")).fails(2, "may change nothing");
    }
    let metrics = Owner::admit(&cluster, &words("ann --role metrics"));
    for line in ["status", "results b", "table dump inventory"] {
        metrics.run(&words(line), "").fails(2, "only read the metrics");
    }

    let has = |owner: &str, request: &str| {
        let is_it =
            |it: &Value| it["owner"] == owner && it["request"].to_string().contains(request);
        cluster.run(&["audit"], "").succeeds().lines().iter().any(is_it)
    };
    wait_until("the dump is recorded", || has("ann", "dump the table inventory"));
    assert!(has("ann", "write to the table inventory") && has("ann", "/batches/b/launches"));
    assert!(has("operator", "PUT /v1/tokens/") && !has("ann", "cancel"));
    ann.run(&["audit"], "").fails(2, "only the operator");
}

#[test]
fn a_token_expires_if_it_was_asked_to() {
    let cluster = Cluster::start(1, 1);
    cluster.run(&words("token create ann --expires 0s"), "").fails(2, "expire at once");
    let lasting = Owner::admit(&cluster, &words("ann --expires 90d"));
    let brief = Owner::admit(&cluster, &words("--role operator --expires 1s"));
    wait_until("it expires", || brief.run(&["status"], "").stderr.contains("has expired"));
    lasting.run(&["batches"], "").succeeds();
    assert_eq!(cluster.run(&words("token list"), "").succeeds().lines().len(), 1);
}

#[test]
fn nodes_need_no_token_and_the_authoritys_key_can_always_issue_one() {
    let mut cluster = Cluster::start(3, 2);
    let old = read(&cluster, "operator.token");
    cluster.run(&words("token revoke operator"), "").fails(2, "last token");
    cluster.run(&words("token rotate"), "").succeeds();
    let lost = read(&cluster, "operator.token");

    // Nodes that start beside the old token do not take it again.
    cluster.kill_nodes(0..3);
    fs::write(cluster.directory().join("credentials/operator.token"), &old).unwrap();
    cluster.start_nodes(0..3);
    cluster.run(&words("status --wait"), "").fails(2, "revoked");

    cluster.kill_nodes(0..3);
    remove(&cluster, "operator.token");
    cluster.start_nodes(0..3);
    cluster.run(&words("token rotate"), "").succeeds();
    let kept = read(&cluster, "operator.token");
    let stranger = Cluster::stopped(1, 1);
    fs::write(cluster.directory().join("credentials/ca.key"), read(&stranger, "ca.key")).unwrap();
    cluster.run(&words("token rotate"), "").fails(2, "the token is wrong");
    remove(&cluster, "ca.key");
    cluster.run(&words("token rotate --keep-old"), "").succeeds();
    assert_ne!(read(&cluster, "operator.token"), kept);
    cluster.run(&["status", "--wait", "--token", kept.trim()], "").succeeds();
    for token in [old, lost] {
        cluster.run(&["status", "--token", token.trim()], "").fails(2, "revoked");
    }
}

#[test]
fn certificates_are_replaced_while_agents_run() {
    let mut cluster = Cluster::start(3, 3);
    cluster.write("job.py", "import gates\ndef main(n):\n    gates.wait_at('k')\n    return n\n");
    cluster.run(&words("launch job.py --batch b"), &launches(4, "depot-0")).succeeds();
    let before = ["ca.pem", "ca.key", "n1.pem"].map(|name| (name, read(&cluster, name)));
    for (step, early) in [("begin", "switch"), ("switch", "finish"), ("finish", "begin")] {
        cluster.run(&["cluster", "rotate-certificates", early], "").fails(2, "must come first");
        for _ in 0..2 {
            cluster.run(&["cluster", "rotate-certificates", step], "").succeeds();
        }
        for node in 0..3 {
            cluster.kill_nodes([node]);
            cluster.start_nodes([node]);
            cluster.run(&words("status --wait-healthy"), "").succeeds();
        }
    }
    assert!(before.iter().all(|(name, old)| !read(&cluster, name).contains(old)));
    cluster.run(&words("table load inventory"), ROW).succeeds();
    assert_eq!(cluster.results("b"), [0, 1, 2, 3]);
}

#[test]
fn a_rotation_or_an_upgrade_does_not_end_without_every_node() {
    let mut cluster = Cluster::start(3, 1);
    let finish = words("cluster rotate-certificates finish");
    for step in ["begin", "switch"] {
        cluster.run(&["cluster", "rotate-certificates", step], "").succeeds();
    }
    let both = read(&cluster, "ca.pem");
    cluster.run(&finish, "").fails(1, "restart it: n0, n1, n2");
    cluster.kill_nodes(0..3);
    cluster.start_nodes(0..2);
    let is_up = |node: usize| cluster.status()["nodes"][node]["up"] == true;
    wait_until("both have started", || is_up(0) && is_up(1));
    cluster.run(&finish, "").fails(1, "remove them: n2");
    assert_eq!(read(&cluster, "ca.pem"), both);
    cluster.start_nodes([2]);
    cluster.run(&words("status --wait-healthy"), "").succeeds();
    cluster.run(&finish, "").succeeds();
    cluster.kill_nodes([2]);
    cluster.run(&words("upgrade finalize"), "").fails(2, "n2");
}

#[test]
fn a_reader_does_not_get_the_tables_of_an_earlier_token() {
    let cluster = Cluster::start(1, 1);
    let wide = Owner::admit(&cluster, &words("ann --expires 1s"));
    wait_until("it has expired", || wide.run(&["batches"], "").stderr.contains("expired"));
    Owner::admit(&cluster, &words("ann --tables inventory"));
    cluster.run(&words("token revoke ann"), "").succeeds();
    cluster.run(&words("token create ann --role reader"), "").fails(2, "name the reader's tables");
}

#[test]
fn a_reader_of_a_mistyped_owner_gets_no_token() {
    let cluster = Cluster::start(1, 1);
    Owner::admit(&cluster, &words("ann --tables inventory"));
    cluster.run(&words("token create anne --role reader"), "").fails(2, "name the reader's tables");
}

/// Whether n0 tells this token its version, which only an operator learns.
fn is_admitted_at_n0(cluster: &Cluster, token: &str) -> bool {
    let status = cluster.run(&["status", "--json", "--token", token.trim()], "");
    status.lines().first().is_some_and(|it| !it["nodes"][0]["version"].is_null())
}

fn forget_bookmarks(cluster: &Cluster) {
    let id = waypoint_config::Cluster::open(&cluster.directory()).unwrap().id().to_string();
    let folders = fs::read_dir("/dev/shm").unwrap().flatten().map(|it| it.path());
    for file in folders.flat_map(fs::read_dir).flatten().flatten() {
        if file.file_name().to_string_lossy().starts_with(&id) {
            fs::remove_file(file.path()).unwrap();
        }
    }
}

#[test]
fn an_old_disk_admits_an_operator_only_on_the_word_of_the_authoritys_key() {
    let mut cluster = Cluster::start(3, 1);
    let shift = cluster.run(&words("token create --role operator"), "").succeeds().stdout;
    let (data, copy) = (cluster.directory().join("n0"), cluster.directory().join("copy"));
    cluster.kill_nodes([0]);
    let copying = std::process::Command::new("cp").arg("-r").args([&data, &copy]).status();
    assert!(copying.unwrap().success());
    cluster.start_nodes([0]);
    cluster.run(&words("status --wait-healthy"), "").succeeds();
    cluster.run(&words("token revoke operator"), "").succeeds();
    cluster.kill_nodes(0..3);
    fs::remove_dir_all(&data).and_then(|()| fs::rename(&copy, &data)).unwrap();

    // Without its watermark and its bookmark, it is like an image of the whole machine.
    for is_image in [false, true] {
        if is_image {
            forget_bookmarks(&cluster);
            fs::remove_file(cluster.directory().join("n0.started")).unwrap();
        }
        cluster.start_nodes([0]);
        let own = read(&cluster, "operator.token");
        wait_until("the directory's token is admitted", || is_admitted_at_n0(&cluster, &own));
        assert!(!is_admitted_at_n0(&cluster, &shift));
        cluster.kill_nodes([0]);
    }
}

#[test]
fn two_sound_disks_admit_an_operator_who_must_remove_the_third() {
    let mut cluster = Cluster::start(3, 1);
    cluster.run(&words("status --wait-healthy"), "").succeeds();
    cluster.run(&words("table load inventory"), ROW).succeeds();
    remove(&cluster, "ca.key");
    cluster.kill_nodes(0..3);
    forget_bookmarks(&cluster);
    cluster.start_nodes(0..2);
    let own = read(&cluster, "operator.token");
    wait_until("the token is admitted", || is_admitted_at_n0(&cluster, &own));
    cluster.run(&words("node remove n2 --force"), "").succeeds();
    assert_eq!(cluster.stock("depot-0", "k"), 1);
}

#[test]
fn a_token_is_drawn_for_the_clusters_format_and_not_for_that_of_an_old_description() {
    let mut cluster = Cluster::start(1, 1);
    let mut directory = waypoint_config::Cluster::open(&cluster.directory()).unwrap();
    let (id, map) = (directory.id().to_string(), directory.map().clone());
    let demands_proof =
        |text: &str| waypoint_config::Token::parse(text).unwrap().demands_proof(&id);
    let old = waypoint_map::ClusterMap { cluster_version: 14, ..map.clone() };
    cluster.run(&words("token create bob"), "").succeeds();
    directory.replace_map(&map, old).unwrap();

    cluster.kill_nodes([0]);
    let creating = Running::start(&mut cluster.command(&words("token create ann")));
    wait_until("it waits", || creating.stderr().contains("waiting for"));
    cluster.start_nodes([0]);
    assert!(demands_proof(&creating.finish().succeeds().stdout));

    remove(&cluster, "operator.token");
    cluster.run(&words("token rotate --keep-old"), "").succeeds();
    assert!(demands_proof(&read(&cluster, "operator.token")));
    assert_eq!(cluster.run(&words("token list"), "").succeeds().lines().len(), 4);
}

#[test]
fn two_operators_rotate_only_their_own_tokens() {
    let cluster = Cluster::start(1, 1);
    let shift = tempfile::tempdir().unwrap();
    fs::create_dir(shift.path().join("credentials")).unwrap();
    for name in ["cluster.json", "credentials/ca.pem"] {
        fs::copy(cluster.directory().join(name), shift.path().join(name)).unwrap();
    }
    let file = shift.path().join("credentials/operator.token");
    cluster
        .run(&[&words("token create sam --role operator --out")[..], &[text(&file)]].concat(), "")
        .succeeds();
    let as_shift =
        |line| cluster.run(&[&words(line)[..], &["--cluster", text(shift.path())]].concat(), "");
    let mut earlier = Vec::new();
    // One that keeps the old token leaves things as an interruption would.
    for line in ["token rotate --keep-old", "token rotate --keep-old", "token rotate"] {
        earlier.push(fs::read_to_string(&file).unwrap());
        as_shift(line).succeeds();
        cluster.run(&words("token rotate"), "").succeeds();
    }
    let tokens = as_shift("token list").succeeds().lines();
    assert_eq!(Vec::from_iter(tokens.iter().map(|it| &it["owner"])), ["sam", "operator"]);
    for token in earlier {
        cluster.run(&["status", "--token", token.trim()], "").fails(2, "revoked");
    }
}

#[test]
fn revoking_an_owner_also_revokes_the_tokens_that_one_clock_takes_for_expired() {
    let cluster = Cluster::start(1, 1);
    Owner::admit(&cluster, &words("ann"));
    let brief = Owner::admit(&cluster, &words("ann --expires 1s"));
    wait_until("it has expired", || brief.run(&["batches"], "").stderr.contains("expired"));
    cluster.run(&words("token revoke ann"), "").succeeds();
    brief.run(&["batches"], "").fails(2, "revoked");
}

#[test]
fn a_refused_node_keeps_its_certificate() {
    let cluster = Cluster::start(2, 1);
    let ann = cluster.run(&words("token create ann"), "").succeeds().stdout;
    cluster.run(&["node", "add", "--no-start", "--token", ann.trim()], "").fails(2, "operator");
    let kept = read(&cluster, "n2.pem");
    cluster.run(&words("node add --no-start"), "").succeeds();
    assert_ne!(read(&cluster, "n2.pem"), kept);
}

#[test]
fn a_node_that_alone_answers_is_shown_any_token_that_it_knows() {
    let mut cluster = Cluster::start(3, 1);
    let shift = cluster.run(&words("token create --role operator"), "").succeeds().stdout;
    cluster.kill_nodes([1, 2]);
    let gives_details = |arguments: &[&str]| {
        let status = cluster.run(&[arguments, &["--json"]].concat(), "").succeeds();
        let node = &status.lines()[0]["nodes"][0];
        // A node tells its version only to a caller with a token.
        assert!(node["up"] == true && !node["version"].is_null(), "{node}");
    };
    gives_details(&["status", "--token", shift.trim()]);
    remove(&cluster, "ca.key");
    gives_details(&["status"]);
}

#[test]
fn revoking_the_operators_tokens_by_name_spares_the_callers() {
    let cluster = Cluster::start(1, 1);
    let shift = Owner::admit(&cluster, &words("--role operator"));
    cluster.run(&words("token revoke operator"), "").succeeds();
    shift.run(&words("table list"), "").fails(2, "revoked");
    cluster.run(&words("table list"), "").succeeds();
}

#[test]
fn an_expired_token_counts_for_nothing() {
    let cluster = Cluster::start(1, 1);
    let own = waypoint_config::Cluster::open(&cluster.directory()).unwrap().token().unwrap();
    Owner::admit(&cluster, &words("--role operator --expires 1s"));
    let ann = Owner::admit(&cluster, &words("ann --tables inventory --expires 2s"));
    wait_until("both have expired", || ann.run(&["batches"], "").stderr.contains("expired"));
    cluster.run(&["token", "revoke", &own.hash_text()], "").fails(2, "last token");
    let reader = Owner::admit(&cluster, &words("ann --role reader"));
    reader.run(&words("table dump manifests"), "").fails(2, "may not use");
    cluster.run(&words("token revoke ann"), "").succeeds();
    Owner::admit(&cluster, &words("ann --tables manifests"));
}

#[test]
fn a_loaded_backup_is_deleted_whatever_the_recorded_map_says() {
    let backup = tempfile::tempdir().unwrap();
    Cluster::start(1, 1).run(&["backup", text(backup.path())], "").succeeds();
    let restored = Cluster::restored(1, backup.path());
    let mut directory = waypoint_config::Cluster::open(&restored.directory()).unwrap();
    let mut map = directory.map().clone();
    directory.use_ticket(map.clone()).unwrap();
    // A node that shares the directory records this once the backup has been loaded.
    (map.version, map.restoration) = (map.version + 1, None);
    directory.record_map(map).unwrap();
    directory.discard_ticket();
    assert!(!restored.directory().join("restore").exists());
}
