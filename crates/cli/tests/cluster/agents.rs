//! `waypoint run`: the programs of `tests/agents/` mean on a real cluster what they mean anywhere.

use std::path::Path;

use crate::harness::{Cluster, Running, text, wait_until};

/// Programs in which some agent fails on purpose.
const FAILING: [&str; 3] =
    ["corners_of_capture", "failure_stays_inside", "join_settles_loans_after_a_failure"];

#[test]
fn each_agent_prints_what_the_reference_says() {
    let cluster = Cluster::start(3, 4);
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/agents");
    let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let programs: Vec<_> = paths.filter(|path| text(path).ends_with(".py")).collect();
    assert!(!programs.is_empty());
    for path in programs {
        // The folder's order differs between machines, so no program may see another's rows.
        for table in ["inventory", "manifests"] {
            cluster.run(&["table", "drop", table, "--force"], "").succeeds();
            cluster.run(&["table", "create", table], "").succeeds();
        }
        let run = cluster.run(&["run", text(&path)], "");
        let expected = std::fs::read_to_string(path.with_extension("out")).unwrap();
        assert_eq!(run.stdout, expected, "{}\n{}", path.display(), run.stderr);
        let fails = FAILING.iter().any(|name| path.file_stem().unwrap() == *name);
        assert_eq!(run.status, Some(i32::from(fails)), "{}\n{}", path.display(), run.stderr);
    }
}

#[test]
fn a_report_shows_the_line_the_place_and_the_variables() {
    let cluster = Cluster::start(1, 2);
    let source = "from waypoint import travel\ndef main():\n pallets = [17, 4]\n \
                  travel('depot-1')\n print('there')\n return pallets[2]";
    cluster.write("job.py", source);
    let run = cluster.run(&["run", "job.py"], "").fails(1, "IndexError");
    assert_eq!(run.stdout, "there\n");
    for expected in ["return pallets[2]", "depot-1", "pallets = [17, 4]"] {
        assert!(run.stderr.contains(expected), "{}", run.stderr);
    }
}

#[test]
fn output_comes_while_the_agent_runs_and_ctrl_c_cancels_it() {
    let cluster = Cluster::start(1, 1);
    cluster.write("job.py", "import gates\ndef main():\n print('waiting')\n gates.wait_at('end')");
    let running = Running::start(&mut cluster.command(&["run", "job.py"]));
    wait_until("it prints", || running.stdout() == "waiting\n");
    running.signal("INT");
    running.finish().fails(130, "interrupted");
    wait_until("the agent has gone", || cluster.status()["places"][0]["agents"] == 0);
}

#[test]
fn run_forgets_its_batch_only_when_all_of_it_has_been_shown() {
    let cluster = Cluster::start(1, 2);
    let kept = || {
        let listing = cluster.run(&["batches", "--json"], "").succeeds().lines().remove(0);
        let batches = listing["batches"].as_array().unwrap();
        Vec::from_iter(batches.iter().map(|batch| batch["name"].as_str().unwrap().to_owned()))
    };
    cluster.write("job.py", "def main(n):\n    found = 'x' * 1000 + 'end'\n    return 6 // n");

    let mut unprintable = cluster.command(&["run", "job.py", "2"]);
    let full = std::fs::File::options().write(true).open("/dev/full").unwrap();
    assert_eq!(unprintable.stdout(full).output().unwrap().status.code(), Some(1));
    let [batch] = &kept()[..] else { panic!("the result is gone") };
    assert_eq!(cluster.results(batch), [3]);
    cluster.run(&["forget", batch], "").succeeds();

    let failed = cluster.run(&["run", "job.py", "0"], "").fails(1, "ZeroDivisionError");
    let [batch] = &kept()[..] else { panic!("the state is gone") };
    assert!(failed.stderr.contains(batch));
    let whole = cluster.run(&["inspect", batch, "main", "--full", "--json"], "").succeeds();
    assert!(whole.stdout.contains("xend"));
    cluster.run(&["forget", batch], "").succeeds();

    let done = cluster.run(&["run", "job.py", "2"], "").succeeds();
    assert!(kept().is_empty() || done.stderr.contains("its batch remains"));
}
