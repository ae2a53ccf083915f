//! The code that an agent may already have run.
//!
//! No image records that. So it is every op that leads to where a frame stands, and every function that those can reach,
//! also by way of the library's state. A method, or a member of one of the program's modules, counts once something
//! that may have run has named it.
//! The rest of a loop's body counts too, unless its iterator shows that this is the first round.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashSet;

use super::anatomy::{ancestors, attribute, inherits, is_programs, owner};
use super::names::is_built;
use super::names::own_routines;
use super::operands::looked_up;
use super::operands::reachable;
use super::operands::successors;
use super::position::Outline;
use super::reflection::Reflection;
use super::replacements::Route;
use super::variables::first_captured;
use crate::bytecode::{Constant, Op};
use crate::heap::{Class, Heap, Id, Object, Position, Region};
use crate::machine::Machine;
use crate::program::{ModuleId, Program, RoutineId};
use crate::types::Type;
use crate::value::{Unpacked, Value};

/// With one of these, code can find any function of the program.
pub const FINDERS_OF_CODE: [&str; 7] = [
    "__subclasses__",
    "__globals__",
    "f_globals",
    "modules",
    "import_module",
    "__import__",
    "get_type_hints",
];
/// With one of these, it can find a method without naming it.
pub const FINDERS_OF_METHODS: [&str; 8] = [
    "getattr",
    "vars",
    "__dict__",
    "__getattribute__",
    "getmembers",
    "methodcaller",
    "attrgetter",
    "globals",
];

pub enum Past {
    /// A child, a message or a result has what other agents did.
    Unknown,
    Known {
        ops: BTreeMap<RoutineId, Vec<bool>>,
        /// The globals that those may have read, and the frozen objects and modules that these lead to.
        globals: HashSet<u32>,
        reached: HashSet<Value>,
        /// The attributes, globals and strings of those ops.
        names: HashSet<String>,
    },
}

impl Past {
    pub fn of(machine: &Machine) -> Past {
        let (program, frames) = (machine.program(), &machine.frames);
        if frames.first().is_none_or(|it| program.routine(it.routine).code.name != "_launch") {
            return Past::Unknown;
        }
        let (heap, mut search) = (&machine.heap, Search::new(&machine.heap));
        let callees = frames.iter().skip(1).map(|it| Some(it.routine)).chain([None]);
        let (mut only_called, mut loops) = (BTreeMap::new(), BTreeMap::new());
        for (frame, callee) in frames.iter().zip(callees) {
            let (at, code) = (frame.position(), &program.routine(frame.routine).code);
            let loops = loops.entry(at).or_insert_with(|| Loop::all_around(program, at));
            let slots = &machine.stack[frame.base as usize..];
            let is_first_round = loops
                .as_ref()
                .is_some_and(|all| all.iter().all(|it| it.is_in_first_round(heap, slots)));
            let called = *only_called
                .entry((at, callee, is_first_round))
                .or_insert_with(|| search.frame(at, callee, is_first_round));
            for (slot, &cell) in
                slots[..code.locals.len()].iter().enumerate().skip(first_captured(code))
            {
                let is_callee = matches!(heap.peek(cell), Some(Object::Cell(it)) if search.is_function(*it, callee));
                search.values.extend((called != Some(slot as u32) || !is_callee).then_some(cell));
            }
        }
        let running = BTreeSet::from_iter(frames.iter().map(|it| it.routine));
        for object in &program.objects {
            if let Object::Function(it) = object
                && running.contains(&it.routine)
            {
                search.values.extend([it.defaults, it.keyword_defaults]);
            }
        }
        // `print` calls whatever a top level has put there.
        search.values.extend(program.module_named("sys").map(Value::module));
        search.finish()
    }

    /// What the program's top levels may have called.
    pub fn of_build(heap: &Heap) -> Past {
        let (program, mut search) = (heap.program(), Search::new(heap));
        for routine in own_routines(program)
            .filter(|it| program.module_of(*it).is_own && is_built(program, *it))
        {
            let ops = &program.routine(routine).code.ops;
            search.add(routine, |pc| {
                matches!(ops[pc], Op::LoadGlobal(_) | Op::GetAttr(_) | Op::LoadMethod(_))
                    // A decorator may call its function.
                    || matches!(ops[pc..], [Op::MakeFunction(_), Op::Call(_), ..])
            });
        }
        search.finish()
    }

    /// What a launch may run, from its start to its end.
    pub fn of_any_launch(heap: &Heap) -> Past {
        let (program, mut search) = (heap.program(), Search::new(heap));
        search.values.extend(program.global(program.main, "main"));
        search.values.extend(program.module_named("sys").map(Value::module));
        search.finish()
    }

    /// For a frozen object, a module or a builtin.
    pub fn may_have_reached(&self, value: Value) -> bool {
        let Past::Known { reached, .. } = self else { return true };
        value == Value::module(ModuleId::PRELUDE) || reached.contains(&value)
    }

    pub fn may_have_taken(&self, route: Route) -> bool {
        let Past::Known { globals, reached, .. } = self else { return true };
        match route {
            Route::Global(slot) => globals.contains(&slot),
            Route::PartOf(id) => reached.contains(&Value::object(id)),
            Route::Op(at) => self.may_have_run(at),
        }
    }

    pub fn may_have_named(&self, name: &str) -> bool {
        let Past::Known { names, .. } = self else { return true };
        names.contains(name) || FINDERS_OF_METHODS.iter().any(|it| names.contains(*it))
    }

    pub fn may_have_run(&self, at: Position) -> bool {
        let Past::Known { ops, .. } = self else { return true };
        ops.get(&at.routine).is_some_and(|it| it[at.pc as usize])
    }
}

/// A `for` loop around a frame's position.
struct Loop {
    /// That of its iterator.
    slot: usize,
    /// Whether it is over `range(n)`. The iterator does not keep a range's start.
    counts_from_zero: bool,
}

impl Loop {
    /// Returns `None` if any other jump leads back past the position.
    fn all_around(program: &Program, at: Position) -> Option<Vec<Loop>> {
        is_programs(program, program.routine(at.routine).module).then_some(())?;
        let (outline, pc) = (Outline::of(program, at.routine), at.pc as usize);
        let code = outline.code;
        let heads = (pc..code.ops.len()).flat_map(|it| successors(code, it)).filter(|it| *it <= pc);
        let of = |head: usize| {
            (head < pc && matches!(code.ops[head], Op::ForIter(_))).then_some(())?;
            let (beneath, iterator) = outline.split(head);
            let counts_from_zero = code.ops[..head].ends_with(&[Op::Call(1), Op::GetIter])
                && !outline.is_jumped_to(head - 1)
                && outline.split(head - 2).1[0].fixed.and_then(Value::as_type) == Some(Type::Range);
            // A `break` or a `return` may have dropped it.
            (outline.split(pc).0.get(beneath.len())? == iterator.first()?)
                .then_some(Loop { slot: code.locals.len() + beneath.len(), counts_from_zero })
        };
        heads.map(of).collect()
    }

    /// See `library/container/iterate.rs` for what an iterator's fields mean.
    fn is_in_first_round(&self, heap: &Heap, slots: &[Value]) -> bool {
        let iterator =
            |value| if let Object::Iterator(it) = heap.peek(value)? { Some(it) } else { None };
        let inner = iterator(slots[self.slot]).and_then(|it| {
            if it.class == Type::Enumerate { iterator(it.source) } else { Some(it) }
        });
        inner.is_some_and(|it| match it.class {
            Type::ListIterator | Type::TupleIterator => it.position == 1,
            Type::RangeIterator => self.counts_from_zero && it.position == 1,
            Type::DictKeyIterator | Type::DictValueIterator | Type::DictItemIterator => {
                it.position >> 32 == 1
            }
            _ => false,
        })
    }
}

struct Search<'a> {
    program: &'a Program,
    heap: &'a Heap,
    reflection: Reflection<'a>,
    ops: BTreeMap<RoutineId, Vec<bool>>,
    globals: HashSet<u32>,
    reached: HashSet<Value>,
    /// The attributes, globals and strings of those ops.
    names: HashSet<&'a str>,
    /// The members of the classes and modules that have been reached, which nothing has named yet. A module's has its slot.
    methods: Vec<(String, Value, Option<u32>)>,
    /// These have been reached, and have yet to be followed.
    routines: Vec<RoutineId>,
    values: Vec<Value>,
}

impl<'a> Search<'a> {
    fn new(heap: &'a Heap) -> Search<'a> {
        let (ops, globals, reached, names, methods, routines, values) = Default::default();
        Search {
            program: heap.program(),
            heap,
            reflection: Reflection::of(heap.program()),
            ops,
            globals,
            reached,
            names,
            methods,
            routines,
            values,
        }
    }

    /// Returns the cell that has only been read for the call which is under way, if there is one.
    fn frame(
        &mut self,
        at: Position,
        callee: Option<RoutineId>,
        is_first_round: bool,
    ) -> Option<u32> {
        let (program, pc) = (self.program, at.pc as usize);
        is_programs(program, program.routine(at.routine).module).then_some(())?;
        let outline = Outline::of(program, at.routine);
        let [mut before, after] = [true, false].map(|back| reachable(outline.code, pc, back));
        if is_first_round {
            before[pc + 1..].fill(false);
        }
        let is_in_loop =
            !is_first_round && (0..before.len()).any(|it| it != pc && before[it] && after[it]);
        let (called, load) =
            (outline.split(pc).1.first().and_then(|it| it.fixed), outline.start_of_operand(pc, 0));
        // Of a call that is made only once, the next frame shows how far it has come.
        if called.is_some_and(|it| self.is_function(it, callee)) && !is_in_loop {
            before[load] = false;
        }
        let ops = &outline.code.ops;
        // Nor has `report` been called in `report(work())`.
        for (depth, operand) in outline.split(pc).0.iter().enumerate().filter(|_| !is_in_loop) {
            let is_below =
                |it: &usize| outline.operands[*it].as_ref().is_some_and(|it| it.len() <= depth);
            if let Some(Object::Function(_)) = operand.fixed.and_then(|it| self.heap.peek(it))
                && let Some(load) = (0..pc).rfind(is_below)
                && matches!(ops[load..], [Op::LoadGlobal(_), next, ..] if !matches!(next, Op::Copy(_)))
            {
                before[load] = false;
            }
        }
        self.add(at.routine, |pc| before[pc]);
        let Op::LoadCell(slot) = ops[load] else { return None };
        let may_read = |pc: &usize| {
            before[*pc] && (ops[*pc] == ops[load] || matches!(ops[*pc], Op::MakeFunction(_)))
        };
        (!is_in_loop && (0..ops.len()).filter(may_read).count() == 1).then_some(slot)
    }

    /// Whether the value is a function of the program's, with this routine.
    fn is_function(&self, value: Value, routine: Option<RoutineId>) -> bool {
        matches!(self.heap.peek(value), Some(Object::Function(it))
            if Some(it.routine) == routine && is_programs(self.program, self.program.routine(it.routine).module))
    }

    fn add(&mut self, routine: RoutineId, has_run: impl Fn(usize) -> bool) {
        let (program, code) = (self.program, &self.program.routine(routine).code);
        let mut known = self.ops.remove(&routine).unwrap_or_else(|| vec![false; code.ops.len()]);
        for (pc, op) in code.ops.iter().enumerate().filter(|it| has_run(it.0)) {
            match looked_up(program, code, *op) {
                Some("open") => self.reached.extend(program.builtin("open")),
                // The text may name any global.
                Some("eval" | "exec")
                    if !matches!(op, Op::GetAttr(_) | Op::LoadMethod(_))
                        && program.module_of(routine).is_own =>
                {
                    self.names.insert("globals");
                    self.values.push(Value::module(program.routine(routine).module));
                }
                _ => {}
            }
            match *op {
                _ if std::mem::replace(&mut known[pc], true) => {}
                Op::LoadGlobal(slot) => {
                    let (module, name) = program.owner_of_global(slot);
                    self.globals.insert(slot);
                    self.names.insert(name);
                    self.values.push(program.globals[slot as usize]);
                    self.note_if_finder(module, program.globals[slot as usize]);
                    self.values.extend((name == "globals").then(|| Value::module(module)));
                }
                Op::MakeFunction(made) => self.routines.push(RoutineId(made)),
                Op::Const(at) | Op::GetAttr(at) | Op::LoadMethod(at)
                    if let Constant::Str(name) = &code.constants[at as usize] =>
                {
                    self.names.insert(name);
                    if self.reflection.is_named_by(name) {
                        self.note_reflection(program.routine(routine).module);
                    }
                    // An `import` names its module by a string.
                    let module = program.module_named(name).filter(|_| matches!(op, Op::Const(_)));
                    self.values.extend(module.map(Value::module))
                }
                _ => self.names.extend(looked_up(program, code, *op)),
            }
        }
        self.ops.insert(routine, known);
    }

    fn finish(mut self) -> Past {
        loop {
            if let Some(routine) = self.routines.pop() {
                match self.program.routine(routine).module {
                    own if is_programs(self.program, own) => self.add(routine, |_| true),
                    library => self.values.push(Value::module(library)),
                }
            } else if let Some(value) = self.values.pop() {
                match value.unpack() {
                    Unpacked::Object(id)
                        if id.region() == Region::Frozen && self.reached.insert(value) =>
                    {
                        self.object(id)
                    }
                    Unpacked::Module(it)
                        if it != ModuleId::PRELUDE && self.reached.insert(value) =>
                    {
                        self.module(it)
                    }
                    _ => {}
                }
            } else if !self.follow_named_methods() {
                break;
            }
        }
        if FINDERS_OF_CODE.iter().any(|it| self.names.contains(it)) {
            return Past::Unknown;
        }
        let names = self.names.into_iter().map(str::to_owned).collect();
        Past::Known { ops: self.ops, globals: self.globals, reached: self.reached, names }
    }

    fn object(&mut self, id: Id) {
        let (program, module) = (self.program, owner(self.program, id));
        let (object, mut methods) = (&program.objects[id.index()], HashSet::default());
        match object {
            Object::Function(function) => self.routines.push(function.routine),
            Object::Generator(generator) => self.routines.push(generator.routine),
            Object::Class(class) => methods = self.put_off_methods(id, class),
            _ => {}
        }
        object.for_each_value(|it| {
            if !methods.contains(&it) {
                self.follow(module, it)
            }
        });
    }

    fn module(&mut self, id: ModuleId) {
        let (program, module) = (self.program, self.program.module(id));
        let is_imported = program.global(id, "__name__").is_some_and(|it| !it.is_unbound());
        if module.is_own && is_imported && !module.globals.contains_key("__getattr__") {
            let member = |(name, slot): (&String, &u32)| {
                (name.clone(), program.globals[*slot as usize], Some(*slot))
            };
            return self.methods.extend(module.globals.iter().map(member));
        }
        self.routines.push(module.top_level);
        self.globals.extend(module.globals.values());
        module.globals.values().for_each(|it| self.follow(id, program.globals[*it as usize]));
    }

    /// The library lists the program's modules, but does not call into them.
    fn follow(&mut self, holder: ModuleId, value: Value) {
        let is_own_module =
            matches!(value.unpack(), Unpacked::Module(it) if is_programs(self.program, it));
        if is_programs(self.program, holder) || !is_own_module {
            self.values.push(value);
        }
        if is_programs(self.program, holder) {
            self.note_if_finder(holder, value);
        }
    }

    /// For a value that this module's code has.
    fn note_if_finder(&mut self, module: ModuleId, value: Value) {
        if self.reflection.includes(self.heap, value) {
            self.note_reflection(module);
        }
        self.names.extend(finds_members(self.heap, value).then_some("getattr"));
    }

    /// A package is taken to use it only on what it is given.
    fn note_reflection(&mut self, user: ModuleId) {
        self.names.insert(if self.program.module(user).is_own { "__import__" } else { "getattr" });
    }

    /// A base in the library may compute the names of the methods that it calls.
    fn put_off_methods(&mut self, id: Id, class: &Class) -> HashSet<Value> {
        let (program, heap, known) = (self.program, self.heap, self.methods.len());
        let mut classes = ancestors(heap, Value::object(id)).filter_map(|it| it.as_object());
        if classes.all(|it| is_programs(program, owner(program, it))) {
            let functions = class
                .attributes
                .iter()
                .filter(|it| matches!(heap.peek(it.1), Some(Object::Function(_))));
            let named = functions
                .filter_map(|(name, it)| Some((heap.str(&name).ok()?.to_owned(), it, None)));
            self.methods.extend(named.filter(|it| !it.0.ends_with("__")));
        }
        self.methods[known..].iter().map(|it| it.1).collect()
    }

    /// Returns whether there were any. The library calls some by their names, as `print` does `write`.
    fn follow_named_methods(&mut self) -> bool {
        let program = self.program;
        let mut unnamed = HashSet::from_iter(self.methods.iter().map(|it| it.0.clone()));
        let is_any = FINDERS_OF_METHODS.iter().any(|it| self.names.contains(it));
        unnamed.retain(|it| !is_any && !self.names.contains(&**it));
        let is_reached =
            |module| module == ModuleId::PRELUDE || self.reached.contains(&Value::module(module));
        for routine in &program.routines {
            if !unnamed.is_empty()
                && !is_programs(program, routine.module)
                && is_reached(routine.module)
            {
                for constant in &routine.code.constants {
                    if let Constant::Str(name) = constant {
                        unnamed.remove(name);
                    }
                }
            }
        }
        let named = Vec::from_iter(self.methods.extract_if(.., |it| !unnamed.contains(&it.0)));
        for (_, value, slot) in named {
            self.values.push(value);
            self.globals.extend(slot);
            let holder = slot.map(|it| program.owner_of_global(it).0);
            let holder = holder.or(value.as_object().map(|it| owner(program, it)));
            self.note_if_finder(holder.unwrap_or(program.main), value);
        }
        !self.values.is_empty()
    }
}

/// Whether code that has this value can read a member by it, without naming either the member or a finder.
fn finds_members(heap: &Heap, value: Value) -> bool {
    if let Ok(text) = heap.str(&value) {
        // A template, such as `"{0.rate}"`.
        let mut fields = text.split('{').skip(1).filter_map(|it| it.split(['}', ':', '!']).next());
        return fields.any(|it| it.contains('.'));
    }
    match heap.peek(value) {
        Some(Object::Instance(it)) => {
            let shows_class = |mapping| matches!(heap.peek(mapping), Some(Object::Instance(it)) if inherits(heap, it.class, "_ClassEntries"));
            ["attrgetter", "methodcaller"].iter().any(|name| inherits(heap, it.class, name))
                || attribute(heap, value, "_mapping").is_some_and(shows_class)
        }
        _ => ["getattr", "vars"].iter().any(|it| heap.program().builtin(it) == Some(value)),
    }
}
