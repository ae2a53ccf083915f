//! A budget stops any program, before the work and not after it, and nothing can catch that.

use waypoint_machine::{Budget, Stop};

use crate::guard::Guard;
use crate::programs::{compile, lines, printed, start};

const HELPERS: &str = include_str!("cases/helpers.py");

fn all_exhaust(cases: &str, budget: Budget) {
    let mut guard = Guard::new(budget);
    for case in lines(cases) {
        let guarded =
            format!("try:\n {case}\nexcept BaseException as e:\n print('caught', repr(e))");
        let unit = compile(&format!("{HELPERS}\n{guarded}\nfinally:\n print('finally')"));
        guard.case(case, || {
            let mut machine = start(unit, budget);
            let stop = machine.run();
            let output = printed(&mut machine);
            match stop {
                Stop::Failed(failure)
                    if failure.kind == "BudgetExceeded" && !output.contains("finally") =>
                {
                    Ok(())
                }
                _ => Err(format!("{stop:?}, after printing {output:.200}")),
            }
        });
    }
    guard.finish();
}

/// Fuel is plentiful here, so that it cannot stand in for a missing check of memory.
#[test]
fn memory_stops_what_would_be_large() {
    all_exhaust(include_str!("cases/large.txt"), Budget { fuel: 1 << 40, memory_bytes: 8 << 20 });
}

#[test]
fn fuel_stops_what_would_be_slow() {
    all_exhaust(include_str!("cases/slow.txt"), Budget { fuel: 5_000_000, memory_bytes: 64 << 20 });
}

#[test]
fn a_long_loop_that_makes_garbage_runs_in_bounded_memory() {
    let budget = Budget { fuel: 1 << 40, memory_bytes: 4 << 20 };
    let mut guard = Guard::new(budget);
    for case in lines(include_str!("cases/garbage.txt")) {
        let unit = compile(&format!("{HELPERS}\nkept = {{}}\nfor i in range(300_000):\n {case}"));
        guard.case(case, || match start(unit, budget).run() {
            Stop::Built => Ok(()),
            stop => Err(format!("{stop:?}")),
        });
    }
    guard.finish();
}

/// The guard allows five times its own budget, which is far less than these would allocate.
#[test]
fn a_large_object_that_the_fuel_cannot_pay_for_is_never_allocated() {
    let mut guard = Guard::new(Budget { fuel: 0, memory_bytes: 0 });
    for case in ["[0] * 10**7", "(0,) * 10**7", "bytes(10**8)", "'x'.center(10**8)", "1 << 10**9"] {
        let unit = compile(&format!("x = {case}"));
        let mut machine = start(unit, Budget { fuel: 100_000, memory_bytes: 1 << 30 });
        guard.case(case, || match machine.run() {
            Stop::Failed(failure) if failure.kind == "BudgetExceeded" => Ok(()),
            stop => Err(format!("{stop:?}")),
        });
    }
    guard.finish();
}
