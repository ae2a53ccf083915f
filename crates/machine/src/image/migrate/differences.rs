//! Comparing what the old top levels left with what the new ones leave, part by part, as nodes of an `influence` graph.
//!
//! Two values differ unless they are found equal. A function of the program's stands for its code, and a class for nothing:
//! its members are found by their names.

use std::mem::discriminant;

use foldhash::{HashMap, HashSet};

use super::anatomy::{
    ancestors, attribute, class_name, has_identity, inherits, is_programs, owner, roles, values_in,
};
use super::digests::Digests;
use super::influence::{BOTTOMLESS, Edge, Graph, Influence, Kind, MANY, NodeId};
use super::library_state::name_of;
use super::operands::meanings;
use super::uses::load_of;
use super::variables::first_captured;
use super::{Migration, Programs};
use crate::bytecode::Op;
use crate::heap::{Dict, Function, Heap, Id, Instance, Object, Position};
use crate::program::{ModuleId, Program, RoutineId};
use crate::value::{Unpacked, Value};

/// A value in the old program, and the one in its place in the new.
pub type Pair = [Value; 2];

/// These say where a definition stands, and the main file may have another name.
const DESCRIPTIONS: [&str; 4] = ["__doc__", "__file__", "__module__", "_abc_impl"];
/// A base from any other module of the library may compute the names of the methods that it calls.
const PASSIVE_BASES: [&str; 3] = ["abc", "enum", "typing"];
/// The library makes these members from the program's own text, and alike in every release.
const DECLARED: [&str; 3] = ["__dataclass_fields__", "__dataclass_params__", "_member_map_"];
/// A logger is often named after the main file, and these lead from it to the others, which are compared apart.
const PLACE_OF_A_LOGGER: [&str; 4] = ["_cache", "manager", "name", "parent"];

/// An attribute of a class, or of a function.
pub struct Member {
    pub holder: Id,
    pub name: String,
    pub node: NodeId,
    /// Whether Python or a base class may use it, in code that does not name it.
    pub is_implicit: bool,
    pub nature: Nature,
}

#[derive(Clone, Copy)]
pub enum Nature {
    /// It is a function in both programs, so only a call can meet a difference.
    Method,
    Data,
    /// One program lacks it, or has `None` there, which a protocol takes for the same.
    OneSided,
    /// Such as `__defaults__`. A plain module of the library does not give the program what it finds there.
    Description,
}

pub struct Differences<'a> {
    pub migration: &'a Migration,
    pub heaps: [&'a Heap; 2],
    pub digests: [Digests<'a>; 2],
    /// Each old routine has the node of its own number.
    pub graph: Graph,
    pub members: Vec<Member>,
    /// The ops that meet the data of a node.
    pub readers: Vec<(Position, NodeId)>,
    /// Otherwise the library's own data differs for reasons that are none of the correction's.
    pub is_one_release: bool,
    pub nodes: HashMap<Pair, NodeId>,
    waiting: Vec<(Pair, NodeId)>,
    /// For any two values that differ and have no parts.
    pub scalar: NodeId,
}

impl<'a> Differences<'a> {
    pub fn new(migration: &'a Migration, heaps: [&'a Heap; 2]) -> Differences<'a> {
        let mut graph = Graph::default();
        migration.programs.old.routines.iter().for_each(|_| _ = graph.add(Kind::Code));
        let scalar = graph.add(Kind::Holder(0));
        graph.0[scalar].own = Influence::of_data(0);
        let (members, readers, nodes, waiting) = Default::default();
        let (digests, is_one_release) =
            (migration.digests(heaps), migration.programs.have_same_code(ModuleId::PRELUDE));
        Differences {
            migration,
            heaps,
            digests,
            graph,
            members,
            readers,
            is_one_release,
            nodes,
            waiting,
            scalar,
        }
    }

    /// `None` if the two are equal at a glance. Its parts are compared by [`Self::finish`].
    pub fn node(&mut self, pair @ [was, is]: Pair) -> Option<NodeId> {
        let has_parts = match (was.unpack(), self.heaps[0].peek(was)) {
            (Unpacked::Module(it), _) => is_programs(self.heaps[0].program(), it),
            (_, None | Some(Object::Str { .. } | Object::StrPrefix { .. } | Object::Bytes(_))) => {
                false
            }
            (_, Some(Object::Instance(it))) => {
                was.as_object().is_some_and(|it| has_identity(self.heaps[0], it))
                    || matches!(self.heaps[0].peek(it.payload), Some(Object::Tuple(_)))
                    || self.is_equal_holder(pair, it)
            }
            _ => true,
        };
        if !has_parts {
            return (self.digests[0].of(was) != self.digests[1].of(is)).then_some(self.scalar);
        }
        Some(*self.nodes.entry(pair).or_insert_with(|| {
            let node = self.graph.add(Kind::Holder(1));
            self.waiting.push((pair, node));
            node
        }))
    }

    /// Whether it is a value that may lead to an object, as a weak reference does. Its digest only says to which one.
    fn is_equal_holder(&mut self, [was, is]: Pair, instance: &Instance) -> bool {
        let (heap, program) = (self.heaps[0], self.heaps[0].program());
        let is_own =
            instance.class.as_object().is_some_and(|it| is_programs(program, owner(program, it)));
        instance.packed().is_none()
            && (is_own || attribute(heap, was, "_box__").is_some())
            && self.digests[0].of(was) == self.digests[1].of(is)
    }

    pub fn global(&self, slot: u32) -> Pair {
        let programs @ Programs { old, new } = &self.migration.programs;
        [
            old.globals[slot as usize],
            programs.global(slot).map_or(Value::UNBOUND, |it| new.globals[it as usize]),
        ]
    }

    /// For subscripts of a dict, to which it makes no difference that keys have been added.
    pub fn old_entries(&mut self, pair: Pair) -> Option<NodeId> {
        let [Some(Object::Dict(was)), Some(Object::Dict(is))] = self.objects(pair) else {
            return self.node(pair);
        };
        let key = [pair[0], Value::EXHAUSTED];
        if !self.nodes.contains_key(&key) {
            let node = self.graph.add(Kind::Holder(1));
            self.nodes.insert(key, node);
            let parts = self.entries(was, is);
            self.link_parts(node, parts);
        }
        self.nodes.get(&key).copied()
    }

    pub fn finish(&mut self) {
        while let Some((pair, node)) = self.waiting.pop() {
            if !self.compare(pair, node) {
                self.mark_as_changed(pair, node);
            }
        }
        for (pair, node) in self.shared_otherwise() {
            self.mark_as_changed(pair, node);
        }
    }

    fn mark_as_changed(&mut self, pair: Pair, node: NodeId) {
        self.graph.0[node].own = Influence::of_data(self.depth_of(pair[0]));
        // Nothing has compared the bodies of these two.
        if let Some(Object::Function(it)) = self.heaps[0].peek(pair[0])
            && self.is_programs_routine(it.routine)
        {
            self.graph.0[node].own.ways = MANY;
            self.readers.push((Position { routine: it.routine, pc: 0 }, node));
        }
    }

    /// The pairs in which one object has become two, or two have become one. `is` tells that, whatever they hold.
    fn shared_otherwise(&self) -> Vec<(Pair, NodeId)> {
        let objects = self.nodes.iter().filter_map(|(pair, node)| {
            let ids = [pair[0].as_object()?, pair[1].as_object()?];
            has_identity(self.heaps[0], ids[0]).then_some((ids, *node))
        });
        let (mut all, mut counts) = (Vec::from_iter(objects), HashMap::<_, usize>::default());
        for side in all.iter().flat_map(|it| it.0.into_iter().enumerate()) {
            *counts.entry(side).or_default() += 1;
        }
        all.retain(|&([was, is], _)| {
            counts[&(0, was)] + counts[&(1, is)] > 2
                && self.migration.counterparts.tokens[0].get(&was) != Some(&is)
        });
        all.sort_unstable_by_key(|it| it.1);
        all.into_iter().map(|(ids, node)| (ids.map(Value::object), node)).collect()
    }

    pub fn objects(&self, pair: Pair) -> [Option<&'a Object>; 2] {
        [0, 1].map(|side| self.heaps[side].peek(pair[side]))
    }

    fn is_programs_routine(&self, routine: RoutineId) -> bool {
        is_programs(self.heaps[0].program(), self.heaps[0].program().routine(routine).module)
    }

    fn depth_of(&self, old: Value) -> u8 {
        let heap = self.heaps[0];
        match heap.peek(old) {
            None | Some(Object::Class(_)) => BOTTOMLESS,
            Some(Object::Instance(it))
                if it
                    .class
                    .as_object()
                    .is_some_and(|it| is_programs(heap.program(), owner(heap.program(), it))) =>
            {
                BOTTOMLESS
            }
            Some(Object::Method { .. } | Object::Function(_)) => 1,
            Some(_) => old.as_object().is_some_and(|it| has_identity(heap, it)).into(),
        }
    }

    fn link_parts(&mut self, node: NodeId, parts: impl IntoIterator<Item = Pair>) {
        for pair in parts {
            let part = self.node(pair);
            self.graph.link(node, Edge::Part, part);
        }
    }

    /// Links the node to its parts, and returns whether the two are alike apart from those.
    fn compare(&mut self, pair @ [was, is]: Pair, node: NodeId) -> bool {
        let (old, migration) = (self.heaps[0], self.migration);
        if let (Unpacked::Module(was), Unpacked::Module(is)) = (was.unpack(), is.unpack()) {
            return self.modules([was, is], node);
        }
        let (Some(id), [Some(one), Some(other)]) = (was.as_object(), self.objects(pair)) else {
            return false;
        };
        if migration.caches.contains(&id) {
            return true;
        }
        let is_partner =
            || migration.counterparts.tokens[0].get(&id).is_none_or(|it| Value::object(*it) == is);
        let (parts, is_alike) = match (one, other) {
            _ if discriminant(one) != discriminant(other) => return false,
            (Object::Class(_), _) => return self.classes(pair),
            (Object::Function(was), Object::Function(is))
                if self.is_programs_routine(was.routine) =>
            {
                return self.functions(id, [was, is], node);
            }
            (Object::Function(was), Object::Function(is)) if self.is_librarys_own(id) => {
                return migration.routines.get(was.routine) == Some(is.routine);
            }
            (Object::Instance(was), Object::Instance(is)) => {
                let mut parts = self.attributes([was.attributes, is.attributes]);
                if inherits(old, was.class, "Logger") {
                    parts.retain(|it| !PLACE_OF_A_LOGGER.contains(&&*it.0));
                    if name_of(self.heaps, 0, pair[0]) != name_of(self.heaps, 1, pair[1]) {
                        return false;
                    }
                }
                let payloads = [was.payload, is.payload];
                let has_same_payload = match self.objects(payloads) {
                    [Some(one), Some(other)] if discriminant(one) == discriminant(other) => {
                        let (items, is_alike) = self.contents([one, other]);
                        parts.extend(items.into_iter().map(|it| (String::new(), it)));
                        is_alike
                    }
                    _ => self.digests[0].of(payloads[0]) == self.digests[1].of(payloads[1]),
                };
                self.graph.0[node].kind = Kind::Holder(self.depth_of(pair[0]));
                let parts = parts.into_iter().map(|it| it.1);
                let is_alike =
                    has_same_payload && !self.are_reordered([was.attributes, is.attributes]);
                (parts.chain([[was.class, is.class]]).collect(), is_alike)
            }
            (Object::Generator(it), _) => {
                self.graph.link(node, Edge::Part, Some(it.routine.0 as NodeId));
                self.contents([one, other])
            }
            (
                Object::StaticMethod(_)
                | Object::ClassMethod(_)
                | Object::Method { .. }
                | Object::Cell(_),
                _,
            ) => {
                self.graph.0[node].kind = Kind::Holder(0);
                self.contents([one, other])
            }
            _ => self.contents([one, other]),
        };
        self.link_parts(node, parts);
        is_alike && is_partner()
    }

    /// Whether a top level of the library has made the function, so that it holds nothing of the program's.
    fn is_librarys_own(&self, function: Id) -> bool {
        let old = self.heaps[0].program();
        !is_programs(old, owner(old, function))
    }

    /// The parts of two objects of one type, and whether they are alike apart from those.
    pub fn contents(&mut self, objects @ [one, other]: [&Object; 2]) -> (Vec<Pair>, bool) {
        match objects {
            [
                Object::Dict(was) | Object::Set(was) | Object::FrozenSet(was),
                Object::Dict(is) | Object::Set(is) | Object::FrozenSet(is),
            ] => {
                let [old, new] = [(0, was), (1, is)]
                    .map(|(side, it)| self.digests[side].of_each(it.iter().map(|it| it.0)));
                (self.entries(was, is), old == new)
            }
            [Object::List(_) | Object::Tuple(_), _] => {
                let [was, is] = objects.map(values_in);
                (was.iter().zip(&is).map(|(was, is)| [*was, *is]).collect(), was.len() == is.len())
            }
            _ => {
                let (was, is) =
                    (roles(self.heaps[0], one), HashMap::from_iter(roles(self.heaps[1], other)));
                let parts = was
                    .iter()
                    .map(|(role, it)| [*it, is.get(role).copied().unwrap_or(Value::UNBOUND)]);
                (
                    parts.collect(),
                    was.len() == is.len()
                        && self.digests[0].scalars(one) == self.digests[1].scalars(other),
                )
            }
        }
    }

    /// Each old key and value, with those of the equal key in the new table.
    fn entries(&mut self, was: &Dict, is: &Dict) -> Vec<Pair> {
        let now = HashMap::from_iter(is.iter().map(|it| (self.digests[1].of(it.0), it)));
        let each = was.iter().flat_map(|(key, value)| {
            let found = now
                .get(&self.digests[0].of(key))
                .copied()
                .unwrap_or((Value::UNBOUND, Value::UNBOUND));
            [[key, found.0], [value, found.1]]
        });
        each.collect()
    }

    /// Those that either of two classes or dicts has.
    pub fn attributes(&self, holders: Pair) -> Vec<(String, Pair)> {
        let mut all = std::collections::BTreeMap::<String, Pair>::new();
        for (side, object) in self.objects(holders).into_iter().enumerate() {
            let table = match object {
                Some(Object::Class(it)) => &it.attributes,
                Some(Object::Dict(it)) => it,
                _ => continue,
            };
            for (name, value) in table.iter() {
                let name = self.heaps[side].str(&name).unwrap_or_default();
                all.entry(name.to_owned()).or_insert([Value::UNBOUND; 2])[side] = value;
            }
        }
        all.into_iter().filter(|it| !DESCRIPTIONS.contains(&&*it.0)).collect()
    }

    fn modules(&mut self, [was, is]: [ModuleId; 2], node: NodeId) -> bool {
        let programs @ Programs { old, new } = &self.migration.programs;
        let names =
            HashSet::from_iter(old.module(was).globals.keys().chain(new.module(is).globals.keys()));
        let value = |program: &Program, module, name| {
            program.global(module, name).unwrap_or(Value::UNBOUND)
        };
        let names = names
            .into_iter()
            .filter(|it| *it != "__name__" && !DESCRIPTIONS.contains(&it.as_str()));
        self.graph.0[node].kind = Kind::Holder(BOTTOMLESS);
        self.link_parts(node, names.map(|it| [value(old, was, it), value(new, is, it)]));
        // The agent itself runs the top level of a late module.
        if value(old, was, "__name__").is_unbound() {
            self.graph.link(node, Edge::Part, Some(old.module(was).top_level.0 as NodeId));
        }
        programs.module(was) == Some(is)
    }

    fn classes(&mut self, pair: Pair) -> bool {
        let ([old, new], program) = (self.heaps, self.heaps[0].program());
        let (Some(id), [Some(Object::Class(was)), Some(Object::Class(is))]) =
            (pair[0].as_object(), self.objects(pair))
        else {
            return false;
        };
        if class_name(old, was) != class_name(new, is)
            || old.str(&was.name).ok() != new.str(&is.name).ok()
        {
            return false;
        }
        if !is_programs(program, owner(program, id)) {
            return true;
        }
        let [lineage, new_lineage] =
            [(old, was, pair[0]), (new, is, pair[1])].map(|(heap, class, value)| {
                Vec::from_iter(ancestors(heap, value).skip(1).chain(class.metaclass()))
            });
        let bases = self.graph.add(Kind::Holder(0));
        self.link_parts(bases, lineage.iter().zip(&new_lineage).map(|(was, is)| [*was, *is]));
        self.graph.link(
            bases,
            Edge::Part,
            (lineage.len() != new_lineage.len()).then_some(self.scalar),
        );
        self.members.push(Member {
            holder: id,
            name: "__bases__".to_owned(),
            node: bases,
            is_implicit: true,
            nature: Nature::Data,
        });
        let has_active_base =
            lineage.iter().filter_map(|it| it.as_object()).map(|it| owner(program, it)).any(|it| {
                !is_programs(program, it) && !PASSIVE_BASES.contains(&&*program.module(it).name)
            });
        let docs = [0, 1]
            .map(|side| self.heaps[side].class_attribute(pair[side], "__doc__").ok().flatten());
        self.add_member(id, "__doc__".to_owned(), docs.map(|it| it.unwrap_or(Value::NONE)), false);
        self.add_description(id, "__dict__", self.are_reordered(pair).then_some(self.scalar));
        let is_record = matches!(old.class_attribute(pair[0], "__dataclass_fields__"), Ok(Some(_)));
        for (name, values) in self.attributes(pair) {
            let is_special = name.ends_with('_') && name.starts_with('_') || name.starts_with('<');
            let [was, is] = self.objects(values).map(|it| match it {
                Some(Object::Function(it)) => Some(it.routine),
                _ => None,
            });
            let is_new_method = values[0].is_unbound()
                && is.is_some()
                && matches!(old.class_attribute(pair[0], &name), Ok(None));
            let is_implicit =
                is_special || has_active_base || is_record && was.is_none() && !is_new_method;
            let is_librarys = is_special
                && !DECLARED.contains(&&*name)
                && !was.is_some_and(|it| self.is_programs_routine(it));
            if self.is_one_release || !is_librarys {
                self.add_member(id, name, values, is_implicit);
            }
        }
        true
    }

    fn add_member(&mut self, holder: Id, name: String, values: Pair, is_implicit: bool) {
        // To read a property is to call it.
        let node = match self.objects(values) {
            [Some(Object::Property { .. }), _] => {
                let (reading, property) = (self.graph.add(Kind::Property), self.node(values));
                self.graph.link(reading, Edge::Part, property);
                Some(reading)
            }
            _ => self.node(values),
        };
        let nature = match self.objects(values) {
            [Some(Object::Function(_)), Some(Object::Function(_))]
            | [Some(Object::StaticMethod(_)), Some(Object::StaticMethod(_))]
            | [Some(Object::ClassMethod(_)), Some(Object::ClassMethod(_))] => Nature::Method,
            _ if values.iter().any(|it| it.is_unbound() || *it == Value::NONE) => Nature::OneSided,
            _ => Nature::Data,
        };
        self.members.extend(node.map(|node| Member { holder, name, node, is_implicit, nature }));
    }

    /// For what other code can read through an attribute of a function or a class, however deeply.
    fn add_description(&mut self, holder: Id, name: &str, part: Option<NodeId>) {
        if part.is_some() {
            let (name, node) = (name.to_owned(), self.graph.add(Kind::Holder(BOTTOMLESS)));
            self.graph.link(node, Edge::Part, part);
            let nature = Nature::Description;
            self.members.push(Member { holder, name, node, is_implicit: false, nature });
        }
    }

    /// Whether the names that both classes or dicts have are in another order.
    fn are_reordered(&self, holders: Pair) -> bool {
        let [was, is] = [0, 1].map(|side| {
            let (heap, table) = (self.heaps[side], self.heaps[side].dict(holders[side]));
            let names = table.into_iter().flat_map(Dict::keys);
            Vec::from_iter(names.filter_map(|it| Some(heap.str(&it).ok()?.to_owned())))
        });
        let [old, new] = [&was, &is].map(HashSet::<&String>::from_iter);
        was.iter().filter(|it| new.contains(it)).ne(is.iter().filter(|it| old.contains(it)))
    }

    /// A default or a cell counts wherever the function reads it.
    fn functions(&mut self, id: Id, [was, is]: [&Function; 2], node: NodeId) -> bool {
        let (programs, routine) = (&self.migration.programs, was.routine);
        let (code, new_code) =
            (&programs.old.routine(routine).code, &programs.new.routine(is.routine).code);
        if programs.module(programs.old.routine(routine).module)
            != Some(programs.new.routine(is.routine).module)
            || self.migration.routines.get(routine) != Some(is.routine)
        {
            return false;
        }
        self.graph.0[node].kind = Kind::Code;
        self.graph.link(node, Edge::Part, Some(routine.0 as NodeId));
        let now = HashMap::from_iter(
            held_by(self.heaps[1], is).map(|(slot, it)| (&new_code.locals[slot], it)),
        );
        for (slot, value) in held_by(self.heaps[0], was) {
            let name = &code.locals[slot];
            // A new cell belongs to an edit, and so does one that is gone.
            let Some(&now) =
                now.get(name).or((slot < first_captured(code)).then_some(&Value::UNBOUND))
            else {
                continue;
            };
            let (pair, slot) = ([value, now], slot as u32);
            if slot as usize >= first_captured(code) {
                let part = self.node(pair);
                self.add_description(id, "__closure__", part);
            }
            for (pc, op) in (0..).zip(&code.ops) {
                let (edge, part) = match *op {
                    Op::LoadLocal(it) | Op::LoadCell(it) if it == slot => {
                        load_of(self, Position { routine, pc }, pair)
                    }
                    Op::MakeFunction(it)
                        if programs.old.routine(RoutineId(it)).code.captures.contains(&slot) =>
                    {
                        (Edge::Escape, self.node(pair))
                    }
                    _ => continue,
                };
                self.graph.link(node, edge, part);
                // A call binds its defaults when it begins.
                self.readers.extend(part.map(|it| (Position { routine, pc: 0 }, it)));
            }
        }
        let by_keyword = [was.keyword_defaults, is.keyword_defaults];
        for (name, pair) in
            [("__defaults__", [was.defaults, is.defaults]), ("__kwdefaults__", by_keyword)]
        {
            let part = self.node(pair);
            self.add_description(id, name, part);
        }
        if code.doc != new_code.doc {
            self.members.push(Member {
                holder: id,
                name: "__doc__".to_owned(),
                node: self.scalar,
                is_implicit: false,
                nature: Nature::Data,
            });
        }
        for (name, values) in self.attributes([was.attributes, is.attributes]) {
            self.add_member(id, name, values, false);
        }
        true
    }
}

/// A function's defaults and the values in its cells, by their slots.
fn held_by(heap: &Heap, function: &Function) -> impl Iterator<Item = (usize, Value)> {
    let code = &heap.program().routine(function.routine).code;
    let defaults = heap.items(function.defaults).unwrap_or_default().iter().rev().copied();
    let by_keyword = heap.dict(function.keyword_defaults).into_iter().flat_map(Dict::iter);
    let by_keyword = by_keyword.filter_map(|(name, it)| {
        Some((code.locals.iter().position(|it| heap.str(&name).is_ok_and(|name| name == it))?, it))
    });
    let cells = function.cells.iter().map(|cell| match heap.peek(*cell) {
        Some(Object::Cell(it)) => *it,
        _ => *cell,
    });
    (0..code.parameters.positional as usize)
        .rev()
        .zip(defaults)
        .chain(by_keyword)
        .chain((first_captured(code)..).zip(cells))
}

impl Programs {
    /// Whether both have this module, with the same code and constants.
    pub(super) fn have_same_code(&self, module: ModuleId) -> bool {
        let code = |program: &Program, module: ModuleId| {
            let routines =
                (program.module(module).top_level.0..program.routines.len() as u32).map(RoutineId);
            let routines = routines.take_while(|it| program.routine(*it).module == module);
            Vec::from_iter(routines.map(|it| meanings(program, it)))
        };
        self.module(module).is_some_and(|it| code(&self.old, module) == code(&self.new, it))
    }
}
