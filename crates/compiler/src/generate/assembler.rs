//! Lays down the ops of one code: labels, constants, operand depths and the exception tables.
//!
//! Each op is tagged with the [`Guard`] in force when it was emitted, and runs of equal tags become
//! the tables. So code that leaves a `try` early only has to switch guards, and no range is ever
//! split by hand. Ops that nothing can reach are dropped as they come.

use std::collections::HashMap;

use waypoint_machine::bytecode::{Code, Constant, Handler, Handling, Mark, Op};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label(u32);

#[derive(Default)]
struct Target {
    position: u32,
    /// Of the operands on arrival.
    depth: Option<u32>,
    is_reached: bool,
}

/// What happens around an op when it raises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Guard {
    pub handler: Option<Label>,
    /// The operand that holds the exception being handled.
    pub handling: Option<u32>,
    /// See [`Code::is_cleanup`].
    pub is_cleanup: bool,
}

#[derive(Default)]
pub struct Assembler {
    pub line: u32,
    pub depth: u32,
    pub guard: Guard,
    is_unreachable: bool,
    /// Until the end, a jump's operand is a label.
    ops: Vec<Op>,
    cleanups: Vec<u32>,
    temporaries: Vec<u32>,
    lines: Vec<u32>,
    guards: Vec<Guard>,
    targets: Vec<Target>,
    constants: Vec<Constant>,
    constant_indices: HashMap<Constant, u32>,
}

impl Assembler {
    pub fn emit(&mut self, op: Op) {
        let effect = op.effect();
        self.depth = self.depth.saturating_sub(effect.pops as u32) + effect.pushes as u32;
        if self.is_unreachable {
            return;
        }
        if let Some(Label(handler)) = self.guard.handler {
            self.targets[handler as usize].is_reached = true;
        }
        self.ops.push(op);
        self.lines.push(self.line);
        self.guards.push(self.guard);
        self.is_unreachable = !op.falls_through();
    }

    /// Lists the next op among the [`Code::cleanups`].
    pub fn note_cleanup(&mut self) {
        if !self.is_unreachable {
            self.cleanups.push(self.ops.len() as u32);
        }
    }

    /// Marks the next op.
    pub fn mark(&mut self, mark: Mark) {
        if !self.is_unreachable {
            self.temporaries.push(mark as u32 | self.ops.len() as u32);
        }
    }

    /// Lists the last op among the [`Code::temporaries`].
    pub fn note_temporary(&mut self) {
        if !self.is_unreachable {
            self.temporaries.push(self.ops.len() as u32 - 1);
        }
    }

    pub fn ends_in_cleanup(&self) -> bool {
        self.guards.last().is_some_and(|it| it.is_cleanup)
    }

    pub fn label(&mut self) -> Label {
        self.targets.push(Target::default());
        Label(self.targets.len() as u32 - 1)
    }

    /// A label for a handler that keeps this many operands below the exception.
    pub fn handler(&mut self, depth: u32) -> Label {
        let label = self.label();
        self.targets[label.0 as usize].depth = Some(depth + 1);
        label
    }

    pub fn jump(&mut self, kind: fn(u32) -> Op, label: Label) {
        let op = kind(label.0);
        let (_, effect) = op.jump().expect("the op is a jump");
        let target = &mut self.targets[label.0 as usize];
        target.depth = Some(self.depth.saturating_sub(effect.pops as u32) + effect.pushes as u32);
        target.is_reached |= !self.is_unreachable;
        self.emit(op);
    }

    pub fn bind(&mut self, label: Label) {
        let target = &mut self.targets[label.0 as usize];
        target.position = self.ops.len() as u32;
        self.depth = target.depth.unwrap_or(self.depth);
        self.is_unreachable &= !target.is_reached;
    }

    /// A label for a later jump back to here.
    pub fn here(&mut self) -> Label {
        let label = self.label();
        self.bind(label);
        label
    }

    pub fn constant(&mut self, constant: Constant) -> u32 {
        *self.constant_indices.entry(constant).or_insert_with_key(|constant| {
            self.constants.push(constant.clone());
            self.constants.len() as u32 - 1
        })
    }

    /// A code with everything but its names and slots.
    pub fn finish(mut self) -> Code {
        for op in &mut self.ops {
            if let Op::Jump(to)
            | Op::JumpIfFalse(to)
            | Op::JumpIfTrue(to)
            | Op::ForIter(to)
            | Op::Shortcut(to)
            | Op::Send(to)
            | Op::Throw(to) = op
            {
                *to = self.targets[*to as usize].position;
            }
        }
        self.temporaries.sort_unstable();
        let handlers = self.runs(|guard| guard.handler).map(|(start, end, Label(label))| {
            let target = &self.targets[label as usize];
            Handler { start, end, target: target.position, depth: target.depth.unwrap_or(1) - 1 }
        });
        let handling = self.runs(|guard| guard.handling);
        let cleanup = Vec::from_iter(self.runs(|guard| guard.is_cleanup.then_some(())));
        let mut code = Code {
            handlers: handlers.collect(),
            handling: handling
                .map(|(start, end, operand)| Handling { start, end, operand })
                .collect(),
            cleanups: self.cleanups,
            temporaries: self.temporaries,
            constants: self.constants,
            ops: self.ops,
            lines: self.lines,
            ..Code::default()
        };
        cleanup.into_iter().for_each(|(start, end, ())| code.mark_cleanup(start..end));
        code
    }

    /// The start, end and tag of each run of ops that have the same tag.
    fn runs<T: PartialEq>(
        &self,
        tag: fn(&Guard) -> Option<T>,
    ) -> impl Iterator<Item = (u32, u32, T)> {
        let mut end = 0;
        self.guards.chunk_by(move |a, b| tag(a) == tag(b)).filter_map(move |run| {
            let start = end;
            end += run.len() as u32;
            Some((start, end, tag(&run[0])?))
        })
    }
}
