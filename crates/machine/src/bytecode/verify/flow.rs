//! Finds the depth of the operand stack before each op, by following every edge once: to the next
//! op, to a jump's target, and to the handler that covers the op.

use std::collections::BTreeSet;

use super::{Depths, Flaw, ITEMS_MAX, VerifyError, require};
use crate::bytecode::{Code, Effect, Handler, Handling, Op};

struct Flow {
    depths: Depths,
    /// Ops that have been reached, with their depths, and whose own edges are still to be followed.
    pending: Vec<(usize, u32)>,
}

pub fn depths(code: &Code) -> Result<Depths, VerifyError> {
    let count = code.ops.len();
    let handlers = first_covering(count, &code.handlers, |each| (each.start, each.end));
    let handling = first_covering(count, &code.handling, |each| (each.start, each.end));
    let mut flow = Flow { depths: Depths { before: vec![None; count], max: 0 }, pending: vec![] };
    flow.reach(0, 0)?;
    while let Some((pc, depth)) = flow.pending.pop() {
        let op = code.ops[pc];
        flow.follow(op, pc, depth).map_err(|flaw| flaw.at(pc))?;
        flow.follow_raise(op, depth, handlers[pc], handling[pc]).map_err(|flaw| flaw.at(pc))?;
    }
    Ok(flow.depths)
}

impl Flow {
    fn reach(&mut self, pc: usize, depth: u64) -> Result<(), Flaw> {
        require(depth <= ITEMS_MAX as u64, Flaw::TooMany("operands"))?;
        let depth = depth as u32;
        let known = self.depths.before.get_mut(pc).ok_or(Flaw::FallsOffEnd)?;
        if let Some(known) = *known {
            return require(known == depth, Flaw::UnequalDepths(known, depth));
        }
        *known = Some(depth);
        self.depths.max = self.depths.max.max(depth);
        self.pending.push((pc, depth));
        Ok(())
    }

    fn follow(&mut self, op: Op, pc: usize, depth: u32) -> Result<(), Flaw> {
        let after = |effect: Effect| {
            let kept = u64::from(depth).checked_sub(effect.pops).ok_or(Flaw::Underflow)?;
            Ok(kept + effect.pushes)
        };
        let next_depth = after(op.effect())?;
        if op.falls_through() {
            self.reach(pc + 1, next_depth)?;
        }
        match op.jump() {
            Some((target, effect)) => self.reach(target as usize, after(effect)?),
            None => Ok(()),
        }
    }

    fn follow_raise(
        &mut self,
        op: Op,
        depth: u32,
        handler: Option<&Handler>,
        handling: Option<&Handling>,
    ) -> Result<(), Flaw> {
        if let Some(handler) = handler {
            self.reach(handler.target as usize, u64::from(handler.depth) + 1)?;
        }
        let Some(lost) = operands_lost_on_raise(op) else { return Ok(()) };
        let kept = u64::from(depth) - lost;
        let handler_fits = handler.is_none_or(|handler| u64::from(handler.depth) <= kept);
        // `Reraise` gives up the very exception that was being handled, and looks for no other.
        let handled_is_kept =
            op == Op::Reraise || handling.is_none_or(|handling| u64::from(handling.operand) < kept);
        require(handler_fits && handled_is_kept, Flaw::HandlerTooDeep)
    }
}

/// How many operands may be gone by the time that the op raises, or `None` if it never does. This
/// is less than the op's `pops` where it reaches down the stack only to look.
fn operands_lost_on_raise(op: Op) -> Option<u64> {
    use Op::*;
    match op {
        Const(_) | StoreLocal(_) | ClearLocal(_) | Pop | Copy(_) | Swap(_) | Jump(_) | Is(_) => {
            None
        }
        ListAppend(_) | SetAdd(_) | MatchException => Some(1),
        DictSet(_) => Some(2),
        _ => Some(op.effect().pops),
    }
}

/// For each op, the first entry whose range holds it. Each op is visited once, however the ranges
/// overlap.
fn first_covering<T>(
    op_count: usize,
    entries: &[T],
    range: impl Fn(&T) -> (u32, u32),
) -> Vec<Option<&T>> {
    let mut covering = vec![None; op_count];
    if entries.is_empty() {
        return covering;
    }
    let mut uncovered: BTreeSet<u32> = (0..op_count as u32).collect();
    for entry in entries {
        let (start, end) = range(entry);
        for pc in uncovered.extract_if(start..end, |_| true) {
            covering[pc as usize] = Some(entry);
        }
    }
    covering
}
