//! The uses that the old code makes of what differs, as edges of an `influence` graph.
//!
//! A load of a value is one use only if the ops that follow show it to be. Wherever else a changed function or container
//! goes, it counts as used many times.

use std::ops::Range;

use foldhash::HashMap;

use super::anatomy::{attribute, is_programs};
use super::differences::{Differences, Pair};
use super::escapes::called_name;
use super::failures::Failures;
use super::influence::{BOTTOMLESS, Edge, Kind, NodeId};
use super::names::own_routines;
use super::operands::looked_up;
use super::past::{FINDERS_OF_CODE, Past};
use super::position::Outline;
use crate::bytecode::{Code, Constant, Op};
use crate::heap::{Heap, Object, Position};
use crate::program::{ModuleId, Program, RoutineId};
use crate::value::{Unpacked, Value};

/// These builtins read or call an argument, and keep it no longer than a loop would.
#[rustfmt::skip]
const CONSUMERS: [&str; 16] = [
    "all", "any", "enumerate", "filter", "frozenset", "len", "list", "map", "max", "min", "set", "sort", "sorted", "sum",
    "tuple", "zip",
];
/// These call their first argument.
const STARTERS: [&str; 2] = ["agent", "spawn"];
/// With one of these, code can read any global of its module.
const FINDERS_OF_GLOBALS: [&str; 3] = ["eval", "exec", "globals"];

/// Adds the uses in all of the program's code. `whole` is what any launch may run.
pub fn add_all(differences: &mut Differences, whole: &Past) -> HashMap<String, NodeId> {
    let old = differences.heaps[0].program();
    let mut uses = Uses {
        failures: Failures::of(differences.heaps[0], whole),
        may_read_output: may_read_output(old),
        has_own_formats: own_routines(old)
            .any(|it| matches!(&*old.routine(it).code.name, "__str__" | "__repr__" | "__format__")),
        differences,
        names: HashMap::default(),
    };
    own_routines(old).for_each(|it| uses.routine(it));
    uses.names
}

struct Uses<'d, 'a> {
    differences: &'d mut Differences<'a>,
    /// For the members of each name that the code mentions.
    names: HashMap<String, NodeId>,
    /// Where one is fatal, no agent has got past a read of a key, or of a global, that only the new code has.
    failures: Failures<'a>,
    may_read_output: bool,
    /// Whether showing an object can run the program's code.
    has_own_formats: bool,
}

impl Uses<'_, '_> {
    fn routine(&mut self, routine: RoutineId) {
        let old = self.differences.heaps[0].program();
        let code = &old.routine(routine).code;
        let mut outline = None;
        let mut earlier: Option<(usize, NodeId)> = None;
        for pc in (0..code.ops.len()).filter(|pc| old.routine(routine).depths[*pc].is_some()) {
            let at = Position { routine, pc: pc as u32 };
            for (edge, node) in self.loads(at) {
                let Some(node) = node else { continue };
                if let Op::LoadGlobal(slot) = code.ops[pc] {
                    let outline = outline.get_or_insert_with(|| Outline::of(old, routine));
                    let is_repeat = earlier.replace((pc, node)).is_some_and(|it| {
                        it == (pc - 1, node) && old.globals[slot as usize].as_object().is_none()
                    });
                    let is_unread = |shown| match shown {
                        Shown::Printed => !self.may_read_output,
                        Shown::Raised => self.failures.is_fatal(at),
                    };
                    let held = self.differences.heaps[0].peek(old.globals[slot as usize]);
                    let may_run_code =
                        self.has_own_formats && !matches!(held, None | Some(Object::Str { .. }));
                    if is_repeat || !may_run_code && only_shown(outline, pc).is_some_and(is_unread)
                    {
                        continue;
                    }
                }
                self.differences.graph.link(routine.0 as NodeId, edge, Some(node));
                self.differences.readers.push((at, node));
            }
        }
    }

    /// What the op may read.
    fn loads(&mut self, at: Position) -> Vec<(Edge, Option<NodeId>)> {
        let (old, pc) = (self.differences.heaps[0].program(), at.pc as usize);
        let (routine, mut found) = (old.routine(at.routine), Vec::new());
        let code = &routine.code;
        match code.ops[pc] {
            Op::LoadGlobal(slot) => found.extend(self.global(at, slot)),
            Op::MakeFunction(made) => found.push((Edge::Load(at), Some(made as NodeId))),
            Op::GetAttr(name) | Op::LoadMethod(name) | Op::SetAttr(name) | Op::DeleteAttr(name) => {
                found.extend(text_of(code, name).map(|it| (Edge::Load(at), Some(self.name(it)))));
            }
            // A global of the new code may hide it.
            Op::Const(it) if let Constant::Builtin(name) = &code.constants[it as usize] => {
                let programs = &self.differences.migration.programs;
                let now =
                    programs.module(routine.module).and_then(|it| programs.new.global(it, name));
                let pair = now
                    .filter(|it| !it.is_unbound())
                    .map(|now| [routine.constants[it as usize], now]);
                found.extend(pair.map(|it| (Edge::Load(at), self.differences.node(it))));
            }
            Op::Const(_) if matches!(code.ops.get(pc + 1), Some(Op::GetItem | Op::SetItem)) => {}
            Op::Const(constant) => {
                // An `import`, a pattern, `getattr` and a template name things by strings.
                let module = text_of(code, constant).and_then(|it| old.module_named(it));
                let is_import = pc > 0 && looked_up(old, code, code.ops[pc - 1]) == Some("_import");
                found
                    .extend(module.filter(|_| is_import).map(|it| (Edge::Escape, self.module(it))));
                found.extend(
                    names_in(code, constant)
                        .into_iter()
                        .map(|it| (Edge::Escape, Some(self.name(it)))),
                );
            }
            _ => {}
        }
        match looked_up(old, code, code.ops[pc]) {
            Some(name) if FINDERS_OF_GLOBALS.contains(&name) => {
                found.push((Edge::Escape, self.module(routine.module)))
            }
            Some(name) if FINDERS_OF_CODE.contains(&name) && old.module(routine.module).is_own => {
                let all =
                    (0..old.modules.len() as u32).map(ModuleId).filter(|it| is_programs(old, *it));
                found.extend(all.map(|it| (Edge::Escape, self.module(it))));
            }
            _ => {}
        }
        found
    }

    fn global(&mut self, at: Position, slot: u32) -> Option<(Edge, Option<NodeId>)> {
        let (migration, pair) = (self.differences.migration, self.differences.global(slot));
        let (old, routine) = (&migration.programs.old, migration.programs.old.routine(at.routine));
        let line = routine.code.lines[at.pc as usize];
        // A name that is gone can be read only by the statement that was edited, which counts already.
        let is_gone = pair[1].is_unbound() && migration.edits.has_changed(routine.module, line);
        let was_missing = pair[0].is_unbound() && self.failures.is_fatal(at);
        let name = old.owner_of_global(slot).1;
        // The main file may have another name.
        if matches!(name, "__name__" | "__file__")
            || (is_gone || was_missing) && old.public_builtin(name).is_none()
        {
            return None;
        }
        let (pair, end) = follow_path(self.differences.heaps, at, pair);
        let rest = &routine.code.ops[end.pc as usize + 1..];
        let is_subscripted =
            matches!(rest, [Op::LoadLocal(_) | Op::LoadCell(_) | Op::Const(_), ..])
                && consumer(&routine.depths, &routine.code, end.pc as usize)
                    .is_some_and(|it| routine.code.ops[it.0] == Op::GetItem && it.1 == 0);
        let node = match is_subscripted && self.failures.is_fatal(at) {
            true => self.differences.old_entries(pair),
            false => self.differences.node(pair),
        };
        Some((Edge::Load(end), node))
    }

    fn module(&mut self, module: ModuleId) -> Option<NodeId> {
        let partner = self.differences.migration.programs.module(module);
        self.differences
            .node([Value::module(module), partner.map_or(Value::UNBOUND, Value::module)])
    }

    fn name(&mut self, name: &str) -> NodeId {
        match self.names.get(name) {
            Some(node) => *node,
            None => *self
                .names
                .entry(name.to_owned())
                .or_insert(self.differences.graph.add(Kind::Holder(0))),
        }
    }
}

/// The use of a variable that holds this pair, by the op that loads it.
pub fn load_of(differences: &mut Differences, at: Position, pair: Pair) -> (Edge, Option<NodeId>) {
    let (pair, end) = follow_path(differences.heaps, at, pair);
    (Edge::Load(end), differences.node(pair))
}

/// Follows the attributes and the literal keys that are read at once from what the op loads. Gives the last op of those.
fn follow_path(heaps: [&Heap; 2], mut at: Position, mut pair: Pair) -> (Pair, Position) {
    let code = &heaps[0].program().routine(at.routine).code;
    loop {
        let (name, length) = match code.ops[at.pc as usize + 1..] {
            [Op::GetAttr(name) | Op::LoadMethod(name), ..] => (text_of(code, name), 1),
            [Op::Const(key), Op::GetItem, ..] => (text_of(code, key), 2),
            _ => (None, 0),
        };
        let part = |side: usize| match (pair[side].unpack(), heaps[side].peek(pair[side]), length) {
            // The library's state is compared apart, and `sys.modules` would lead to everything.
            (Unpacked::Module(it), _, 1) if is_programs(heaps[side].program(), it) => {
                heaps[side].program().global(it, name?).filter(|it| !it.is_unbound())
            }
            (_, Some(Object::Dict(table)), 2) => heaps[side].lookup_str(table, name?).ok()?,
            (_, Some(Object::Instance(it)), 1) => {
                // A descriptor may give something else.
                let inherited = heaps[side]
                    .class_attribute(it.class, name?)
                    .ok()?
                    .and_then(|it| heaps[side].peek(it));
                attribute(heaps[side], pair[side], name?)
                    .filter(|_| !matches!(inherited, Some(Object::Property { .. })))
            }
            _ => None,
        };
        let [Some(was), Some(is)] = [0, 1].map(part) else { return (pair, at) };
        (pair, at.pc) = ([was, is], at.pc + length);
    }
}

/// For each use of the value that the op leaves, how many subscripts or calls are certain to be all that is done with it.
pub fn steps_before_escape(program: &Program, outline: &Outline, made: usize) -> Vec<u8> {
    let ops = &outline.code.ops;
    let Some(&(Op::StoreLocal(slot) | Op::StoreCell(slot))) = ops.get(made + 1) else {
        return vec![steps_in_expression(program, outline, made)];
    };
    let of_use = |(pc, op): (usize, &Op)| match *op {
        Op::LoadLocal(it) | Op::LoadCell(it) if it == slot => {
            Some(steps_in_expression(program, outline, pc))
        }
        Op::MakeFunction(it) if program.routine(RoutineId(it)).code.captures.contains(&slot) => {
            Some(0)
        }
        _ => matches!(
            looked_up(program, outline.code, *op),
            Some("locals" | "vars" | "eval" | "exec")
        )
        .then_some(0),
    };
    let is_outer = slot as usize >= super::variables::first_captured(outline.code);
    ops.iter().enumerate().filter_map(of_use).chain(is_outer.then_some(0)).collect()
}

fn steps_in_expression(program: &Program, outline: &Outline, mut made: usize) -> u8 {
    let (code, mut steps) = (outline.code, 0);
    let depths =
        Vec::from_iter(outline.operands.iter().map(|it| it.as_ref().map(|it| it.len() as u32)));
    while let Some((pc, nth)) = consumer(&depths, code, made).filter(|_| steps < BOTTOMLESS - 1) {
        match code.ops[pc] {
            Op::GetItem if nth == 0 => steps += 1,
            Op::ForIter(_) | Op::Contains(_) | Op::Unpack(_) => return steps + 1,
            Op::GetIter => {}
            Op::LoadMethod(name) => match text_of(code, name) {
                Some("count" | "get" | "index" | "items" | "keys" | "values") => {
                    let Some((call, 0)) = consumer(&depths, code, pc) else { break };
                    steps += u8::from(!text_of(code, name).is_some_and(|it| it.ends_with('s')));
                    made = call;
                    continue;
                }
                _ => break,
            },
            _ if outline.is_call(pc) && nth == 0 => return BOTTOMLESS - 1,
            _ if outline.is_call(pc) && is_consumed(program, outline, pc, nth) => return steps + 1,
            _ => break,
        }
        made = pc;
    }
    steps
}

fn is_consumed(program: &Program, outline: &Outline, call: usize, nth: usize) -> bool {
    let is_programs_function = outline.split(call).1[0]
        .fixed
        .and_then(Value::as_object)
        .is_some_and(|it| is_programs(program, super::anatomy::owner(program, it)));
    let first = if let Op::CallMethod(_) = outline.code.ops[call] { 2 } else { 1 };
    let is_known = |name| {
        CONSUMERS.contains(&name)
            && if first == 1 { called_builtin(outline, call).is_some() } else { name == "sort" }
            && !may_be_result(outline.code, name, call, nth)
            || STARTERS.contains(&name) && nth == first
    };
    !is_programs_function && called_name(program, outline, call).is_some_and(is_known)
}

/// `None` unless the compiler has bound the call to a builtin. A variable of the same name may hold anything.
fn called_builtin<'a>(outline: &Outline<'a>, call: usize) -> Option<&'a str> {
    outline.split(call).1[0].fixed?;
    let last = outline.start_of_operand(call, 1).checked_sub(1)?;
    match outline.code.ops[last] {
        Op::Const(it) if let Constant::Builtin(name) = &outline.code.constants[it as usize] => {
            Some(name)
        }
        _ => None,
    }
}

/// Whether the builtin can return this operand of its call, as `max(a, b)`, `min(items, default=a)` and `sum([], a)` do.
fn may_be_result(code: &Code, name: &str, call: usize, nth: usize) -> bool {
    let (count, keywords) = match code.ops[..=call] {
        _ if !matches!(name, "max" | "min" | "sum") => return false,
        [.., Op::Call(count)] => (count, Vec::new()),
        [.., Op::Const(names), Op::CallKeywords(count)] => (count, names_in(code, names)),
        _ => return true,
    };
    let positional = (count as usize).saturating_sub(keywords.len());
    match nth.checked_sub(positional + 1) {
        Some(keyword) => keywords.get(keyword) != Some(&"key"),
        None => nth > 1 || positional > 1 && name != "sum",
    }
}

/// The op that takes the value which this one leaves, and which of its operands that is.
pub fn consumer(depths: &[Option<u32>], code: &Code, made: usize) -> Option<(usize, usize)> {
    let beneath =
        |pc: usize| Some(u64::from(depths[pc]?).saturating_sub(code.ops[pc].effect().pops));
    let depth = beneath(made)?;
    let pc = (made + 1..code.ops.len()).find(|pc| beneath(*pc).is_some_and(|it| it <= depth))?;
    // The value is one branch of a conditional expression.
    (u64::from(depths[pc]?) > depth).then_some((pc, (depth - beneath(pc)?) as usize))
}

enum Shown {
    Printed,
    Raised,
}

/// Whether the program may put something of its own in the place of `sys.stdout`, or of a builtin.
fn may_read_output(program: &Program) -> bool {
    let names_it = |code: &Code| {
        let texts = (0..code.constants.len() as u32).filter_map(|it| text_of(code, it));
        let mut names = texts.chain(code.ops.iter().filter_map(|it| looked_up(program, code, *it)));
        names.any(|it| matches!(it, "stdout" | "sys.stdout" | "redirect_stdout" | "builtins"))
    };
    own_routines(program).any(|it| names_it(&program.routine(it).code))
}

/// `None` unless the op is in the arguments of the builtin `print`, or in the f-string of a `raise`, which compute nothing from its value.
fn only_shown(outline: &Outline, pc: usize) -> Option<Shown> {
    let ops = &outline.code.ops;
    let call = (pc..ops.len()).find(|it| outline.is_call(*it))?;
    let shown = match ops[call..] {
        [Op::Call(1), Op::Raise, ..] if matches!(ops[call - 1], Op::BuildString(_)) => {
            Shown::Raised
        }
        [Op::Call(_), ..] if called_builtin(outline, call) == Some("print") => Shown::Printed,
        _ => return None,
    };
    let arguments = || -> Range<usize> { outline.start_of_operand(call, 1)..call };
    let only_shows = |pc: usize| {
        use Op::*;
        matches!(
            ops[pc],
            Const(_)
                | LoadLocal(_)
                | LoadCell(_)
                | LoadGlobal(_)
                | GetAttr(_)
                | Format(_)
                | BuildString(_)
        )
    };
    (arguments().contains(&pc) && arguments().all(only_shows)).then_some(shown)
}

pub fn text_of(code: &Code, constant: u32) -> Option<&str> {
    match &code.constants[constant as usize] {
        Constant::Str(text) => Some(text),
        _ => None,
    }
}

/// The attributes that a constant could name.
fn names_in(code: &Code, constant: u32) -> Vec<&str> {
    match &code.constants[constant as usize] {
        Constant::Tuple(items) => items.iter().filter_map(|it| text_of(code, *it)).collect(),
        Constant::Str(text) if text.contains('{') => {
            let name = |it| str::split(it, |it: char| !it.is_alphanumeric() && it != '_').next();
            text.split('.').skip(1).filter_map(name).collect()
        }
        Constant::Str(text) => vec![text],
        _ => Vec::new(),
    }
}
