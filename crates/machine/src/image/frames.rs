//! A continuation in an image.
//!
//! The interpreter indexes the stack without checking, on the verifier's word. So a restored frame
//! must have exactly the slots that the verifier says its instruction has.

use super::codec::{Decoder, Encoder};
use crate::bytecode::Op;
use crate::error::{Result, fault};
use crate::heap::{GeneratorState, Object};
use crate::machine::Machine;
use crate::stack::{FRAMES_MAX, Frame, Role};

/// The order is part of the format.
const ROLES: [Role; 6] =
    [Role::Call, Role::Answer, Role::Initializer, Role::Generator, Role::Boundary, Role::Interlude];

/// Room for the first few calls after a restore.
const SPARE_FRAMES: usize = 4;

/// `stack_start` is the index of the first stack slot that goes with them.
pub fn write(encoder: &mut Encoder, frames: &[Frame], stack_start: u32) {
    encoder.output.count(frames.len());
    let mut previous_base = stack_start;
    for frame in frames {
        encoder.routine(frame.routine);
        for field in [frame.pc, frame.base - previous_base, frame.answers] {
            encoder.output.unsigned(field.into());
        }
        encoder.choice(&ROLES, frame.role);
        previous_base = frame.base;
    }
}

pub fn read(decoder: &mut Decoder) -> Result<Vec<Frame>> {
    let count = decoder.input.count()?;
    if count > FRAMES_MAX {
        return Err(fault("there are too many frames"));
    }
    let mut frames = Vec::with_capacity(count + SPARE_FRAMES);
    let mut base = 0u32;
    for _ in 0..count {
        let (routine, pc) = (decoder.routine()?, decoder.input.index()?);
        base = base.saturating_add(decoder.input.index()?);
        let (answers, role) = (decoder.input.index()?, decoder.input.choice(&ROLES)?);
        frames.push(Frame { routine, pc, base, answers, role });
    }
    Ok(frames)
}

impl Machine {
    pub(super) fn check_frames(&self) -> Result<()> {
        let bottom = self.frames.first().ok_or_else(|| fault("there are no frames"))?;
        if bottom.role != Role::Boundary {
            return Err(fault("the bottom frame is not a boundary"));
        }
        let mut height = 0u64;
        for (index, frame) in self.frames.iter().enumerate() {
            let callee = self.frames.get(index + 1).map(|callee| callee.role);
            let slots = self.slots_of(frame, callee);
            let slots = slots.ok_or_else(|| fault("a frame could not have stopped like this"))?;
            if u64::from(frame.base) != height + 1 {
                return Err(fault("a frame does not begin where the one below it ends"));
            }
            height += 1 + slots;
        }
        if height != self.stack.len() as u64 {
            return Err(fault("the stack does not end where the top frame does"));
        }
        self.frames.iter().try_for_each(|frame| self.check_anchor(frame))
    }

    /// How many slots a frame has, given the role of the one above it.
    fn slots_of(&self, frame: &Frame, callee: Option<Role>) -> Option<u64> {
        let (op, slots) = self.heap.program().routine(frame.routine).slots_before(frame.pc)?;
        let keeps_operands =
            callee.map_or(!self.is_waiting, |role| matches!(role, Role::Answer | Role::Interlude));
        if keeps_operands {
            return Some(slots as u64 + u64::from(frame.answers));
        }
        let popped = match (callee, op) {
            (Some(Role::Generator), Op::ForIter(_)) => 0,
            (Some(Role::Generator), Op::Send(_)) => 1,
            _ => op.effect().pops,
        };
        (slots as u64).checked_sub(popped).filter(|_| frame.answers == 0)
    }

    fn check_anchor(&self, frame: &Frame) -> Result<()> {
        if frame.role != Role::Generator {
            return Ok(());
        }
        match self.heap.object(self.stack[frame.base as usize - 1])? {
            Some(Object::Generator(generator))
                if generator.state == GeneratorState::Running
                    && generator.routine == frame.routine =>
            {
                Ok(())
            }
            _ => Err(fault("a generator's frame has lost its generator")),
        }
    }
}
