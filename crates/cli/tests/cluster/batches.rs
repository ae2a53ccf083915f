//! `launch`, `results`, `cancel` and `forget`.

use std::io::Write;
use std::process::Stdio;

use serde_json::json;

use crate::harness::{Cluster, Running, launches, wait_until};

const ECHO: &str = "print('top')\ndef main(*arguments): return arguments";
const WAITER: &str = "import gates\ndef main(number): gates.wait_at('end')";

#[test]
fn the_first_line_for_an_id_wins() {
    let cluster = Cluster::start(1, 2);
    let first = r#"{"id": "a", "place": "depot-1", "args": [1.0, {"z": 1, "a": 1e2}]}"#;
    let second = r#"{"id": "a", "place": "depot-0", "args": ["second"]}"#;
    cluster.write("job.py", ECHO);
    for input in [&format!("{first}\n{second}\n"), second] {
        cluster
            .run(&["launch", "job.py", "--batch", "batch"], input)
            .fails(1, "1 launch was not made");
    }
    let results = cluster.run(&["results", "batch", "--wait"], "").succeeds();
    assert!(results.stdout.contains(r#"[1.0,{"z":1,"a":1e2}]"#), "{results:?}");
    let [outcome] = &results.lines()[..] else { panic!("{results:?}") };
    assert_eq!((&outcome["id"], &outcome["status"]), (&json!("a"), &json!("done")));
    assert_eq!((&outcome["output"], &outcome["failures"]), (&json!([]), &json!([])));
    assert_eq!(outcome["dead_letters"], 0);
}

#[test]
fn each_line_is_acknowledged_without_waiting_for_the_next() {
    let cluster = Cluster::start(1, 1);
    cluster.write("job.py", ECHO);
    let mut command = cluster.command(&["launch", "job.py", "--batch", "slow"]);
    let mut running = Running::start(command.stdin(Stdio::piped()));
    let mut stdin = running.child.stdin.take().unwrap();
    for (index, line) in launches(3, "depot-0").lines().enumerate() {
        writeln!(stdin, "{line}").unwrap();
        wait_until("it is acknowledged", || running.stdout().lines().count() == index + 1);
    }
    drop(stdin);
    assert_eq!(running.finish().succeeds().lines()[2], json!({"id": "a2"}));
}

#[test]
fn one_launch_is_cancelled_and_then_the_batch_which_can_then_be_forgotten() {
    let cluster = Cluster::start(3, 3);
    cluster.launch(WAITER, "batch", &launches(6, "depot-1"));
    cluster.wait_for_agents_at("depot-1", "end", 6);
    let ended = || cluster.run(&["results", "batch"], "").succeeds().lines();
    assert!(ended().is_empty());

    cluster.run(&["cancel", "batch", "a4"], "").succeeds();
    wait_until("it has ended", || !ended().is_empty());
    cluster.run(&["forget", "batch"], "").fails(1, "running");
    let [outcome] = &ended()[..] else { panic!("{:?}", ended()) };
    assert_eq!((&outcome["id"], &outcome["place"]), (&json!("a4"), &json!("depot-1")));

    cluster.run(&["cancel", "batch"], "").succeeds();
    let outcomes = cluster.outcomes("batch");
    assert_eq!(outcomes.len(), 6);
    assert!(outcomes.iter().all(|outcome| outcome["error"]["type"] == "Cancelled"));

    cluster.run(&["forget", "batch"], "").succeeds();
    cluster.run(&["forget", "batch"], "").succeeds();
    let again = cluster.run(&["launch", "job.py", "--batch", "batch"], &launches(1, "depot-0"));
    assert_eq!(again.fails(2, "forgotten").stdout, "");
    cluster.run(&["results", "batch"], "").fails(2, "forgotten");
}

#[test]
fn the_options_set_the_budget() {
    let cluster = Cluster::start(1, 1);
    let source = "from waypoint import spawn\ndef main(n):\n for i in range(3): spawn(lambda: 0)";
    cluster.write("job.py", source);
    let arguments = ["launch", "job.py", "--batch", "few", "--max-children", "2"];
    cluster.run(&arguments, &launches(1, "depot-0")).succeeds();
    assert_eq!(cluster.outcomes("few")[0]["error"]["type"], "BudgetExceeded");
}

/// Places keep such names as one range once they are forgotten.
#[test]
fn runs_number_their_batches_consecutively_and_a_forgotten_one_stays_closed() {
    let cluster = Cluster::start(1, 2);
    cluster.write("job.py", "def main(divisor): return 1 / divisor");
    let kept_batch = || {
        let said = cluster.run(&["run", "job.py", "0"], "").fails(1, "its batch is kept").stderr;
        said.split(' ').find(|word| word.starts_with("run-")).unwrap().to_owned()
    };
    let series = kept_batch().strip_suffix('1').unwrap().to_owned();
    cluster.run(&["run", "job.py", "1"], "").succeeds();
    cluster.run(&["run", "job.py", "1"], "").succeeds();
    assert_eq!(kept_batch(), format!("{series}4"));
    let results = |number| cluster.run(&["results", &format!("{series}{number}")], "");
    for (kept, forgotten) in [(1, 2), (4, 3)] {
        assert_eq!(results(kept).succeeds().lines().len(), 1);
        results(forgotten).fails(2, "forgotten");
    }
}
