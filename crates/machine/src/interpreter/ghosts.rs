//! Gives an exception a ghost of each view that CPython's traceback would hold. See `heap/exports.rs`.

use crate::bytecode::{Op, Origin};
use crate::error::Result;
use crate::heap::Object;
use crate::machine::Machine;
use crate::stack::Frame;
use crate::value::Value;

impl Machine {
    /// For when an exception is about to leave the top frame.
    pub(super) fn unwind_views(&mut self, exception: Value) -> Result<()> {
        let ghosts = self.ghosts_of_views_in_frame()?;
        self.haunt(exception, ghosts)
    }

    /// The same for a handler that drops the slots from `height` up, if it is a comprehension's. CPython gives those a frame.
    pub(super) fn unwind_views_of_comprehension(
        &mut self,
        exception: Value,
        target: u32,
        height: usize,
    ) -> Result<()> {
        let result = self.stack.get(height - 1).filter(|_| self.has_frame_with_views());
        if !matches!(
            result.and_then(|it| self.heap.peek(*it)),
            Some(Object::List(_) | Object::Set(_) | Object::Dict(_))
        ) {
            return Ok(());
        }
        let (frame, mut variables) = (self.frame(), self.stack[height..].to_vec());
        for op in &self.program().routine(frame.routine).code.ops[target as usize..] {
            match op {
                Op::ClearLocal(slot) => variables.push(self.stack[(frame.base + slot) as usize]),
                Op::Reraise => break,
                _ => return Ok(()),
            }
        }
        let ghosts = self.heap.ghosts_of_views_in(frame.routine, &variables)?;
        self.haunt(exception, ghosts)
    }

    fn haunt(&mut self, exception: Value, mut kept: Vec<Value>) -> Result<()> {
        if !kept.is_empty() {
            kept.push(self.exception_mut(exception)?.generators);
            self.exception_mut(exception)?.generators = self.heap.new_tuple(kept)?;
        }
        Ok(())
    }

    pub(super) fn ghosts_of_views_in_frame(&mut self) -> Result<Vec<Value>> {
        if !self.has_frame_with_views() {
            return Ok(Vec::new());
        }
        let Frame { routine, base, .. } = self.frame();
        let count = self.program().routine(routine).code.locals.len();
        self.heap.ghosts_of_views_in(routine, &self.stack[base as usize..][..count])
    }

    /// Whether CPython would have the top frame, and it might hold a view.
    fn has_frame_with_views(&self) -> bool {
        let module = self.program().module_of(self.frame().routine);
        let is_c_in_cpython = || match module.origin {
            Origin::Standard => {
                matches!(&*module.name, "pickle" | "_pyio" | "_pydecimal" | "datetime")
            }
            origin => origin == Origin::Library,
        };
        // A stored program's `frame.clear` would not release the ghosts.
        self.program().names_views && !is_c_in_cpython() && !self.program().is_legacy()
    }
}
