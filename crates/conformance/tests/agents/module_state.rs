//! What module state costs, and how reports show it. The programs in `tests/agents/` show what it means.

use std::sync::Arc;

use waypoint_compiler::Sources;
use waypoint_machine::{Answer, Budget, Extent, Machine, Program, Request, Stop};

use crate::run_text;

fn launch(source: &str, budget: Budget) -> Machine {
    let built = waypoint_compiler::build(&Sources::single("test.py", source), Budget::default());
    let program = Arc::new(Program::link(&built.unwrap().modules).unwrap());
    Machine::launch(program, "[]", b"it", budget).unwrap()
}

/// Runs to the end, with a save and a restore at each `sleep`.
fn run_with_sleeps(mut machine: Machine, budget: Budget) -> Stop {
    loop {
        match machine.run() {
            Stop::Request(Request::Sleep { .. }) => {
                let image = machine.save().unwrap();
                machine = Machine::restore(machine.program().clone(), image, budget).unwrap();
                machine.resume(Answer::Done);
            }
            stop => return stop,
        }
    }
}

#[test]
fn a_hop_carries_only_what_was_changed() {
    let world = run_text(
        "from waypoint import travel
TABLE = {'large': list(range(100_000)), 'small': []}
limit = 1
def main():
    global limit
    travel('depot-1')
    limit = len(TABLE['large'])
    limit = 1
    travel('depot-2')
    TABLE['small'].append(1)
    travel('depot-1')
    TABLE['large'].append(1)
    travel('depot-2')
",
    );
    let [unchanged, changed_back, small, large] = world.hop_bytes[..] else { panic!() };
    assert_eq!(changed_back, unchanged);
    assert!(small < unchanged + 20 && large > 100_000, "{:?}", world.hop_bytes);
}

/// Each launch runs on this thread, and so finds the class cache that the one before it left.
#[test]
fn a_launch_never_sees_what_another_changed() {
    let source = "class Rates:
    fee = 1
ITEMS, count = [], 0
def main():
    global count
    before = [Rates().fee, len(ITEMS), count]
    Rates.fee = count = 2
    ITEMS.append(2)
    return before + [Rates().fee]
";
    let program = launch(source, Budget::default()).program().clone();
    for _ in 0..3 {
        let stop = Machine::launch(program.clone(), "[]", b"it", Budget::default()).unwrap().run();
        assert_eq!(format!("{stop:?}").replace(' ', ""), r#"Ended(Json("[1,0,0,2]"))"#);
    }
}

#[test]
fn the_collector_keeps_what_only_module_state_reaches() {
    let budget = Budget { memory_bytes: 2 << 20, ..Budget::default() };
    let source = "from waypoint import sleep
KEPT, latest = {}, None
def main():
    global latest
    for step in range(20):
        KEPT[step], latest = [str(step) * 20], [bytes(300_000), step]
        for _ in range(20):
            bytes(100_000)
        sleep(0)
    return all(KEPT[step] == [str(step) * 20] for step in range(20)) and latest[1]
";
    let stop = run_with_sleeps(launch(source, budget), budget);
    assert_eq!(format!("{stop:?}"), r#"Ended(Json("19"))"#);
}

#[test]
fn a_copy_is_paid_for_in_memory_and_in_fuel() {
    let small_memory = Budget { memory_bytes: 1 << 20, ..Budget::default() };
    for budget in [small_memory, Budget { fuel: 10_000, ..Budget::default() }] {
        let run =
            |line| launch(&format!("TABLE = [0] * 1_000_000\ndef main():\n {line}"), budget).run();
        assert!(matches!(run("TABLE[5]"), Stop::Ended(_)));
        let stop = run("TABLE[5] = 1");
        assert!(matches!(&stop, Stop::Failed(it) if it.kind == "BudgetExceeded"), "{stop:?}");
    }
}

#[test]
fn reports_name_the_globals_that_were_changed() {
    let source = "CACHE, NESTED, UNTOUCHED, latest = {}, [[]], [], None
def main():
    global latest
    cache, latest = CACHE, 'x' * 2000
    cache[1] = 'y' * 3000
    NESTED[0].append('z' * 1000)
    1 / 0
";
    let mut machine = launch(source, Budget::default());
    let Stop::Failed(failure) = machine.run() else { panic!() };
    assert!(failure.frames[0].variables[0].1.starts_with("{1: 'yyy"), "{failure:?}");

    let holders = machine.memory_report(Extent::Agent, usize::MAX).holders;
    let names: Vec<_> = holders.iter().filter_map(|it| it.variable.as_deref()).collect();
    assert_eq!(names, ["CACHE", "latest", "(module state)"]);

    let frames = machine.save_frames().unwrap().frames(machine.program().clone(), 1 << 20).unwrap();
    let shown = frames.iter().flat_map(|frame| {
        let show = |(name, text): &(String, String)| format!("{} {name} {text:.8}", frame.function);
        frame.variables.iter().map(show)
    });
    assert_eq!(
        Vec::from_iter(shown),
        [
            "<module> latest 'xxxxxxx",
            "<module> CACHE {1: 'yyy",
            "<module> (module state) ['zzzzzz",
            "main cache {1: 'yyy",
        ]
    );
}
