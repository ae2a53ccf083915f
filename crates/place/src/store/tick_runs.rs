//! How a [`NameSet`](super::name_set::NameSet) keeps the names of ticks: those that are evenly spaced take the room of one.
//!
//! A *run* is stored among the set's numbered ranges, under a key that no numbered name has: its stem ends in a digit
//! other than 0, although its number is short. No two runs of a schedule overlap.

use super::ranges::Ranges;
use crate::common::tick_names::TickName;
use crate::ids::Name;

const STEM_END: char = '1';
/// A numbered name has such a stem only if its number has all its 18 digits.
const FIRST_MAX: u64 = 10_u64.pow(17) - 1;

#[derive(Clone, Copy, Debug)]
struct Run {
    first: u64,
    /// In seconds. It is 0 in a run of one tick.
    step: u32,
    steps: u32,
}

impl Run {
    fn stored(first: u64, value: u64) -> Run {
        Run { first, step: (value >> u32::BITS) as u32, steps: value as u32 }
    }

    fn new(first: u64, step: u32, steps: u32) -> Run {
        Run { first, step: if steps == 0 { 0 } else { step }, steps }
    }

    fn tick(self, number: u32) -> u64 {
        self.first.saturating_add(u64::from(self.step) * u64::from(number))
    }

    fn last(self) -> u64 {
        self.tick(self.steps)
    }

    /// The number of its last tick up to this time, which is not before its first.
    fn number_at(self, time: u64) -> u32 {
        ((time - self.first) / u64::from(self.step.max(1))).min(self.steps.into()) as u32
    }

    fn followed_by(self, next: Run) -> Option<Run> {
        let step = u32::try_from(next.first.checked_sub(self.last())?).ok()?;
        let steps = self.steps.checked_add(next.steps)?.checked_add(1)?;
        [self, next].iter().all(|it| it.steps == 0 || it.step == step).then_some(Run {
            first: self.first,
            step,
            steps,
        })
    }
}

pub fn stem_of(tick: TickName<'_>) -> Name {
    smol_str::format_smolstr!("{}{STEM_END}", tick.schedule)
}

pub fn is_run(stem: &str, first: u64) -> bool {
    first <= FIRST_MAX && stem.ends_with(STEM_END)
}

/// The names in the run that has this key and value.
pub fn names(stem: Name, first: u64, value: u64) -> impl Iterator<Item = Name> {
    let run = Run::stored(first, value);
    (0..=run.steps).map(move |number| {
        TickName { schedule: &stem[..stem.len() - 1], due: run.tick(number) as i64 }.batch()
    })
}

pub fn contains(ranges: &Ranges, tick: TickName<'_>) -> bool {
    let (stem, due) = (stem_of(tick), tick.due as u64);
    let run = ranges.down_from(&stem, due).next().map(|(first, it)| Run::stored(first, it));
    run.is_some_and(|run| run.tick(run.number_at(due)) == due)
}

/// Adds a tick that is not there yet. Returns how many runs it has taken out, and how many it has put in.
pub fn insert(ranges: &mut Ranges, tick: TickName<'_>) -> (usize, usize) {
    let (stem, due) = (stem_of(tick), tick.due as u64);
    let read = |(first, value)| Run::stored(first, value);
    // The tick may divide the run before it, whose parts may then join their other neighbours.
    let mut near = Vec::from_iter(ranges.down_from(&stem, due).take(2).map(read));
    near.extend(ranges.first_within(&stem, due, FIRST_MAX).map(read));
    let mut parts = vec![Run::new(due, 0, 0)];
    for run in &near {
        ranges.remove(&stem, run.first);
        if (run.first..run.last()).contains(&due) {
            let before = run.number_at(due);
            parts.push(Run::new(run.first, run.step, before));
            parts.push(Run::new(run.tick(before + 1), run.step, run.steps - before - 1));
        } else {
            parts.push(*run);
        }
    }
    parts.sort_by_key(|run| run.first);
    parts.dedup_by(|next, run| run.followed_by(*next).map(|joined| *run = joined).is_some());
    for run in &parts {
        ranges.insert(&stem, run.first, u64::from(run.step) << u32::BITS | u64::from(run.steps));
    }
    (near.len(), parts.len())
}
