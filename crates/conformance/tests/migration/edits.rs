//! Random corrections of programs that hold classes, named tuples, enums, aliases, closures and module state.
//!
//! No correction changes what the agent did before its sleep. So the result must be that of a fresh run of the new code,
//! unless the agent is refused. `features.txt` has the pieces of the programs, and the edits that each allows.

use std::collections::BTreeMap;

use fastrand::Rng;
use waypoint_conformance::setting;
use waypoint_machine::Migration;

use crate::examples::is_by_the_rule;
use crate::{build, finish, finish_with, launch, step};

const CORRECTIONS_PER_PROGRAM: usize = 6;

/// The sleep, in one of two branches that differ only in their ends.
const WAIT: &str = "if «branches:not out¦out¦len(out) == 0¦len(out) > 0»:
    sleep(0)
    print()
    out.append(«branches:'sale'¦'refund'¦'sale'¦'refund'»)
else:
    sleep(0)
    print()
    out.append(«branches:'refund'¦'sale'¦'refund'¦'sale'»)
";

struct Feature {
    top_level: &'static str,
    before: &'static str,
    after: &'static str,
}

#[derive(Clone)]
struct Version<'a> {
    features: Vec<&'a Feature>,
    /// The order of the features at the top level, and whether each is in a second file.
    layout: Vec<(usize, bool)>,
    /// For each choice, the alternative that is taken, and how many there are.
    choices: BTreeMap<&'static str, (usize, usize)>,
}

fn features() -> Vec<Feature> {
    let feature = |text: &'static str| {
        let (top_level, rest) = text.split_once("-- before\n").unwrap();
        let (before, after) = rest.split_once("-- after\n").unwrap();
        Feature { top_level, before, after }
    };
    include_str!("features.txt").split("====\n").skip(1).map(feature).collect()
}

impl<'a> Version<'a> {
    fn random(all: &'a [Feature], random: &mut Rng) -> Version<'a> {
        let features = random.choose_multiple(all, 3);
        let texts =
            features.iter().flat_map(|it| [it.top_level, it.before, it.after]).chain([WAIT]);
        let marked = texts.flat_map(|text| text.split(['«', '»']).skip(1).step_by(2));
        let choices = marked.map(|choice| {
            let (name, count) = (choice.split_once(':').unwrap().0, choice.split('¦').count());
            (name, (random.usize(..count), count))
        });
        let layout = (0..features.len()).map(|at| (at, false)).collect();
        Version { choices: choices.collect(), layout, features }
    }

    /// Returns the edit's name, which begins with `+` if it must be accepted.
    fn edit(&mut self, random: &mut Rng) -> &'static str {
        match random.u8(..12) {
            0 => {
                random.shuffle(&mut self.layout);
                "+order of the top level"
            }
            1 => {
                self.layout[random.usize(..self.features.len())].1 = true;
                "second file"
            }
            _ => {
                let (name, (taken, count)) = random.choice(&mut self.choices).unwrap();
                *taken = (*taken + random.usize(1..*count)) % *count;
                name
            }
        }
    }

    fn fill(&self, template: &str) -> String {
        let parts = template.split(['«', '»']).enumerate();
        String::from_iter(parts.map(|(at, part)| match part.split_once(':') {
            Some((name, all)) if at % 2 == 1 => all.split('¦').nth(self.choices[name].0).unwrap(),
            _ => part,
        }))
    }

    fn source(&self) -> String {
        let top_level = |is_second: bool| {
            let here = self.layout.iter().filter(|it| it.1 == is_second);
            String::from_iter(here.map(|it| self.fill(self.features[it.0].top_level)))
        };
        let before = String::from_iter(self.features.iter().map(|it| self.fill(it.before)));
        let after = String::from_iter(self.features.iter().map(|it| self.fill(it.after)));
        let wait = self.fill(WAIT);
        let body = format!("\nout = []\n{before}{wait}{after}return out").replace('\n', "\n    ");
        format!(
            "from parts import *\n{}def main():{body}\n# parts.py\n{}",
            top_level(false),
            top_level(true)
        )
    }
}

#[test]
fn a_correction_of_what_is_yet_to_run_gives_the_result_of_a_fresh_run_or_is_refused() {
    let (features, mut accepted, mut refused, mut wrong) = (features(), 0, 0, Vec::new());
    // Of those that are refused, the ones that go on rightly with `--keep-values`.
    let mut vouched = 0;
    for seed in 0..setting("WAYPOINT_MIGRATIONS", 60) {
        let mut random = Rng::with_seed(seed);
        let first = Version::random(&features, &mut random);
        let old = build("job.py", &first.source());
        let mut machine = launch(&old, "[]");
        assert_eq!(step(&mut machine), None, "{}", first.source());
        for _ in 0..CORRECTIONS_PER_PROGRAM {
            let mut second = first.clone();
            let edits = Vec::from_iter((0..random.usize(1..=3)).map(|_| second.edit(&mut random)));
            let new = build("job.py", &second.source());
            let expected = finish(launch(&new, "[]"));
            assert!(expected.starts_with('['), "{expected}\n{}", second.source());
            let migration =
                || Migration::new(old.clone(), new.clone(), waypoint_compiler::statements);
            let outcome = match finish_with(&machine, &migration(), &new) {
                // These edits do leave the agent's values right.
                Err(it)
                    if is_by_the_rule(&it) && edits.iter().all(|name| name.starts_with('+')) =>
                {
                    finish_with(&machine, &migration().keeping_values(true), &new)
                }
                outcome => outcome,
            };
            println!("seed {seed}, {edits:?}: {:?}", outcome.as_ref().map(|it| *it == expected));
            match outcome {
                Ok(result) if result == expected => accepted += 1,
                Err(_) if edits.iter().any(|name| !name.starts_with('+')) => {
                    refused += 1;
                    let outcome = finish_with(&machine, &migration().keeping_values(true), &new);
                    vouched += i32::from(outcome == Ok(expected));
                }
                other => wrong.push(format!("seed {seed}, {edits:?}: {other:?}, not {expected}")),
            }
        }
    }
    println!(
        "{accepted} accepted, {refused} refused ({vouched} needlessly), and {} wrong",
        wrong.len()
    );
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
    assert!(2 * accepted > refused && refused > 0);
    assert!(accepted + vouched > refused - vouched);
}
