//! Checking that a call of the new code is in the branch that the agent took.
//!
//! It is if the same tests lead to it, with the same outcomes. If a correction has changed those tests, the call is taken
//! only if no other branch, and no other function, has one that could be meant.

use std::collections::BTreeSet;

use super::operands::{hash, successors};
use super::position::Outline;
use super::statements::{Statement, callee};
use crate::bytecode::{Code, Comparison, Op};

/// What is tested, and whether it is true.
type Test = (u64, bool);

/// A call, with the ops that come before it and after it in one round of any loop.
struct Branch<'a> {
    outline: &'a Outline<'a>,
    pc: usize,
    is_on_path: Vec<bool>,
}

/// `edited` gives both versions of each other function that the correction has changed or added.
pub fn check_branch<'a>(
    (old, from): (&Outline, usize),
    (new, to): (&Outline, usize),
    edited: impl Iterator<Item = (Option<Outline<'a>>, Outline<'a>)>,
) -> Result<(), String> {
    let (was, is) = (Branch::of(old, from), Branch::of(new, to));
    let (old_tests, new_tests) = (was.tests(), is.tests());
    if old_tests == new_tests {
        return Ok(());
    }
    let is_reversed = |&(test, outcome): &Test| {
        new_tests.contains(&(test, !outcome)) && !old_tests.contains(&(test, !outcome))
    };
    let ([followed, was_aside], [follows, is_aside]) = (was.statements(), is.statements());
    let fit = |branch: &Branch| {
        let [next, _] = branch.statements();
        (&next & &followed).len() as isize - (&next & &was_aside).len() as isize
    };
    let own_fit = fit(&is);
    let has_rival = |before: Option<&Outline>, now: &Outline, own: Option<&Branch>| {
        let known = before.map(|it| was.calls_like_it(it)).unwrap_or_default();
        let calls = was.calls_like_it(now);
        let twins = |calls: &[(usize, bool)]| calls.iter().filter(|it| it.1).count();
        let has_new_twin = twins(&calls) > twins(&known);
        let mut others = calls.iter().filter(|it| own.is_none_or(|own| !own.is_on_path[it.0]));
        (own.is_some() || calls.len() > known.len())
            && others.any(|&(pc, is_twin)| {
                is_twin && has_new_twin || fit(&Branch::of(now, pc)) >= own_fit
            })
    };
    // The agent's own call may have become one of another function.
    let old_calls = BTreeSet::from_iter(calls(old).map(|pc| old.signature(pc)));
    let has_new_call_aside =
        calls(new).any(|pc| !is.is_on_path[pc] && !old_calls.contains(&new.signature(pc)));
    if old_tests.difference(&new_tests).any(is_reversed)
        || !followed.is_disjoint(&is_aside) && has_new_call_aside
        || !was_aside.is_disjoint(&follows) && !new_tests.is_subset(&old_tests)
        || has_rival(Some(old), new, Some(&is))
        || { edited }.any(|(before, now)| has_rival(before.as_ref(), &now, None))
    {
        return Err(format!(
            "other conditions lead to the call on line {} of the new code, so that may not be the branch that it took",
            new.code.lines[to]
        ));
    }
    Ok(())
}

/// For each op, whether one round of a loop, or one call without a loop, can run both it and this one.
pub fn on_one_path(code: &Code, at: usize) -> Vec<bool> {
    let count = code.ops.len();
    let onward = |pc| successors(code, pc).filter(move |it| (pc + 1..count).contains(it));
    let mut is_on_path = vec![false; count];
    is_on_path[at] = true;
    for pc in (0..at).rev() {
        is_on_path[pc] = onward(pc).any(|next| is_on_path[next]);
    }
    for pc in at..count {
        if is_on_path[pc] {
            onward(pc).for_each(|next| is_on_path[next] = true);
        }
    }
    is_on_path
}

fn calls(outline: &Outline) -> impl Iterator<Item = usize> {
    (0..outline.code.ops.len()).filter(|pc| callee(outline, *pc).is_some())
}

impl<'a> Branch<'a> {
    fn of(outline: &'a Outline<'a>, at: usize) -> Branch<'a> {
        Branch { outline, pc: at, is_on_path: on_one_path(outline.code, at) }
    }

    /// Those of which only one outcome leads to the call.
    fn tests(&self) -> BTreeSet<Test> {
        let leads_here = |pc: usize| pc <= self.pc && self.is_on_path[pc];
        let test = |pc: usize| {
            let (if_true, if_false) = match self.outline.code.ops[pc] {
                Op::JumpIfTrue(target) => (target as usize, pc + 1),
                Op::JumpIfFalse(target) => (pc + 1, target as usize),
                _ => return None,
            };
            (leads_here(if_true) != leads_here(if_false)).then_some(())?;
            self.without_negation(pc, leads_here(if_true))
        };
        (0..self.pc).filter(|pc| leads_here(*pc)).filter_map(test).collect()
    }

    /// The test of this op's operand, spelled so that `a != b` is the opposite of `a == b`.
    fn without_negation(&self, mut pc: usize, mut outcome: bool) -> Option<Test> {
        use Comparison::*;
        let ops = &self.outline.code.ops;
        while ops[pc.checked_sub(1)?] == Op::Not {
            (pc, outcome) = (pc - 1, !outcome);
        }
        let (relation, is_negated) = match ops[pc - 1] {
            Op::Is(is_negated) => ("is", is_negated),
            Op::Contains(is_negated) => ("in", is_negated),
            Op::Compare(it @ (Equal | NotEqual)) => ("==", it == NotEqual),
            Op::Compare(it @ (Less | GreaterOrEqual)) => ("<", it != Less),
            Op::Compare(it @ (Greater | LessOrEqual)) => (">", it != Greater),
            _ => return Some((self.outline.split(pc).1.first()?.meaning, outcome)),
        };
        let compared = Vec::from_iter(self.outline.split(pc - 1).1.iter().map(|it| it.meaning));
        Some((hash((relation, compared)), outcome != is_negated))
    }

    /// The meanings of the statements that follow the call, and of those that only other branches have.
    fn statements(&self) -> [BTreeSet<u64>; 2] {
        let [mut before, mut after, mut aside] = <[BTreeSet<u64>; 3]>::default();
        for it in Statement::all(self.outline) {
            let side = if it.pc < self.pc { &mut before } else { &mut after };
            if self.is_on_path[it.pc] { side } else { &mut aside }.insert(it.meaning);
        }
        aside.retain(|it| !after.contains(it) && !before.contains(it));
        [after, aside]
    }

    /// The ops of a function that could do what this call does, each with whether it has the same first argument.
    fn calls_like_it(&self, other: &Outline) -> Vec<(usize, bool)> {
        let describe = |outline: &Outline, pc: usize| {
            let first = if let Op::CallMethod(_) = outline.code.ops[pc] { 2 } else { 1 };
            match callee(outline, pc) {
                Some(callee) => (callee, outline.split(pc).1.get(first).copied()),
                None => (outline.signature(pc), None),
            }
        };
        let (called, own) = describe(self.outline, self.pc);
        let like = |pc: usize| {
            let (_, first) = Some(describe(other, pc)).filter(|it| it.0 == called)?;
            let is_twin = first.map(|it| it.meaning) == own.map(|it| it.meaning);
            let are_fixed = [first, own].iter().all(|it| it.is_some_and(|it| it.fixed.is_some()));
            (is_twin || !are_fixed).then_some((pc, is_twin))
        };
        (0..other.code.ops.len()).filter_map(like).collect()
    }
}
