//! A launch's output, and its order.
//!
//! Letters from different places reach the home in any order, and a line may follow from another agent's line through
//! a row, which the home never sees. So each letter has a [`Stamp`], and a line's stamp is greater than that of every
//! line that may have caused it. Readers of a running launch get the lines as they are read. The outcome has them
//! sorted by stamp.
//!
//! A place can be lost with some of a machine's letters. Their lines, and all that followed from them, have greater
//! stamps than the machine's last letter before them, or than its birth. The least such stamp is the *gap*. Lines up
//! to the gap lack no cause, and later lines are shown apart.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::agent::post::Post;
use crate::agent::report::Outcome;
use crate::common::sizes;
use crate::ids::{AgentId, Stamp};

pub(crate) const OUTPUT_BYTES_MAX: usize = 64 << 20;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Printed {
    /// In the order in which the home has read it.
    pub text: String,
    pub(crate) pieces: Vec<Piece>,
    /// `None` until an agent or a letter is lost.
    pub(crate) losses: Option<Box<Losses>>,
}

/// What one step has printed. It begins in the text where the piece before it ends.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Piece {
    pub machine: AgentId,
    pub stamp: Stamp,
    pub end: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Losses {
    /// The gap that machines have left which are not in `marks`.
    pub gap: Option<Stamp>,
    /// Set once the home no longer reads letters in order: how far it had read each machine's.
    pub marks: Option<BTreeMap<AgentId, Mark>>,
    /// How much of the text there was then. The rest is shown only with the outcome.
    pub streamed_bytes: usize,
    /// The letters that have come since, by machine and number.
    pub later: BTreeMap<(AgentId, u64), Summary>,
}

/// How many of a machine's letters have been read without a break, and the stamp of the last, or else of its birth.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    pub letters: u64,
    pub stamp: Stamp,
}

impl Mark {
    pub const ENDED: Mark = Mark { letters: u64::MAX, stamp: Stamp(u64::MAX) };
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    stamp: Stamp,
    /// The machines that it announces, and whether each was spawned.
    announced: Vec<(AgentId, bool)>,
    is_last: bool,
}

/// The machines that these posts announce, and whether each was spawned by this very step. Any other has left its
/// caller earlier, so it is only known to follow the caller's previous letter.
pub fn announced(posts: &[Post]) -> impl Iterator<Item = (AgentId, bool)> {
    posts.iter().enumerate().filter_map(|(index, post)| {
        let Post::Parted { agent } = *post else { return None };
        Some((
            agent,
            matches!(posts[..index].last(), Some(Post::Born { agent: it, .. }) if *it == agent),
        ))
    })
}

/// The output of a launch that has ended. See the fields of [`Outcome`].
pub struct Sorted {
    pub output: String,
    pub after_gap_bytes: usize,
    pub arrival: Vec<(usize, usize)>,
}

impl Printed {
    /// The inverse of [`Printed::into_sorted`]. Each part's position serves as its stamp.
    pub(crate) fn of_outcome(outcome: &Outcome) -> Printed {
        let (mut printed, gap) = (Printed::default(), outcome.output_around_gap().0.len());
        let whole = outcome.arrival.is_empty().then_some((0, outcome.output.len()));
        for (start, end) in outcome.arrival.iter().copied().chain(whole) {
            for part in [start..end.min(gap), start.max(gap)..end] {
                let stamp = Stamp(part.end as u64);
                printed.append(AgentId::FIRST, stamp, outcome.output.get(part).unwrap_or_default());
            }
        }
        printed.note_gap(Stamp(gap as u64));
        printed
    }

    /// For text that has no stamps.
    pub(crate) fn around_gap(before: &str, after: &str) -> Printed {
        let mut printed = Printed::default();
        printed.append(AgentId::FIRST, Stamp::NONE, before);
        if !after.is_empty() {
            printed.note_gap(Stamp::NONE);
            printed.append(AgentId::FIRST, Stamp(1), after);
        }
        printed
    }

    pub(crate) fn size_bytes(&self) -> usize {
        let marks = self.marks().map_or(0, BTreeMap::len);
        self.text.len() + (self.pieces.len() + marks) * sizes::LETTER_COUNT
    }

    /// Whether it says nothing of any letter.
    pub(crate) fn is_blank(&self) -> bool {
        self.text.is_empty() && self.marks().is_none_or(BTreeMap::is_empty)
    }

    fn marks(&self) -> Option<&BTreeMap<AgentId, Mark>> {
        self.losses.as_ref()?.marks.as_ref()
    }

    /// What readers may see before the launch has ended.
    pub(crate) fn streamed(&self) -> &str {
        let losses = self.losses.as_ref().filter(|it| it.marks.is_some());
        losses.map_or(&self.text, |it| self.text.get(..it.streamed_bytes).unwrap_or_default())
    }

    fn spans(&self) -> impl Iterator<Item = (Piece, Range<usize>)> {
        self.pieces
            .iter()
            .scan(0, |start, it| Some((*it, std::mem::replace(start, it.end)..it.end)))
    }

    fn print(&mut self, machine: AgentId, stamp: Stamp, text: &str) {
        if self.text.len() <= OUTPUT_BYTES_MAX {
            self.append(machine, stamp, text);
        }
    }

    pub(crate) fn append(&mut self, machine: AgentId, stamp: Stamp, text: &str) {
        if !text.is_empty() {
            self.text += text;
            self.pieces.pop_if(|last| (last.machine, last.stamp) == (machine, stamp));
            self.pieces.push(Piece { machine, stamp, end: self.text.len() });
        }
    }

    /// Adds the output that has followed. Only that may have had losses.
    pub(crate) fn extend(&mut self, later: &Printed) {
        for (piece, span) in later.spans() {
            self.append(piece.machine, piece.stamp, later.text.get(span).unwrap_or_default());
        }
        self.losses.clone_from(&later.losses);
    }

    /// Notes that a machine was lost after a letter with this stamp.
    pub(crate) fn note_gap(&mut self, stamp: Stamp) {
        let losses = self.losses.get_or_insert_default();
        if losses.marks.is_none() {
            losses.gap = losses.gap.into_iter().chain([stamp]).min();
        }
    }

    /// Notes that the home stops reading letters in order, unless it has already.
    pub(crate) fn stop_at(&mut self, marks: BTreeMap<AgentId, Mark>) {
        let losses = self.losses.get_or_insert_default();
        if losses.marks.is_none() {
            (losses.marks, losses.streamed_bytes) = (Some(marks), self.text.len());
        }
    }

    /// Takes the output of a letter that comes after [`Printed::stop_at`]. A lost home may have read it already.
    pub(crate) fn read_later(
        &mut self,
        machine: AgentId,
        number: u64,
        stamp: Stamp,
        posts: &[Post],
    ) {
        if self.marks().and_then(|it| it.get(&machine)).is_some_and(|it| number < it.letters)
            || self.losses.as_ref().is_some_and(|it| it.later.contains_key(&(machine, number)))
        {
            return;
        }
        for post in posts {
            if let Post::Output(text) = post {
                // A letter of an earlier release has no stamp, and must not come before the gap.
                self.print(machine, stamp.max(Stamp(1)), text);
            }
        }
        let is_last =
            posts.iter().any(|it| matches!(it, Post::Ended { agent, .. } if *agent == machine));
        let summary = Summary { stamp, announced: announced(posts).collect(), is_last };
        self.losses.get_or_insert_default().later.insert((machine, number), summary);
    }

    /// Adds what another replica of a lost home had read, and this one had not.
    pub(crate) fn merge(&mut self, other: Printed) {
        let (own, others) = (self.unstamped(), other.unstamped());
        if let Some(rest) = others.strip_prefix(&own) {
            self.print(AgentId::FIRST, Stamp::NONE, rest);
        } else if !own.starts_with(&others) {
            self.losses.get_or_insert_default().gap = Some(Stamp::NONE);
        }
        // No two steps of one machine print with the same stamp.
        let known = BTreeSet::from_iter(self.pieces.iter().map(|it| (it.machine, it.stamp)));
        for (Piece { machine, stamp, .. }, span) in other.spans() {
            if stamp != Stamp::NONE && !known.contains(&(machine, stamp)) {
                self.print(machine, stamp, other.text.get(span).unwrap_or_default());
            }
        }
        let (own, other) = (self.losses.get_or_insert_default(), other.losses.unwrap_or_default());
        own.gap = own.gap.into_iter().chain(other.gap).min();
        own.later.extend(other.later);
        for (machine, mark) in other.marks.into_iter().flatten() {
            let own = own.marks.get_or_insert_default().entry(machine).or_default();
            *own = mark.max(*own);
        }
    }

    /// What an earlier release has printed.
    fn unstamped(&self) -> String {
        let spans = self.spans().filter(|(piece, _)| piece.stamp == Stamp::NONE);
        spans.filter_map(|(_, span)| self.text.get(span)).collect()
    }

    fn gap(&self) -> Option<Stamp> {
        let losses = self.losses.as_deref()?;
        let mut open = Vec::from_iter(losses.marks.iter().flatten().map(|(id, mark)| (*id, *mark)));
        let (mut later, mut gap) = (losses.later.clone(), losses.gap);
        let mut met: BTreeSet<AgentId> = open.iter().map(|it| it.0).collect();
        while let Some((machine, mark)) = open.pop() {
            let Some(next) = later.remove(&(machine, mark.letters)) else {
                gap = gap.into_iter().chain([mark.stamp]).min();
                continue;
            };
            for (child, is_spawned) in next.announced.into_iter().filter(|it| met.insert(it.0)) {
                open.push((
                    child,
                    Mark { letters: 0, stamp: if is_spawned { next.stamp } else { mark.stamp } },
                ));
            }
            if !next.is_last {
                open.push((
                    machine,
                    Mark { letters: mark.letters.saturating_add(1), stamp: next.stamp },
                ));
            }
        }
        gap
    }

    pub(crate) fn into_sorted(self) -> Sorted {
        let gap = self.gap();
        let is_after_gap = |piece: &Piece| gap.is_some_and(|gap| piece.stamp > gap);
        let after_gap_bytes =
            self.spans().filter(|it| is_after_gap(&it.0)).map(|it| it.1.len()).sum();
        if self.pieces.is_sorted_by_key(|it| it.stamp) {
            return Sorted { output: self.text, after_gap_bytes, arrival: Vec::new() };
        }
        let mut spans: Vec<_> = self.spans().enumerate().collect();
        spans.sort_by_key(|(_, (piece, _))| piece.stamp);
        let mut output = String::with_capacity(self.text.len());
        let mut arrival = vec![(0, 0); spans.len()];
        for (index, (_, span)) in spans {
            let start = output.len();
            output += self.text.get(span).unwrap_or_default();
            arrival[index] = (start, output.len());
        }
        arrival.dedup_by(|next, run| {
            let is_adjacent = run.1 == next.0;
            run.1 = if is_adjacent { next.1 } else { run.1 };
            is_adjacent
        });
        Sorted { output, after_gap_bytes, arrival }
    }
}
