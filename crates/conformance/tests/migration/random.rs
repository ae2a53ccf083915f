//! Random programs with random edits, which are given their new code at each of their first sleeps.
//!
//! The expected result comes from a third program that needs no translation. It has both versions of each edited
//! statement, and changes from the old to the new once it has slept a given number of times.

use fastrand::Rng;
use waypoint_conformance::setting;
use waypoint_machine::{Answer, Migration};

use crate::examples::is_by_the_rule;
use crate::{build, finish, finish_with, launch, step};

const SLEEPS_TRIED_MAX: usize = 12;
const FUNCTIONS: usize = 3;
const PREAMBLE: &str = "
log, sleeps, change_at = [], 0, 0
def wait(n):
    global sleeps
    sleeps += 1
    sleep(0)
    return n
class Block:
    def __enter__(self): log.append('in')
    def __exit__(self, *_): log.append(wait(9))
def main(at=0):
    global change_at
    change_at = at
    return [list(f0(1, 2)), log]
";

/// The old program, the new one, and the one that has both.
struct Writer {
    random: Rng,
    sources: [String; 3],
    statements: usize,
    /// To remove a wait and add an equal one is to move it, which the third program cannot express.
    may_edit_a_wait: bool,
    /// One in so many of the edits is made.
    rarity: u8,
    edits: usize,
}

impl Writer {
    fn programs(seed: u64, rarity: u8) -> Writer {
        let sources = [PREAMBLE; 3].map(str::to_owned);
        let mut writer = Writer {
            random: Rng::with_seed(seed),
            sources,
            statements: 0,
            may_edit_a_wait: true,
            rarity,
            edits: 0,
        };
        for function in 0..FUNCTIONS {
            writer.line(0, &format!("def f{function}(a, b):"));
            writer.block(function, 1);
            writer.line(1, if function % 2 == 0 { "yield a + b" } else { "return [a, b]" });
        }
        writer
    }

    fn line(&mut self, depth: usize, text: &str) {
        self.sources
            .iter_mut()
            .for_each(|source| *source += &format!("{:1$}{text}\n", "", 4 * depth));
    }

    fn edit(&mut self, depth: usize, old: &str, new: &str) {
        if self.rarity > 1 && self.random.u8(..self.rarity) > 0 {
            return self.line(depth, old);
        }
        self.edits += 1;
        let indent = " ".repeat(4 * depth);
        self.sources[0] += &format!("{indent}{old}\n");
        self.sources[1] += &format!("{indent}{new}\n");
        self.sources[2] += &format!("{indent}if sleeps < change_at: {old}\n{indent}else: {new}\n");
    }

    fn variable(&mut self) -> &'static str {
        if self.random.bool() { "a" } else { "b" }
    }

    fn plain(&mut self) -> String {
        self.statements += 1;
        let (n, x, y) = (self.statements, self.variable(), self.variable());
        match self.random.u8(..6) {
            0 | 1 => format!("log.append([{n}, {x}])"),
            2 => format!("{x} = ({y} * 3 + {n}) % 97"),
            3 => format!("log.append([{x} + i + {n} for i in range(2)])"),
            4 => format!("{x} = (lambda: {y} + {n})() % 97"),
            _ => format!("c = {x} + {n}; log.append(c)"),
        }
    }

    fn waiting(&mut self, function: usize) -> String {
        let (n, x) = (self.random.u8(..2), self.variable());
        match self.random.u8(..6) {
            0 | 1 if function + 1 < FUNCTIONS => {
                format!("log.append(sum(f{}(b, a)))", function + 1)
            }
            2 => format!("{x} += wait({n})"),
            3 => format!("log.append([wait(i) + i + {x} for i in range(2)])"),
            _ => format!("wait({n})"),
        }
    }

    fn block(&mut self, function: usize, depth: usize) {
        for _ in 0..self.random.usize(1..=if depth == 1 { 6 } else { 3 }) {
            self.statement(function, depth);
        }
    }

    fn statement(&mut self, function: usize, depth: usize) {
        let (plain, other, waiting, x) =
            (self.plain(), self.plain(), self.waiting(function), self.variable());
        let clauses = match self.random.u8(..if depth < 3 { 20 } else { 14 }) {
            0..=2 => return self.line(depth, &plain),
            3..=7 => return self.line(depth, &waiting),
            8 => return self.edit(depth, "pass", &plain),
            9 if std::mem::take(&mut self.may_edit_a_wait) => {
                let [old, new] =
                    if self.random.bool() { [&waiting, &plain] } else { [&plain, &waiting] };
                return self.edit(depth, old, new);
            }
            10 if function.is_multiple_of(2) => return self.line(depth, &format!("yield {x}")),
            11 => {
                self.edit(depth, "pass", "d = 5");
                self.line(depth, &waiting);
                return self.edit(depth, "pass", "log.append(d)");
            }
            9..=13 => return self.edit(depth, &plain, &other),
            14 | 15 => vec![format!("for {x} in range(2):")],
            16 => vec![format!("if {x} % 2:"), "else:".to_owned()],
            17 => vec!["try:".to_owned(), "finally:".to_owned()],
            18 if function + 1 < FUNCTIONS => vec![format!("for {x} in f{}(a, b):", FUNCTIONS - 1)],
            _ => vec!["with Block():".to_owned()],
        };
        for clause in clauses {
            self.line(depth, &clause);
            self.block(function, depth + 1);
        }
    }
}

#[test]
fn an_agent_goes_on_as_the_new_source_says_or_is_refused() {
    let (mut accepted, mut refused) = (0, 0);
    for seed in 0..setting("WAYPOINT_MIGRATIONS", 100) {
        let sources = Writer::programs(seed, 1).sources;
        let [old, new, both] = sources.each_ref().map(|source| build("job.py", source));
        let [strict, lenient] = [false, true].map(|keeps_values| {
            Migration::new(old.clone(), new.clone(), waypoint_compiler::statements)
                .keeping_values(keeps_values)
        });
        let mut machine = launch(&old, "[]");
        for sleeps in 1..=SLEEPS_TRIED_MAX {
            if step(&mut machine).is_some() {
                break;
            }
            let outcome = finish_with(&machine, &strict, &new);
            match outcome.or_else(|it| {
                if is_by_the_rule(&it) { finish_with(&machine, &lenient, &new) } else { Err(it) }
            }) {
                Ok(result) => {
                    let expected = finish(launch(&both, &format!("[{sleeps}]")));
                    assert!(
                        result == expected,
                        "seed {seed}, sleep {sleeps}: {result:.200}\n{}",
                        sources[2]
                    );
                    accepted += 1;
                }
                Err(reason) => {
                    assert!(reason.starts_with("in `f"), "seed {seed}, sleep {sleeps}: {reason}");
                    println!("seed {seed}, sleep {sleeps}: {reason}");
                    refused += 1;
                }
            }
            machine.resume(Answer::Done);
        }
    }
    println!("{accepted} accepted, and {refused} refused");
    assert!(accepted > refused && refused > 0);
}

#[test]
fn several_edits_are_taken_only_if_the_result_is_that_of_a_fresh_run() {
    let (mut accepted, mut refused) = (0, 0);
    for seed in 0..setting("WAYPOINT_MIGRATIONS", 100) {
        let Writer { sources, edits: 2.., .. } = Writer::programs(seed, 4) else { continue };
        let [old, new] = [0, 1].map(|it| build("job.py", &sources[it]));
        let migration = Migration::new(old.clone(), new.clone(), waypoint_compiler::statements);
        let (mut machine, expected) = (launch(&old, "[]"), finish(launch(&new, "[]")));
        for sleeps in 1..=SLEEPS_TRIED_MAX {
            if step(&mut machine).is_some() {
                break;
            }
            match finish_with(&machine, &migration, &new) {
                Ok(result) => {
                    assert!(result == expected, "seed {seed}, sleep {sleeps}\n{}", sources[2]);
                    accepted += 1;
                }
                Err(_) => refused += 1,
            }
            machine.resume(Answer::Done);
        }
    }
    println!("{accepted} accepted, and {refused} refused");
    assert!(accepted > 0 && refused > 0);
}
