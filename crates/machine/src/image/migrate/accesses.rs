//! Where a routine uses each variable, attribute and key, and whether it keeps anything there.

use foldhash::{HashMap, HashSet};

use super::escapes::is_only_read;
use super::operands::{Operand, hash};
use super::position::Outline;
use crate::bytecode::{BinaryOp, Code, Constant, Op};
use crate::heap::Position;
use crate::program::{Program, RoutineId};
use crate::value::Value;

/// A shape has at most this many ops on each side, so that a long line costs no more than a short one.
const REACH_OPS: usize = 24;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Kind {
    Local,
    Global,
    Attribute,
    /// Any string in the source may become one.
    Key,
}

pub type Name<'a> = (Kind, &'a str);

pub struct Access<'a> {
    pub name: Name<'a>,
    pub at: Position,
    pub line: u32,
    /// It assigns to the name, or changes what the name leads to.
    pub is_write: bool,
    /// Sorted hashes of the ops around it, apart from the name, and of the function and the branch that it is in.
    pub shape: Vec<u64>,
    /// The value of `state`, for the attribute of `state.total = 0`, if that is a global.
    pub owner: Option<Value>,
    /// The method with which it changes the very object that the name leads to.
    pub method: Option<&'a str>,
    /// A hash of all the keys of the display, if it is a key in one.
    pub display: Option<u64>,
}

pub fn name_in<'a>(program: &'a Program, code: &'a Code, op: Op) -> Option<Name<'a>> {
    match op {
        Op::LoadLocal(at) | Op::LoadCell(at) | Op::StoreLocal(at) | Op::StoreCell(at) => {
            Some((Kind::Local, &*code.locals[at as usize])).filter(|it| !it.1.starts_with('.'))
        }
        Op::LoadGlobal(at) | Op::StoreGlobal(at) => {
            Some((Kind::Global, program.owner_of_global(at).1))
        }
        Op::GetAttr(at) | Op::SetAttr(at) => Some((Kind::Attribute, text(code, at)?)),
        Op::Const(at) => Some((Kind::Key, text(code, at)?)),
        _ => None,
    }
}

/// The global, builtin, attribute or method that the op looks up.
pub fn looked_up<'a>(program: &'a Program, code: &'a Code, op: Op) -> Option<&'a str> {
    match op {
        Op::LoadGlobal(slot) => Some(program.owner_of_global(slot).1),
        Op::Const(at) if let Constant::Builtin(name) = &code.constants[at as usize] => Some(name),
        Op::GetAttr(at) | Op::LoadMethod(at) => text(code, at),
        _ => None,
    }
}

fn text(code: &Code, constant: u32) -> Option<&str> {
    if let Constant::Str(text) = &code.constants[constant as usize] { Some(text) } else { None }
}

/// What is known of an expression such as `self.sums["qty"].append`.
#[derive(Clone, Default)]
struct Path<'a> {
    names: Vec<Name<'a>>,
    method: Option<&'a str>,
    /// Its first value, if it is just a global, or a method of one.
    global: Option<Value>,
    /// Whether its last name leads to it, or to the receiver of its method, with no further step.
    is_exact: bool,
}

pub struct Accesses<'a> {
    pub all: Vec<Access<'a>>,
    program: &'a Program,
    outline: Outline<'a>,
    at: Position,
    branch: u64,
    /// By the meanings of their values.
    paths: HashMap<u64, Path<'a>>,
    /// The ops that push a string which serves as a key at once.
    keys: HashSet<usize>,
}

impl<'a> Accesses<'a> {
    pub fn of(program: &'a Program, routine: RoutineId) -> Accesses<'a> {
        let (outline, at) = (Outline::of(program, routine), Position { routine, pc: 0 });
        let (code, (all, paths, keys)) = (outline.code, Default::default());
        let mut found = Accesses { all, program, outline, at, branch: 0, paths, keys };
        for (nth, name) in code.locals[..code.parameters.positional as usize].iter().enumerate() {
            found.all.push(Access {
                name: (Kind::Local, name),
                at,
                line: 0,
                is_write: true,
                shape: vec![nth as u64],
                owner: None,
                method: None,
                display: None,
            });
        }
        for pc in 0..code.ops.len() {
            if found.outline.operands[pc].is_some() {
                found.at.pc = pc as u32;
                let operands = found.outline.split(pc).1.to_vec();
                found.note(pc, &operands);
                found.follow(pc, &operands);
            }
        }
        found.all.retain(|it| it.is_write || !found.keys.contains(&(it.at.pc as usize)));
        found
    }

    fn path(&self, operand: &Operand) -> Path<'a> {
        self.paths.get(&operand.meaning).cloned().unwrap_or_default()
    }

    fn note(&mut self, pc: usize, operands: &[Operand]) {
        let (code, line) = (self.outline.code, self.line_around(pc));
        let op = code.ops[pc];
        let mut written = Vec::new();
        match op {
            Op::StoreLocal(_) | Op::StoreCell(_) | Op::StoreGlobal(_) => {
                written.extend(name_in(self.program, code, op))
            }
            Op::SetAttr(_) => {
                written = self.path(&operands[1]).names;
                written.extend(name_in(self.program, code, op));
            }
            Op::SetItem => {
                written = [self.path(&operands[1]).names, self.key(pc, operands, 2)].concat();
            }
            // A method whose value is dropped is called for its effect.
            Op::Pop if let Path { names, method: Some(_), .. } = self.path(&operands[0]) => {
                written = names;
            }
            Op::CallMethod(1..) if self.path(&operands[0]).method == Some("setdefault") => {
                written = self.key(pc, operands, 2);
            }
            Op::Const(_) | Op::BuildDict(_) if is_only_read(self.program, &self.outline, pc) => {
                (0..operands.len()).step_by(2).for_each(|nth| drop(self.key(pc, operands, nth)));
            }
            Op::BuildDict(_) | Op::DictSet(_) => {
                let first = if let Op::DictSet(_) = op { operands.len() - 2 } else { 0 };
                for nth in (first..operands.len()).step_by(2) {
                    let [start, end] =
                        [nth, nth + 2].map(|it| self.outline.start_of_operand(pc, it));
                    for name in self.key(pc, operands, nth) {
                        self.add(name, true, start..end.min(start + REACH_OPS));
                    }
                }
            }
            Op::Const(at) if let Constant::Tuple(items) = &code.constants[at as usize] => {
                for item in items.iter().filter_map(|it| text(code, *it)) {
                    self.add((Kind::Key, item), false, pc..pc);
                }
            }
            _ if op.jump().is_some() => {
                self.branch =
                    hash((self.outline.meanings[pc], operands.first().map(|it| it.meaning)));
            }
            _ if let Some(name) = name_in(self.program, code, op) => {
                self.add(name, false, line.clone())
            }
            _ => {}
        }
        written.into_iter().for_each(|name| self.add(name, true, line.clone()));
    }

    /// Notes the path of the op's value.
    fn follow(&mut self, pc: usize, operands: &[Operand]) {
        let code = self.outline.code;
        let (op, mut path) =
            (code.ops[pc], operands.first().map(|it| self.path(it)).unwrap_or_default());
        let name = name_in(self.program, code, op);
        let is_same = matches!(op, Op::LoadMethod(_) if path.method.is_none())
            || matches!(op, Op::CallMethod(_));
        let has_named_key = op == Op::GetItem
            && operands[1].fixed.is_some()
            && !self.literals(&operands[1]).is_empty();
        path.is_exact = name.is_some() || has_named_key || is_same && path.is_exact;
        match op {
            Op::LoadLocal(_) | Op::LoadCell(_) | Op::Const(_) => {}
            Op::LoadGlobal(slot) => path.global = Some(self.program.globals[slot as usize]),
            Op::GetAttr(_) => (path.method, path.global) = (None, None),
            Op::LoadMethod(at) => path.method = text(code, at),
            Op::GetItem | Op::CallMethod(1..)
                if op == Op::GetItem
                    || matches!(path.method, Some("get" | "pop" | "setdefault")) =>
            {
                path.names.extend(self.key(pc, operands, if op == Op::GetItem { 1 } else { 2 }));
                path.global = None;
            }
            Op::CallMethod(_) => {}
            Op::CallKeywords(_) | Op::CallSpread => {
                path.method = path.names.pop_if(|it| it.0 == Kind::Attribute).map(|it| it.1);
            }
            Op::BuildTuple(_) | Op::BuildString(_) | Op::Binary(BinaryOp::Add) => {
                let names = operands.iter().flat_map(|it| self.literals(it));
                path = Path { names: names.collect(), ..Path::default() };
            }
            Op::Contains(_) => return drop(self.key(pc, operands, 0)),
            _ => return,
        }
        path.names.extend(name);
        path.names.truncate(REACH_OPS);
        let made = self.outline.operands.get(pc + 1).into_iter().flatten().flatten();
        for operand in made.skip(self.outline.split(pc).0.len()) {
            self.paths.insert(operand.meaning, path.clone());
        }
    }

    /// The strings of the source of which the operand is made.
    fn literals(&self, operand: &Operand) -> Vec<Name<'a>> {
        Some(self.path(operand).names)
            .filter(|it| it.iter().all(|it| it.0 == Kind::Key))
            .unwrap_or_default()
    }

    fn key(&mut self, pc: usize, operands: &[Operand], nth: usize) -> Vec<Name<'a>> {
        if operands[nth].fixed.is_some() {
            self.keys.insert(self.outline.start_of_operand(pc, nth));
        }
        self.literals(&operands[nth])
    }

    fn line_around(&self, pc: usize) -> std::ops::Range<usize> {
        let lines = &self.outline.code.lines;
        let is_same = |line: &&u32| **line == lines[pc];
        let before = lines[..pc].iter().rev().take(REACH_OPS).take_while(is_same).count();
        pc - before..pc + lines[pc..].iter().take(REACH_OPS).take_while(is_same).count()
    }

    fn add(&mut self, name: Name<'a>, is_write: bool, ops: std::ops::Range<usize>) {
        let Outline { code, meanings, .. } = &self.outline;
        let without = |is_blank: &dyn Fn(Name) -> bool| {
            let is_blank =
                |pc: usize| name_in(self.program, code, code.ops[pc]).is_some_and(is_blank);
            Vec::from_iter(ops.clone().map(|pc| if is_blank(pc) { 0 } else { meanings[pc] }))
        };
        // The other names on the line may have been renamed too.
        let mut shape = without(&|it| it.0 == name.0);
        shape.extend(without(&|it| it == name).windows(2).map(hash));
        shape.push(hash((&code.qualified_name, self.branch)));
        shape.sort_unstable();
        let (op, operands) =
            (code.ops[self.at.pc as usize], self.outline.split(self.at.pc as usize).1);
        let is_set = matches!(op, Op::SetAttr(_)) && name.0 == Kind::Attribute;
        let owner = is_set.then(|| self.path(&operands[1]).global).flatten();
        let changed = (op == Op::Pop).then(|| self.path(&operands[0]));
        let method = changed
            .filter(|it| it.is_exact && it.names.last() == Some(&name))
            .and_then(|it| it.method);
        let keys = operands.iter().step_by(2).take(REACH_OPS).map(|it| it.meaning);
        let display = matches!(op, Op::BuildDict(_)).then(|| keys.fold(0, u64::wrapping_add));
        let (at, line) = (self.at, code.lines[self.at.pc as usize]);
        self.all.push(Access { name, at, line, is_write, shape, owner, method, display });
    }
}
