//! Owners, from the command line.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use tempfile::TempDir;

use crate::harness::{Cluster, Run, launches, run, text, wait_until};

/// It has only what an owner is given.
pub struct Owner<'a> {
    cluster: &'a Cluster,
    directory: TempDir,
    token: String,
}

impl Owner<'_> {
    pub fn admit<'a>(cluster: &'a Cluster, arguments: &[&str]) -> Owner<'a> {
        let created = cluster.run(&[&["token", "create"], arguments].concat(), "").succeeds();
        let directory = TempDir::new().unwrap();
        fs::create_dir(directory.path().join("credentials")).unwrap();
        for file in ["cluster.json", "credentials/ca.pem"] {
            fs::copy(cluster.directory().join(file), directory.path().join(file)).unwrap();
        }
        Owner { cluster, directory, token: created.stdout.trim().to_owned() }
    }

    #[track_caller]
    pub fn run(&self, arguments: &[&str], input: &str) -> Run {
        let mut command = self.cluster.command(arguments);
        command.env("WAYPOINT_CLUSTER", self.directory.path()).env("WAYPOINT_TOKEN", &self.token);
        let run = run(&mut command, input);
        assert!(!run.stdout.contains(&self.token) && !run.stderr.contains(&self.token));
        run
    }
}

#[test]
fn owners_keep_to_their_own_batches_and_tables() {
    let cluster = Cluster::start(3, 4);
    let ann = Owner::admit(&cluster, &["ann"]);
    let bob = Owner::admit(&cluster, &["bob", "--tables", "manifests"]);
    cluster.write("job.py", "import gates\ndef main(n):\n    gates.wait_at('g')\n    return n\n");
    for owner in [&ann, &bob] {
        owner.run(&["launch", "job.py", "--batch", "b"], &launches(6, "depot-0")).succeeds();
    }
    let failed = bob.run(&["results", "b", "--wait"], "").succeeds().lines();
    let names_the_table = |it: &serde_json::Value| it["error"].to_string().contains("inventory");
    assert!(failed.len() == 6 && failed.iter().all(names_the_table), "{failed:?}");
    bob.run(&["cancel", "b"], "").succeeds();
    bob.run(&["cancel", "@ann/b"], "").fails(2, "there is no batch");

    let gate = r#"{"place": "depot-0", "key": "g", "value": true}"#;
    bob.run(&["table", "load", "inventory"], gate).fails(2, "bob may not use");
    bob.run(&["table", "dump", "inventory"], "").fails(2, "bob may not use");
    bob.run(&["table", "load", "manifests"], gate).succeeds();
    ann.run(&["table", "load", "inventory"], gate).succeeds();
    assert_eq!(ann.run(&["results", "b", "--wait"], "").succeeds().lines().len(), 6);
    assert_eq!(cluster.results("@ann/b"), [0, 1, 2, 3, 4, 5]);
    assert_eq!(ann.run(&["run", "job.py", "7"], "").succeeds().stdout, "7\n");

    let commands = "status,table create t,place retire depot-1,place set depot-1 --capacity 1,\
                    token list,token create eve,token revoke bob";
    for command in commands.split(',') {
        ann.run(&command.split(' ').collect::<Vec<_>>(), "").fails(2, "only the operator");
    }
    cluster.run(&["token", "create", "bob"], "").fails(2, "the same tables");
    cluster.run(&["status", "--token", ""], "").fails(2, "holds no token");
}

#[test]
fn an_owners_budget_keeps_under_the_ceilings_of_its_token_and_the_operators_does_not() {
    let cluster = Cluster::start(1, 1);
    cluster.write("job.py", "def main():\n    return sum(range(100_000))\n");
    let ann = Owner::admit(&cluster, &["ann"]);
    for flag in ["--fuel", "--max-memory", "--max-children", "--max-mailbox"] {
        let run = ["run", "job.py", flag, "2000000000"];
        ann.run(&run, "").fails(2, "ceiling").fails(2, flag);
        let launch = ["launch", "job.py", "--batch", "b", flag, "2000000000"];
        ann.run(&launch, &launches(1, "depot-0")).fails(2, "ceiling");
        cluster.run(&run, "").succeeds();
        Owner::admit(&cluster, &["ann", flag, "2000000000"]).run(&run, "").succeeds();
    }
    // A ceiling that is lower than the default budget takes its place.
    let bob = Owner::admit(&cluster, &["bob", "--fuel", "1000"]);
    bob.run(&["run", "job.py"], "").fails(1, "BudgetExceeded");
    let listed = cluster.run(&["token", "list"], "").succeeds().lines();
    assert_eq!(listed[5]["ceilings"]["fuel"], 1000);
}

#[test]
fn a_revocation_names_the_nodes_that_missed_it_and_outlasts_restarts() {
    let mut cluster = Cluster::start(3, 2);
    let token = cluster.run(&["token", "create", "ann"], "").succeeds().stdout;
    let dump = ["table", "dump", "inventory", "--token", token.trim()];
    cluster.run(&dump, "").succeeds();
    cluster.kill_nodes([2]);
    cluster.run(&["token", "revoke", "ann"], "").fails(1, "from another: n2:");
    cluster.run(&dump, "").fails(2, "revoked");

    cluster.cut_power();
    cluster.wait_until_serving();
    assert_eq!(cluster.run(&["token", "list"], "").succeeds().stdout, "");
    wait_until("the token is refused", || cluster.run(&dump, "").stderr.contains("revoked"));
}

#[test]
fn a_secret_is_in_no_file_or_message_but_its_own() {
    let cluster = Cluster::start(1, 1);
    let ann = Owner::admit(&cluster, &["ann"]);
    let file = ann.directory.path().join("bob.token");
    let created = cluster.run(&["token", "create", "bob", "--out", text(&file)], "").succeeds();
    assert_eq!(created.stdout + &created.stderr, "");
    assert_eq!(fs::metadata(&file).unwrap().permissions().mode() & 0o777, 0o600);

    ann.run(&["--help"], "").succeeds();
    ann.run(&["results"], "").fails(2, "required");
    ann.run(&["results", "b", "--token", &format!("{}x", ann.token)], "").fails(2, "wrong");
    ann.run(&["results", "b", "--token", &format!("{} é", ann.token)], "").fails(2, "no token");
    let mistaken = cluster.run(&["token", "revoke", &ann.token], "").fails(2, "no token has");
    let listed = cluster.run(&["token", "list"], "").succeeds();
    assert_eq!(listed.lines().len(), 2);

    let operators = fs::read_to_string(cluster.directory().join("credentials/operator.token"));
    let mut seen = mistaken.stderr + &listed.stdout;
    let mut paths = vec![cluster.directory()];
    while let Some(path) = paths.pop() {
        match fs::read_dir(&path) {
            Ok(entries) => paths.extend(entries.map(|entry| entry.unwrap().path())),
            Err(_) if path.ends_with("operator.token") => {}
            Err(_) => seen += &String::from_utf8_lossy(&fs::read(path).unwrap_or_default()),
        }
    }
    assert!(!seen.contains(ann.token.split('.').nth(1).unwrap()));
    assert!(!seen.contains(operators.unwrap().trim()));
}

#[test]
fn a_revocation_can_be_repeated_and_does_not_wait_for_a_removed_node() {
    let mut cluster = Cluster::start(4, 2);
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    cluster.run(&["token", "create", "ann"], "").succeeds();
    cluster.kill_nodes([3]);
    cluster.run(&["token", "revoke", "ann"], "").fails(1, "n3");
    cluster.run(&["node", "remove", "n3", "--force"], "").succeeds();
    let again = cluster.run(&["token", "revoke", "ann"], "").succeeds();
    assert!(again.stderr.contains("every node knows"), "{again:?}");
}

/// The map is kept by n0, n1 and n3.
#[test]
fn a_revocation_is_not_confirmed_while_only_a_part_of_the_metadata_group_has_it() {
    let mut cluster = Cluster::start(5, 1);
    cluster.run(&["status", "--wait-healthy"], "").succeeds();
    cluster.run(&["token", "create", "ann"], "").succeeds();
    cluster.kill_nodes([1, 2, 4]);
    let doubtful = cluster.run(&["token", "revoke", "ann"], "").fails(1, "too few nodes have");
    assert!(doubtful.stderr.contains("n1, n2, n4"), "{doubtful:?}");
    assert!(!doubtful.stderr.contains("is revoked"), "{doubtful:?}");
    cluster.start_nodes([4]);
    wait_until("n4 has confirmed it", || {
        let again = cluster.run(&["token", "revoke", "ann"], "").fails(1, "did not confirm it");
        again.stderr.contains("the token is revoked, but")
    });
}
