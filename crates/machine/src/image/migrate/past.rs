//! The code that an agent may already have run.
//!
//! No image records that. So it is every op that leads to where a frame stands, and every function that those can reach.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashSet;

use super::anatomy::is_programs;
use super::position::Outline;
use super::replacements::Route;
use super::statements::reachable;
use crate::bytecode::{Constant, Op};
use crate::heap::{Object, Position};
use crate::machine::Machine;
use crate::program::{Program, RoutineId};
use crate::value::{Unpacked, Value};

pub enum Past {
    /// A child, a message or a result has what other agents did.
    Unknown,
    Known {
        ops: BTreeMap<RoutineId, Vec<bool>>,
        /// The globals that those may have read, and the frozen objects and modules that these lead to.
        globals: HashSet<u32>,
        reached: HashSet<Value>,
    },
}

impl Past {
    pub fn of(machine: &Machine) -> Past {
        let (program, frames) = (machine.program(), &machine.frames);
        if frames.first().is_none_or(|it| program.routine(it.routine).code.name != "_launch") {
            return Past::Unknown;
        }
        let mut search = Search {
            program,
            ops: BTreeMap::new(),
            globals: HashSet::default(),
            routines: Vec::new(),
            values: Vec::new(),
        };
        let callees = frames.iter().skip(1).map(|it| Some(it.routine)).chain([None]);
        for (at, callee) in BTreeSet::from_iter(frames.iter().map(|it| it.position()).zip(callees))
        {
            search.frame(at, callee);
        }
        search.finish()
    }

    pub fn may_have_taken(&self, route: Route) -> bool {
        let Past::Known { globals, reached, .. } = self else { return true };
        match route {
            Route::Global(slot) => globals.contains(&slot),
            Route::PartOf(id) => reached.contains(&Value::object(id)),
            Route::Op(at) => self.may_have_run(at),
        }
    }

    pub fn may_have_run(&self, at: Position) -> bool {
        let Past::Known { ops, .. } = self else { return true };
        ops.get(&at.routine).is_some_and(|it| it[at.pc as usize])
    }
}

struct Search<'a> {
    program: &'a Program,
    ops: BTreeMap<RoutineId, Vec<bool>>,
    globals: HashSet<u32>,
    /// These have been reached, and have yet to be followed.
    routines: Vec<RoutineId>,
    values: Vec<Value>,
}

impl Search<'_> {
    fn frame(&mut self, at: Position, callee: Option<RoutineId>) {
        let (program, pc) = (self.program, at.pc as usize);
        if !is_programs(program, program.routine(at.routine).module) {
            return;
        }
        let outline = Outline::of(program, at.routine);
        let [mut before, after] = [true, false].map(|back| reachable(outline.code, pc, back));
        let is_in_loop = (0..before.len()).any(|it| it != pc && before[it] && after[it]);
        let called = outline.split(pc).1.first().and_then(|it| it.fixed?.as_object());
        // Of a call that is made only once, the next frame shows how far it has come.
        if let Some(Object::Function(called)) = called.map(|it| &program.objects[it.index()])
            && Some(called.routine) == callee
            && !is_in_loop
        {
            before[outline.start_of_operand(pc, 0)] = false;
        }
        self.add(at.routine, |pc| before[pc]);
    }

    fn add(&mut self, routine: RoutineId, has_run: impl Fn(usize) -> bool) {
        let (program, code) = (self.program, &self.program.routine(routine).code);
        let known = self.ops.entry(routine).or_insert_with(|| vec![false; code.ops.len()]);
        for (pc, op) in code.ops.iter().enumerate().filter(|it| has_run(it.0)) {
            match *op {
                _ if std::mem::replace(&mut known[pc], true) => {}
                Op::LoadGlobal(slot) => {
                    self.globals.insert(slot);
                    self.values.push(program.globals[slot as usize]);
                }
                Op::MakeFunction(made) => self.routines.push(RoutineId(made)),
                // An `import` names its module by a string.
                Op::Const(at) if let Constant::Str(name) = &code.constants[at as usize] => {
                    self.values.extend(program.module_named(name).map(Value::module))
                }
                _ => {}
            }
        }
    }

    fn finish(mut self) -> Past {
        let (program, mut seen) = (self.program, HashSet::default());
        loop {
            while let Some(routine) = self.routines.pop() {
                if is_programs(program, program.routine(routine).module) {
                    self.add(routine, |_| true);
                }
            }
            let Some(value) = self.values.pop() else {
                return Past::Known { ops: self.ops, globals: self.globals, reached: seen };
            };
            match value.unpack() {
                Unpacked::Object(id) if seen.insert(value) => {
                    let object = &program.objects[id.index()];
                    object.for_each_value(|it| self.values.push(it));
                    if let Object::Function(function) = object {
                        self.routines.push(function.routine);
                    } else if let Object::Generator(generator) = object {
                        self.routines.push(generator.routine);
                    }
                }
                Unpacked::Module(module) if is_programs(program, module) && seen.insert(value) => {
                    let module = program.module(module);
                    self.routines.push(module.top_level);
                    self.globals.extend(module.globals.values());
                    self.values
                        .extend(module.globals.values().map(|it| program.globals[*it as usize]));
                }
                _ => {}
            }
        }
    }
}
