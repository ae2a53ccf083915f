//! `launch` names each line that differs from the first launch of its id, and goes on with the others.

use crate::harness::Cluster;

const LAUNCH: [&str; 4] = ["launch", "job.py", "--batch", "b"];
const JOB: &str = "import rates\ndef main(number):\n    return number * rates.RATE\n";

fn line(id: &str, depot: u32, number: u32) -> String {
    format!(
        "{}\n",
        serde_json::json!({"id": id, "place": format!("depot-{depot}"), "args": [number]})
    )
}

fn start() -> Cluster {
    let cluster = Cluster::start(1, 3);
    cluster.write("rates.py", "RATE = 1\n");
    cluster.launch(JOB, "b", &(line("a", 0, 1) + &line("b", 0, 2)));
    cluster
}

#[test]
fn other_arguments_or_another_place_conflict_also_within_one_input() {
    let cluster = start();
    let lines = [("a", 0, 9), ("a", 0, 1), ("b", 1, 2), ("c", 0, 3), ("c", 0, 9), ("c", 0, 3)];
    let input: String = lines.map(|(id, depot, number)| line(id, depot, number)).concat();
    let run = cluster.run(&LAUNCH, &format!("\n{input}")).fails(1, "3 launches");
    let mut acknowledged = Vec::from_iter(run.stdout.lines());
    acknowledged.sort_unstable();
    assert_eq!(acknowledged, [r#"{"id":"a"}"#, r#"{"id":"c"}"#, r#"{"id":"c"}"#]);
    for (number, id, difference) in
        [(2, "a", "other arguments"), (4, "b", "another first place"), (6, "c", "other arguments")]
    {
        let said =
            format!("line {number}: conflict: the id `{id}` has been launched with {difference}");
        assert!(run.stderr.contains(&said), "{}", run.stderr);
    }
    assert_eq!(cluster.results("b"), [1, 2, 3]);
}

#[test]
fn other_source_conflicts_but_another_budget_or_file_name_does_not() {
    let cluster = start();
    cluster.write("renamed.py", &JOB.replace('\n', "\r\n"));
    cluster
        .run(&["launch", "renamed.py", "--batch", "b", "--fuel", "99999"], &line("a", 0, 1))
        .succeeds();
    cluster.write("rates.py", "RATE = 2\n");
    assert_eq!(cluster.run(&LAUNCH, &line("a", 0, 1)).fails(1, "other source").stdout, "");
    assert_eq!(cluster.results("b"), [1, 2]);
}

#[test]
fn a_conflict_does_not_hide_a_bad_line() {
    let cluster = start();
    for bad in ["nonsense\n".to_owned(), line("c", 7, 3)] {
        cluster
            .run(&LAUNCH, &(line("a", 0, 9) + &bad))
            .fails(2, "line 2")
            .fails(2, "line 1: conflict");
        cluster.run(&["results", "b", "--wait"], "").fails(1, "not every launcher");
        cluster.run(&["close", "b"], "").succeeds();
    }
}
