//! The fast tier, which `run` uses, leaves exactly the state that the general path does, which is
//! all that `step` uses: the same stop, output, fuel and image, wherever the fuel runs out.

mod shapes;

use std::sync::Arc;

use waypoint_compiler::{Sources, build};
use waypoint_conformance::{corpus, programs_in, repository_path, setting, start_top_level};
use waypoint_machine::{Budget, Machine, Program, Stop};

/// The last is enough for most programs to end, and for the benchmarks to collect garbage.
const FUELS: [u64; 8] = [17, 100, 333, 1_000, 3_001, 10_007, 50_021, 3_000_000];

#[test]
fn both_tiers_leave_the_same_state() {
    let benchmarks = programs_in(&repository_path("benches/interpreter"));
    let mut differences = Vec::new();
    for program in corpus().into_iter().chain(benchmarks) {
        let mut start = start_top_level(&Sources::at(&program)).expect("the program builds");
        let difference = FUELS.into_iter().find_map(|fuel| difference(&mut start, fuel));
        differences.extend(difference.map(|what| format!("{}: {what}", program.display())));
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

/// Their turns are counted beforehand. Some end early, for an overflow, a missing item or a division by zero.
const STRAIGHT_LOOPS: &str = "
def loops(first, stop, stride):
    a, b, items = 1, 7, [5, 3, 8] * 9
    for i in range(first, stop, stride):
        a += i
    for i in range(first, stop, stride):
        a = (a * 31 + i) % 1009
        b = b - a
    for i in range(first, stop, stride):
        b = b * 1000 + a
    print(a, b, i)
    a, b = 1, -7
    for i in range(first, stop, stride):
        a, b = b ^ a >> 2, (a - b) & 0xFFFF
    for i in range(first, stop, stride):
        b ^= i
    for i in range(first, stop, stride):
        b -= i
    print(a, b)
    a, b = 1, 2**50
    for i in range(first, stop, stride):
        a, b = b, a + b
    print(a, b)
    try:
        for i in range(first, stop, stride):
            a = a + items[i]
    except IndexError:
        print(a, i)
    try:
        for i in range(first, stop, stride):
            a = a + 1000 // i
    except ZeroDivisionError:
        print(a, i)

loops(-20, 41, 1)
loops(-27, 33, 3)
loops(2**63 - 40, 2**63 - 3, 2)
";

#[test]
fn both_tiers_agree_on_straight_loops_at_every_amount_of_fuel() {
    let sources = Sources::single("loops.py", STRAIGHT_LOOPS);
    let mut start = start_top_level(&sources).expect("the program builds");
    assert_eq!((1..15_000).find_map(|fuel| difference(&mut start, fuel)), None);
}

/// The inner loop remembers a class method from one turn to the next. Here the class, or the method, then changes.
const CLASS_METHODS: &str = "
from datetime import date, datetime

def read(classes):
    found = []
    for kind in classes:
        found.append(kind.fromisoformat('2024-02-29'))
    return found

class Day(date):
    pass

def main():
    lines = read([date, date, datetime, date, Day, Day])
    for turn in range(4):
        lines.append(Day.fromisoformat('20240301') > date(2024, 2, 29))
        if turn == 1:
            setattr(Day, 'fromisoformat', classmethod(lambda kind, text: date.min))
    return repr(lines)
";

#[test]
fn a_class_method_is_that_of_the_class_as_it_now_is() {
    let sources = Sources::single("days.py", CLASS_METHODS);
    let modules = build(&sources, Budget::default()).expect("the program builds").modules;
    let program = Arc::new(Program::link(&modules).expect("its modules link"));
    let start = || Machine::launch(program.clone(), "[]", &[0; 8], Budget::default()).unwrap();
    let (leap, day) = ("datetime.date(2024, 2, 29)", "Day(2024, 2, 29)");
    let moment = "datetime.datetime(2024, 2, 29, 0, 0)";
    let lines =
        format!("[{leap}, {leap}, {moment}, {leap}, {day}, {day}, True, True, False, False]");
    let stop = format!("{:?}", start().run());
    assert!(stop.contains(&lines), "{stop}");
    assert_eq!(difference(&mut start(), 3_000_000), None);
}

#[test]
fn both_tiers_agree_on_every_shape_of_signature_call_descriptor_and_subclass() {
    for seed in 0..setting("WAYPOINT_SHAPES", 60) {
        let source = shapes::program(seed);
        let start = &mut start_top_level(&Sources::single("shapes.py", &source))
            .expect("the program builds");
        let fuels = [fastrand::Rng::with_seed(seed).u64(..50_000), 3_000_000];
        let difference = fuels.into_iter().find_map(|fuel| difference(start, fuel));
        assert!(difference.is_none(), "seed {seed}: {difference:?}\n{source}");
    }
}

fn difference(start: &mut Machine, fuel: u64) -> Option<String> {
    let image = start.save().expect("a machine that has not run can be saved");
    let [fast, general] = [Machine::run, run_by_steps].map(|run| {
        let budget = Budget { fuel, ..Budget::default() };
        let mut machine = Machine::restore(start.program().clone(), image.clone(), budget)
            .expect("a saved machine can be restored");
        let stop = format!("{:?}", run(&mut machine));
        (machine.fuel_left(), stop, machine.take_output(), machine.save().ok())
    });
    (fast != general).then(|| {
        format!("of {fuel} fuel, the fast tier left {} and the other {}", fast.0, general.0)
    })
}

fn run_by_steps(machine: &mut Machine) -> Stop {
    loop {
        match machine.step() {
            Stop::Paused => {}
            stop => return stop,
        }
    }
}
