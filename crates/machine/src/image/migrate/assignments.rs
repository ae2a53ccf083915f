//! The ops that may set a global, an attribute or a key without leaving a trace in an image.
//!
//! An agent that stores what was there already, or removes what was not, looks as if it had done nothing. So a new first
//! value is taken only if no such op may have run. An op whose object the source does not show may be given any object
//! that has *leaked*, which is to have been put in a variable or a container, or passed to a function.

use foldhash::{HashMap, HashSet};

use super::anatomy::{is_programs, library_payload};
use super::escapes::{consumer, holds_new_objects, is_used_in_place};
use super::names::global_stores;
use super::operands::Operand;
use super::operands::looked_up;
use super::position::Outline;
use crate::bytecode::{BinaryOp, Constant, Op};
use crate::heap::Position;
use crate::program::{ModuleId, Program, RoutineId};
use crate::value::{Unpacked, Value};

#[derive(Clone, Copy, PartialEq)]
pub enum Effect {
    Assigns,
    /// It leaves a key that is there as it is.
    Adds,
    /// It raises nothing if the key is not there.
    Removes,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Part {
    /// Those of a module are its globals.
    Attribute,
    Item,
}

pub struct Assignment {
    pub at: Position,
    pub effect: Effect,
    pub target: Target,
    /// If that is always the same.
    pub value: Option<Value>,
}

pub enum Target {
    Global(u32),
    /// The key and the object are `None` if they could be any.
    Entry {
        part: Part,
        key: Option<Value>,
        object: Option<Value>,
    },
}

#[derive(Default)]
pub struct Assignments {
    pub all: Vec<Assignment>,
    /// Where each module, and each object of a global, leaks.
    pub leaks: HashMap<Value, Vec<Position>>,
}

/// What the source shows of an operand.
#[derive(Clone, Copy)]
enum Known {
    Nothing,
    /// It is no object of a top level.
    New,
    Exactly(Value),
    /// It is the `__dict__` of this object, or of any.
    AttributesOf(Option<Value>),
}

/// What a method of a dict or a set does to it.
fn effect_of_method(name: &str) -> Option<Effect> {
    match name {
        "update" | "__setitem__" | "__ior__" => Some(Effect::Assigns),
        "add" | "setdefault" => Some(Effect::Adds),
        "pop" | "discard" | "clear" => Some(Effect::Removes),
        "difference_update" | "intersection_update" => Some(Effect::Removes),
        _ => None,
    }
}

/// What a function of the library assigns of an argument, or lets its result assign.
fn part_assigned_by(name: &str) -> Option<Part> {
    match name {
        "setattr" | "__setattr__" | "parse_args" | "parse_known_args" => Some(Part::Attribute),
        "setitem" | "ior" | "ChainMap" | "new_child" => Some(Part::Item),
        _ => None,
    }
}

impl Assignments {
    pub fn of(program: &Program, functions: impl Iterator<Item = RoutineId>) -> Assignments {
        let reassigned = HashSet::from_iter(global_stores(program).into_iter().map(|it| it.1));
        let mut found = Assignments::default();
        for routine in functions {
            let outline = Outline::of(program, routine);
            let mut search = Search {
                program,
                outline: &outline,
                reassigned: &reassigned,
                at: Position { routine, pc: 0 },
                known: HashMap::default(),
                found: &mut found,
            };
            for pc in (0..outline.code.ops.len()).filter(|pc| outline.operands[*pc].is_some()) {
                search.at.pc = pc as u32;
                search.note_effect(pc);
                search.note_value(pc);
            }
        }
        found
    }
}

struct Search<'a> {
    program: &'a Program,
    outline: &'a Outline<'a>,
    /// The globals that may no longer have their first values.
    reassigned: &'a HashSet<u32>,
    at: Position,
    /// By the meanings of the operands.
    known: HashMap<u64, Known>,
    found: &'a mut Assignments,
}

impl<'a> Search<'a> {
    fn known(&self, operand: &Operand) -> Known {
        self.known.get(&operand.meaning).copied().unwrap_or(Known::Nothing)
    }

    fn name_at(&self, pc: usize) -> Option<&'a str> {
        looked_up(self.program, self.outline.code, self.outline.code.ops[pc])
    }

    fn note_effect(&mut self, pc: usize) {
        use {BinaryOp::*, Effect::*};
        let (code, operands) = (self.outline.code, self.outline.split(pc).1);
        let [first, second] =
            [0, 1].map(|nth| operands.get(nth).map_or(Known::Nothing, |it| self.known(it)));
        let fixed = |nth: usize| operands[nth].fixed;
        match code.ops[pc] {
            Op::StoreGlobal(_) | Op::SetAttr(_) | Op::SetItem if self.stores_a_sum(pc) => {}
            Op::StoreGlobal(slot) => self.push(Assigns, Target::Global(slot), fixed(0)),
            Op::SetAttr(name) => {
                let name = self.program.routine(self.at.routine).constants[name as usize];
                self.add(Assigns, (second, Part::Attribute, Some(name)), fixed(0));
            }
            Op::SetItem => self.add(Assigns, (second, Part::Item, fixed(2)), fixed(0)),
            // No constant is a dict or a set.
            Op::InPlace(operator @ (Or | And | Subtract)) if fixed(1).is_none() => {
                let effect = if operator == Or { Assigns } else { Removes };
                self.add(effect, (first, Part::Item, None), None);
            }
            _ => self.name_at(pc).into_iter().for_each(|name| self.note_lookup(pc, name, first)),
        }
    }

    /// A function counts where it is named, since it may be called in any way.
    fn note_lookup(&mut self, pc: usize, name: &str, receiver: Known) {
        let code = self.outline.code;
        let key = match code.ops[pc..] {
            [Op::LoadMethod(_), Op::Const(at), Op::CallMethod(1), ..]
            | [Op::LoadMethod(_), Op::Const(at), _, Op::CallMethod(2), ..]
                if !name.ends_with("update") =>
            {
                Some(self.program.routine(self.at.routine).constants[at as usize])
            }
            _ => None,
        };
        if let Some(part) = part_assigned_by(name) {
            self.add(Effect::Assigns, (Known::Nothing, part, None), None);
        } else if name == "__init__" && code.name != name {
            for part in [Part::Attribute, Part::Item] {
                self.add(Effect::Assigns, (Known::Nothing, part, None), None);
            }
        } else if let Some(effect) = effect_of_method(name)
            && matches!(code.ops[pc], Op::LoadMethod(_) | Op::GetAttr(_))
            && (name != "pop"
                || consumer(self.outline, pc).is_some_and(|it| code.ops[it] == Op::CallMethod(2)))
        {
            // As in `dict.update(it, ...)`.
            let is_unbound = self.outline.split(pc).1[0].fixed.is_some();
            let target = if is_unbound { Known::Nothing } else { receiver };
            self.add(effect, (target, Part::Item, key), None);
        }
    }

    /// Amounts that add up to nothing do so from any first value, unless they come from that.
    fn stores_a_sum(&self, store: usize) -> bool {
        let Outline { code, operands, .. } = self.outline;
        let Some(pc) = code.ops[..store].iter().rposition(|it| !matches!(it, Op::Swap(_))) else {
            return false;
        };
        let (beneath, own) = self.outline.split(pc);
        matches!(code.ops[pc], Op::InPlace(BinaryOp::Add | BinaryOp::Subtract))
            && operands[self.outline.start_of_operand(pc, 1)..=pc]
                .iter()
                .flatten()
                .all(|all| all.iter().skip(beneath.len() + 1).all(|it| *it != own[0]))
    }

    fn note_value(&mut self, pc: usize) {
        let (program, outline, code) = (self.program, self.outline, self.outline.code);
        let (beneath, operands) = outline.split(pc);
        let made = outline.operands.get(pc + 1).and_then(|it| it.as_ref()?.get(beneath.len()));
        let Some(made) = made else { return };
        let global = |slot: u32| match self.reassigned.contains(&slot) {
            true => Known::Nothing,
            false => Known::Exactly(program.globals[slot as usize]),
        };
        let attributes_of = |operand: &Operand| match self.known(operand) {
            Known::New => Known::New,
            Known::Exactly(it) => Known::AttributesOf(Some(it)),
            _ => Known::AttributesOf(None),
        };
        let calls = |name: &str| self.name_at(outline.start_of_operand(pc, 0)) == Some(name);
        let known = match (code.ops[pc], self.name_at(pc)) {
            (Op::LoadLocal(0) | Op::LoadCell(0), _)
                if matches!(&*code.name, "__init__" | "__post_init__") =>
            {
                Known::New
            }
            (Op::LoadLocal(_), _) if self.known.contains_key(&made.meaning) => return,
            (Op::LoadLocal(slot), _) if holds_new_objects(program, outline, slot) => Known::New,
            (Op::LoadGlobal(slot), _) => global(slot),
            (Op::GetAttr(_), Some("__dict__")) => attributes_of(&operands[0]),
            (Op::GetAttr(_), Some(name))
                if let Known::Exactly(holder) = self.known(&operands[0])
                    && let Unpacked::Module(module) = holder.unpack() =>
            {
                program.module(module).globals.get(name).map_or(Known::Nothing, |it| global(*it))
            }
            (Op::Call(1), _) if calls("vars") => attributes_of(&operands[1]),
            (Op::Call(0), _) if calls("globals") => {
                Known::AttributesOf(Some(Value::module(program.routine(self.at.routine).module)))
            }
            _ => Known::Nothing,
        };
        // The branches of an expression meet in one operand, which is neither's.
        if !outline.is_jumped_to(pc + 1) {
            self.known.insert(made.meaning, known);
        }
        match known {
            Known::Nothing | Known::New => {}
            _ if is_used_in_place(program, outline, pc) => {}
            Known::Exactly(it) => self.leak(it),
            Known::AttributesOf(_) => self.add(Effect::Assigns, (known, Part::Item, None), None),
        }
        if let Known::Exactly(it) | Known::AttributesOf(Some(it)) = known
            && (matches!(known, Known::AttributesOf(_))
                || !matches!(code.ops[pc + 1], Op::GetAttr(_) | Op::LoadMethod(_) | Op::SetAttr(_)))
        {
            self.leak_globals_of(it);
        }
        self.note_other_leaks(pc);
    }

    fn note_other_leaks(&mut self, pc: usize) {
        let (program, code) = (self.program, self.outline.code);
        let modules = (0..program.modules.len() as u32).map(ModuleId);
        match (self.name_at(pc), &code.ops[pc..]) {
            (Some("modules"), _) => modules.for_each(|it| self.leak(Value::module(it))),
            (Some("import_module" | "__import__"), _) => {
                modules.filter(|it| *it != program.main).for_each(|it| self.leak(Value::module(it)))
            }
            (Some("_import"), [_, Op::Const(at), ..])
                if let Constant::Str(name) = &code.constants[*at as usize] =>
            {
                program.module_named(name).into_iter().for_each(|it| self.leak(Value::module(it)))
            }
            (_, [Op::LoadGlobal(slot), ..]) if self.reassigned.contains(slot) => {
                self.leak(program.globals[*slot as usize])
            }
            _ => {}
        }
    }

    fn leak(&mut self, value: Value) {
        let table = library_payload(self.program, value).unwrap_or(value);
        self.found.leaks.entry(table).or_default().push(self.at);
        self.leak_globals_of(value);
    }

    /// If it is a module, its objects may be found by computed names.
    fn leak_globals_of(&mut self, value: Value) {
        let program = self.program;
        if let Unpacked::Module(module) = value.unpack()
            && is_programs(program, module)
        {
            let values =
                program.module(module).globals.values().map(|it| program.globals[*it as usize]);
            for value in values.filter(|it| it.as_object().is_some()) {
                self.leak(value);
            }
        }
    }

    fn add(
        &mut self,
        effect: Effect,
        (object, part, key): (Known, Part, Option<Value>),
        value: Option<Value>,
    ) {
        let (part, object) = match object {
            Known::New => return,
            Known::Nothing => (part, None),
            Known::Exactly(it) => (part, Some(it)),
            Known::AttributesOf(it) => (Part::Attribute, it),
        };
        self.push(effect, Target::Entry { part, key, object }, value);
    }

    fn push(&mut self, effect: Effect, target: Target, value: Option<Value>) {
        self.found.all.push(Assignment { at: self.at, effect, target, value });
    }
}
