//! Whether a round of a loop ends by beginning the next one's work, which that one's cleanup then undoes:
//!
//! ```python
//! job = claim()
//! while job:
//!     try: ...
//!     finally: release(job)
//!     job = claim()   # the lookahead
//! ```
//!
//! An effect after the round's cleanup counts as a *lookahead* if the first round had one too, or if the round hands a variable on.

use super::trace::{Position, Round};
use crate::bytecode::{Constant, Op};
use crate::machine::Machine;
use crate::program::Routine;

impl Machine {
    /// Where the loop's frame stood as it began the round's lookahead. `wait` is in the next round.
    pub(super) fn lookahead_of(&self, round: &Round, wait: &[u32]) -> Option<Position> {
        let level = round.end.len() - 1;
        let routine = self.program().routine(self.frames[level].routine);
        let is_primed = |call| {
            let names = names_in_call(routine, call);
            names.is_some() && (0..*round.ops.start()).any(|pc| names_in_call(routine, pc) == names)
        };
        let mut calls = round.effective_ops.iter().copied();
        let call =
            calls.rfind(|it| is_primed(*it) || hands_on(routine, round, *it, wait[level]))?;
        Some([&wait[..level], &[call]].concat())
    }
}

/// The names and texts in the call that this op makes, if it makes one. Its other arguments may differ between rounds.
fn names_in_call(routine: &Routine, pc: u32) -> Option<Vec<Op>> {
    let (op, slots) = routine.slots_before(pc)?;
    if !matches!(op, Op::Call(_) | Op::CallMethod(_) | Op::CallKeywords(_) | Op::CallSpread) {
        return None;
    }
    let below = slots - op.effect().pops as usize;
    let callee = (0..pc).rfind(|it| routine.slots_before(*it).is_some_and(|it| it.1 == below))?;
    let is_name = |op: &&Op| match op {
        Op::Const(at) => matches!(routine.code.constants[*at as usize], Constant::Str(_)),
        _ => matches!(op, Op::LoadGlobal(_) | Op::LoadMethod(_)),
    };
    let (callee, rest) = routine.code.ops[callee as usize..pc as usize].split_first()?;
    Some([callee].into_iter().chain(rest.iter().filter(is_name)).copied().collect())
}

/// Whether the next round reads the result of the call, or its cleanup reads another variable that this round has set after its own.
fn hands_on(routine: &Routine, round: &Round, call: u32, wait: u32) -> bool {
    let code = &routine.code;
    let ops = |range: std::ops::RangeInclusive<u32>| range.map(|pc| (pc, code.ops[pc as usize]));
    let end = round.end[round.end.len() - 1];
    ops(wait + 1..=end).any(|(store, op)| {
        let load = match op {
            // A counter is handed on by any loop.
            _ if code.is_cleanup(store)
                || matches!(code.ops[store as usize - 1], Op::InPlace(_)) =>
            {
                return false;
            }
            Op::StoreLocal(slot) if !code.locals[slot as usize].starts_with('.') => {
                Op::LoadLocal(slot)
            }
            Op::StoreCell(slot) => Op::LoadCell(slot),
            Op::StoreGlobal(slot) => Op::LoadGlobal(slot),
            _ => return false,
        };
        let serves_cleanup =
            |pc: u32| code.is_cleanup(pc) || code.lines[pc as usize] == code.lines[wait as usize];
        let mut until_set =
            ops(end..=*round.ops.end()).chain(ops(round.ops.clone())).take_while(|it| it.1 != op);
        until_set.any(|(pc, op)| op == load && (store == call + 1 || serves_cleanup(pc)))
    })
}
