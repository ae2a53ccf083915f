//! Runs the code that CPython's `re._compiler` writes, by backtracking.
//!
//! The choices that have yet to be tried are on a stack of its own, so it never recurses. Every step is paid
//! for, and so is the stack's memory. The code may be hostile: a word that is missing reads as `FAILURE`.
//! Positions are offsets in bytes, which for a string are in UTF-8.

use smallvec::{SmallVec, smallvec};

use super::classes::{Case, ascii_run, in_set, is_word};
use super::{Code, Subject, op};
use crate::error::Result;
use crate::heap::Heap;

/// A step of the matcher costs about this fraction of an instruction.
const STEPS_PER_FUEL: usize = 2;
const STEPS_BETWEEN_CHECKS: usize = 1 << 12;
/// What a choice or a repetition counts for against the memory budget.
const ENTRY_BYTES: usize = 40;
const FIRST_TEST_DISTANCE_MAX: usize = 4;
const UNBOUNDED: u32 = u32::MAX;

pub struct Matcher<'a> {
    heap: &'a Heap,
    code: Code<'a>,
    subject: Subject<'a>,
    /// The start and end of each group.
    marks: SmallVec<[Option<usize>; 8]>,
    pub last_group: Option<u32>,
    choices: SmallVec<[(Choice, State); 12]>,
    /// The positions in `choices` of the assertions and atomic groups that are open.
    barriers: Vec<usize>,
    repetitions: Vec<Repetition>,
    /// Not yet paid for.
    pub steps: usize,
}

#[derive(Clone, Copy)]
struct State {
    pc: usize,
    at: usize,
    /// The innermost repetition under way.
    repetition: Option<u32>,
}

/// One round of a repeated group. It never changes, so a choice can go back to it.
#[derive(Clone, Copy)]
struct Repetition {
    /// Where its `REPEAT` is.
    pc: usize,
    count: u32,
    /// Where this round began. A round that matches nothing is the last.
    began_at: Option<usize>,
    outer: Option<u32>,
}

/// What to do with a saved state when matching fails.
#[derive(Clone, Copy)]
enum Choice {
    Resume,
    /// The state is at the length of an alternative.
    Alternative,
    /// Give back one character, unless that would pass this position.
    Fewer(usize),
    /// Take one more character. The state is at the `MIN_REPEAT_ONE`, which has taken so many.
    More(u32),
    /// Try another round of a lazy repetition.
    AnotherRound,
    /// The state is at the instruction that opened it. A possessive repetition has made so many rounds.
    Barrier(u32),
    /// Not a choice: it undoes a `MARK`.
    Unmark {
        index: u32,
        was_set: bool,
    },
}

impl<'a> Matcher<'a> {
    #[inline(always)]
    pub fn new(heap: &'a Heap, code: Code<'a>, subject: Subject<'a>, groups: usize) -> Matcher<'a> {
        let (marks, last_group) = (smallvec![None; 2 * groups], None);
        let (choices, barriers, repetitions) = Default::default();
        Matcher { heap, code, subject, marks, last_group, choices, barriers, repetitions, steps: 0 }
    }

    #[inline]
    pub fn count_step(&mut self) -> Result<()> {
        self.steps += 1;
        if self.steps > STEPS_BETWEEN_CHECKS { self.pay() } else { Ok(()) }
    }

    pub fn pay(&mut self) -> Result<()> {
        self.heap.charge(std::mem::take(&mut self.steps) / STEPS_PER_FUEL)?;
        self.heap.reserve((self.choices.len() + self.repetitions.len()).saturating_mul(ENTRY_BYTES))
    }

    /// Where the first acceptable match that starts at this position ends. If there is none, no mark is set.
    pub fn run(&mut self, at: usize, may_end_at: impl Fn(usize) -> bool) -> Result<Option<usize>> {
        self.repetitions.clear();
        let mut next = Some(State { pc: 0, at, repetition: None });
        loop {
            self.count_step()?;
            next = match next {
                Some(state)
                    if self.code.word(state.pc) == op::SUCCESS && self.barriers.is_empty() =>
                {
                    if may_end_at(state.at) {
                        return Ok(Some(state.at));
                    }
                    None
                }
                Some(state) => self.step(state)?,
                None => match self.choices.pop() {
                    Some((choice, state)) => self.retry(choice, state),
                    None => return Ok(None),
                },
            };
        }
    }

    /// An instruction that tests one position, and must pass wherever the code from `pc` on matches.
    #[inline]
    pub fn first_test(&self, mut pc: usize) -> Option<usize> {
        for _ in 0..FIRST_TEST_DISTANCE_MAX {
            pc = match self.code.word(pc) {
                op::MARK => pc + 2,
                op::REPEAT_ONE if self.code.word(pc + 2) > 0 => pc + 4,
                op::AT | op::LITERAL | op::LITERAL_UNI_IGNORE | op::IN | op::IN_UNI_IGNORE => {
                    return Some(pc);
                }
                _ => break,
            };
        }
        None
    }

    #[inline]
    pub fn passes(&mut self, test: usize, at: usize) -> bool {
        match self.code.word(test) {
            op::AT => self.is_at(self.code.word(test + 1), at),
            _ => self.one(test, at).is_some(),
        }
    }

    /// Runs one instruction. `None` means that it failed.
    #[inline]
    fn step(&mut self, state: State) -> Result<Option<State>> {
        let (code, State { pc, at, repetition }) = (self.code, state);
        let go = |pc| Some(State { pc, ..state });
        let after = pc + 1 + code.word(pc + 1) as usize;
        Ok(match code.word(pc) {
            op::INFO | op::JUMP => go(after),
            op::AT => go(pc + 2).filter(|_| self.is_at(code.word(pc + 1), at)),
            op::MARK => self.mark(code.word(pc + 1), at).and(go(pc + 2)),
            op::BRANCH => self.retry(Choice::Alternative, State { pc: pc + 1, ..state }),
            kind @ (op::REPEAT_ONE | op::POSSESSIVE_REPEAT_ONE | op::MIN_REPEAT_ONE) => {
                let (least, most) = (code.word(pc + 2), code.word(pc + 3));
                let (count, least_at) = self.take(pc + 4, at, least)?;
                if count < least {
                    return Ok(None);
                }
                if kind == op::MIN_REPEAT_ONE {
                    self.choices.push((Choice::More(count), State { at: least_at, ..state }));
                    return Ok(Some(State { pc: after, at: least_at, repetition }));
                }
                let (_, at) = self.take(pc + 4, least_at, most.saturating_sub(least))?;
                let next = State { pc: after, at, repetition };
                if kind == op::REPEAT_ONE && at > least_at {
                    self.choices.push((Choice::Fewer(least_at), next));
                }
                Some(next)
            }
            op::REPEAT => {
                let repetition =
                    self.add(Repetition { pc, count: 0, began_at: None, outer: repetition });
                Some(State { pc: after, at, repetition })
            }
            kind @ (op::MAX_UNTIL | op::MIN_UNTIL) => self.end_round(state, kind == op::MAX_UNTIL),
            op::ASSERT | op::ASSERT_NOT => {
                self.open(0, state);
                let behind = code.word(pc + 2) as usize;
                self.steps += behind.min(at);
                let start = (0..behind).try_fold(at, |at, _| Some(self.subject.before(at)?.1));
                start.map(|at| State { pc: pc + 3, at, repetition })
            }
            op::ATOMIC_GROUP => {
                self.open(0, state);
                go(pc + 2)
            }
            op::POSSESSIVE_REPEAT => self.possess(0, state),
            op::SUCCESS => self.close(at),
            op::GROUPREF_EXISTS => match self.group(code.word(pc + 1)) {
                Some(_) => go(pc + 3),
                None => go(pc + 1 + code.word(pc + 2) as usize),
            },
            kind @ (op::GROUPREF
            | op::GROUPREF_IGNORE
            | op::GROUPREF_LOC_IGNORE
            | op::GROUPREF_UNI_IGNORE) => {
                let at = self.repeat_group(code.word(pc + 1), at, Case::of(kind));
                at.map(|at| State { pc: pc + 2, at, repetition })
            }
            kind => {
                let is_set =
                    matches!(kind, op::IN | op::IN_IGNORE | op::IN_LOC_IGNORE | op::IN_UNI_IGNORE);
                let pc_after =
                    if is_set { after } else { pc + 2 - usize::from(kind <= op::ANY_ALL) };
                self.one(pc, at).map(|at| State { pc: pc_after, at, repetition })
            }
        })
    }

    fn retry(&mut self, choice: Choice, state: State) -> Option<State> {
        let (code, State { pc, at, .. }) = (self.code, state);
        let after = pc + 1 + code.word(pc + 1) as usize;
        match choice {
            Choice::Resume => Some(state),
            Choice::Alternative => {
                let length = Some(code.word(pc) as usize).filter(|length| *length > 0)?;
                self.choices.push((choice, State { pc: pc + length, ..state }));
                Some(State { pc: pc + 1, ..state })
            }
            Choice::Fewer(least_at) => {
                let state = State { at: self.subject.before(at)?.1, ..state };
                if state.at > least_at {
                    self.choices.push((choice, state));
                }
                Some(state)
            }
            Choice::More(count) => {
                let at = self.one(pc + 4, at).filter(|_| count < code.word(pc + 3))?;
                self.choices.push((Choice::More(count + 1), State { at, ..state }));
                Some(State { pc: after, at, ..state })
            }
            Choice::AnotherRound => self.begin_round(state, Some(at)),
            Choice::Barrier(rounds) => {
                self.barriers.pop();
                match code.word(pc) {
                    op::ASSERT_NOT => Some(State { pc: after, ..state }),
                    op::POSSESSIVE_REPEAT if rounds >= code.word(pc + 2) => {
                        Some(State { pc: after + 1, ..state })
                    }
                    _ => None,
                }
            }
            Choice::Unmark { index, was_set } => {
                (self.marks[index as usize], self.last_group) =
                    (was_set.then_some(at), state.repetition);
                None
            }
        }
    }

    fn mark(&mut self, index: u32, at: usize) -> Option<()> {
        let old = self.marks.get_mut(index as usize)?.replace(at);
        // The state's fields hold the old mark and the old last group.
        let saved = State { pc: 0, at: old.unwrap_or(0), repetition: self.last_group };
        self.choices.push((Choice::Unmark { index, was_set: old.is_some() }, saved));
        if index % 2 == 1 {
            self.last_group = Some(index / 2 + 1);
        }
        Some(())
    }

    fn add(&mut self, repetition: Repetition) -> Option<u32> {
        self.repetitions.push(repetition);
        Some(self.repetitions.len() as u32 - 1)
    }

    /// Chooses between another round and what follows the repetition.
    fn end_round(&mut self, state: State, is_greedy: bool) -> Option<State> {
        let Repetition { pc, count, began_at, outer } =
            self.repetitions[state.repetition? as usize];
        if count < self.code.word(pc + 2) {
            return self.begin_round(state, began_at);
        }
        let following = State { pc: state.pc + 1, at: state.at, repetition: outer };
        if count >= self.code.word(pc + 3) || began_at == Some(state.at) {
            return Some(following);
        }
        if is_greedy {
            self.choices.push((Choice::Resume, following));
            return self.begin_round(state, Some(state.at));
        }
        self.choices.push((Choice::AnotherRound, state));
        Some(following)
    }

    fn begin_round(&mut self, state: State, began_at: Option<usize>) -> Option<State> {
        let last = self.repetitions[state.repetition? as usize];
        let repetition =
            self.add(Repetition { count: last.count.saturating_add(1), began_at, ..last });
        Some(State { pc: last.pc + 4, at: state.at, repetition })
    }

    fn open(&mut self, rounds: u32, state: State) {
        self.barriers.push(self.choices.len());
        self.choices.push((Choice::Barrier(rounds), state));
    }

    /// Begins the next round of a possessive repetition, if it may have one.
    fn possess(&mut self, rounds: u32, state: State) -> Option<State> {
        if rounds >= self.code.word(state.pc + 3) {
            return Some(State {
                pc: state.pc + 2 + self.code.word(state.pc + 1) as usize,
                ..state
            });
        }
        self.open(rounds, state);
        Some(State { pc: state.pc + 4, ..state })
    }

    /// The innermost assertion or atomic group has matched up to here. Its choices are dropped.
    fn close(&mut self, at: usize) -> Option<State> {
        let first = self.barriers.pop()?;
        let (Choice::Barrier(rounds), opened) = self.choices[first] else { return None };
        self.steps += self.choices.len() - first;
        let mut kept = first;
        for at in first..self.choices.len() {
            if matches!(self.choices[at].0, Choice::Unmark { .. }) {
                self.choices.swap(kept, at);
                kept += 1;
            }
        }
        self.choices.truncate(kept);
        let pc = opened.pc + 1 + self.code.word(opened.pc + 1) as usize;
        match self.code.word(opened.pc) {
            op::ASSERT => Some(State { pc, ..opened }),
            op::ATOMIC_GROUP => Some(State { pc, at, ..opened }),
            op::POSSESSIVE_REPEAT => {
                let is_stuck = at == opened.at && rounds >= self.code.word(opened.pc + 2);
                self.possess(if is_stuck { UNBOUNDED } else { rounds + 1 }, State { at, ..opened })
            }
            _ => None,
        }
    }

    pub fn group(&self, index: u32) -> Option<(usize, usize)> {
        let mark = |index| self.marks.get(index).copied().flatten();
        mark(2 * index as usize)
            .zip(mark(2 * index as usize + 1))
            .filter(|(start, end)| start <= end)
    }

    /// Matches a group's text again, and returns where that ends.
    fn repeat_group(&mut self, index: u32, mut at: usize, case: Case) -> Option<usize> {
        let (mut earlier, end) = self.group(index)?;
        while earlier < end {
            self.steps += 1;
            let (wanted, found);
            ((wanted, earlier), (found, at)) =
                (self.subject.after(earlier)?, self.subject.after(at)?);
            if case.lower(wanted) != case.lower(found) {
                return None;
            }
        }
        Some(at)
    }

    /// Takes up to so many characters that the instruction matches. Returns their count, and where they end.
    fn take(&mut self, pc: usize, mut at: usize, most: u32) -> Result<(u32, usize)> {
        let rest = self.subject.bytes.get(at..).unwrap_or_default();
        let rest = &rest[..rest.len().min(most as usize).min(STEPS_BETWEEN_CHECKS)];
        let run = ascii_run(self.code, pc, rest);
        let mut count = run as u32;
        (at, self.steps) = (at + run, self.steps + run);
        while count < most
            && let Some(next) = self.one(pc, at)
        {
            (count, at) = (count + 1, next);
            self.count_step()?;
        }
        Ok((count, at))
    }

    /// Where the next character ends, if the instruction matches it.
    #[inline(always)]
    fn one(&mut self, pc: usize, at: usize) -> Option<usize> {
        let (character, next) = self.subject.after(at)?;
        let matches = match self.code.word(pc) {
            op::LITERAL => character == self.code.word(pc + 1),
            op::IN => in_set(self.code, pc + 2, character, &mut self.steps),
            op::ANY => character != u32::from(b'\n'),
            kind => self.matches_otherwise(kind, pc, character),
        };
        matches.then_some(next)
    }

    fn matches_otherwise(&mut self, kind: u32, pc: usize, character: u32) -> bool {
        let (case, operand) = (Case::of(kind), self.code.word(pc + 1));
        let is_literal = || {
            case.lower(character) == operand
                || case == Case::Locale && case.upper(character) == operand
        };
        let mut has = |character| in_set(self.code, pc + 2, character, &mut self.steps);
        match kind {
            op::ANY_ALL => true,
            op::LITERAL_IGNORE | op::LITERAL_LOC_IGNORE | op::LITERAL_UNI_IGNORE => is_literal(),
            op::NOT_LITERAL
            | op::NOT_LITERAL_IGNORE
            | op::NOT_LITERAL_LOC_IGNORE
            | op::NOT_LITERAL_UNI_IGNORE => !is_literal(),
            op::IN_IGNORE | op::IN_UNI_IGNORE => has(case.lower(character)),
            op::IN_LOC_IGNORE => has(case.lower(character)) || has(case.upper(character)),
            _ => false,
        }
    }

    /// The tests are numbered as `ATCODES` is in `re._constants`.
    fn is_at(&self, test: u32, at: usize) -> bool {
        let text = self.subject.bytes;
        let is_boundary = |is_unicode| {
            let is_word = |it: Option<(u32, usize)>| it.is_some_and(|it| is_word(it.0, is_unicode));
            is_word(self.subject.before(at)) != is_word(self.subject.after(at))
        };
        match test {
            0 | 2 => at == 0,
            1 => at == 0 || text.get(at - 1) == Some(&b'\n'),
            3 | 8 | 10 => is_boundary(test == 10),
            4 | 9 | 11 => !text.is_empty() && !is_boundary(test == 11),
            5 => at == text.len() || text.get(at..) == Some(b"\n"),
            6 => at == text.len() || text.get(at) == Some(&b'\n'),
            _ => at == text.len(),
        }
    }
}
