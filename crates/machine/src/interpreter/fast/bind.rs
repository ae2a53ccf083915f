//! Calls that take more than putting arguments in a row: those with keywords, `*args` or `**kwargs`.

use super::call::{Entry, fill_locals};
use super::{Sprint, require};
use crate::heap::Object;
use crate::interpreter::price::{NAME_COMPARISONS_PER_FUEL, SPREAD_ARGUMENTS_PER_FUEL};
use crate::stack::Role;
use crate::value::Value;

/// A call with more arguments or parameters goes by the general path.
const VALUES_MAX: usize = 16;
/// With this much to spare, binding them cannot fail.
const BINDING_FUEL_MAX: u64 = 256;
const BINDING_BYTES_MAX: usize = 2048;

impl Sprint<'_> {
    #[inline(never)]
    pub(super) fn call_keywords(&mut self, count: usize) -> Option<()> {
        let (top, tuple) = (self.top, self.peek(0)?);
        let Object::Tuple(names) = self.heap.glance(tuple)? else { return None };
        require(names.len() <= count && names.iter().all(|name| name.is_short_str()))?;
        let room = self.stack.get_mut(top - 1..top - 1 + names.len())?;
        room.iter_mut().zip(names).for_each(|(slot, name)| *slot = name.by_words());
        let entry = Entry {
            anchor_at: top - count - 2,
            first: top - count - 1,
            receiver: None,
            keywords: names.len(),
        };
        let depth = self.frames.len();
        let outcome = self.call_rearranged(entry, top - 1, 0);
        if self.frames.len() == depth {
            self.stack[top - 1] = tuple;
        }
        outcome
    }

    /// Lays the arguments out in the room above the stack.
    #[inline(never)]
    pub(super) fn call_spread(&mut self) -> Option<()> {
        let (heap, top) = (&*self.heap, self.top);
        let positional = heap.items(self.peek(1)?).ok()?;
        let named = match heap.peek(self.peek(0)?) {
            Some(Object::Dict(named)) => named.entries(),
            _ => self.peek(0)?.is_none().then_some(&[])?,
        };
        let count = positional.len() + named.len();
        require(count <= VALUES_MAX && named.iter().all(|(name, _)| name.is_short_str()))?;
        let (values, names) = (named.iter().map(|it| &it.1), named.iter().map(|it| &it.0));
        let room = self.stack.get_mut(top..top + count + named.len())?;
        for (slot, value) in room.iter_mut().zip(positional.iter().chain(values).chain(names)) {
            *slot = value.by_words();
        }
        let entry = Entry { anchor_at: top - 3, first: top, receiver: None, keywords: named.len() };
        let cost = positional.len() / SPREAD_ARGUMENTS_PER_FUEL + named.len();
        self.call_rearranged(entry, top + count, cost as u64)
    }

    /// Calls an object, not a native, as if the stack ended at `end`.
    fn call_rearranged(&mut self, entry: Entry, end: usize, cost: u64) -> Option<()> {
        let (top, fuel, depth) = (self.top, self.fuel, self.frames.len());
        require(fuel >= 2 * BINDING_FUEL_MAX)?;
        self.heap.peek(*self.stack.get(entry.anchor_at)?)?;
        (self.top, self.fuel) = (end, fuel - cost);
        let outcome = self.call_at(entry.anchor_at, entry.first, entry.keywords);
        if self.frames.len() == depth {
            (self.top, self.fuel) = (top, fuel);
        }
        outcome
    }

    #[inline(never)]
    pub(super) fn bind_and_enter(&mut self, callee: Value, entry: Entry, role: Role) -> Option<()> {
        let heap = &*self.heap;
        let Object::Function(function) = heap.glance(callee)? else { return None };
        let (id, base) = (function.routine, entry.anchor_at + 1);
        let routine = self.program.routine(id);
        let (parameters, slots) = (routine.code.parameters, routine.code.locals.len());
        let (positional, mut count) = (parameters.positional as usize, routine.keywords.len());
        // `instantiate` puts the instance in the first slot afterwards, so it must not go into `*args`.
        require(role != Role::Initializer || positional > 0)?;
        let cost = self.cost_of_frame(entry.anchor_at, slots)?;
        require(self.fuel >= BINDING_FUEL_MAX && heap.has_room(BINDING_BYTES_MAX))?;
        require(self.top - entry.first <= VALUES_MAX && count + 2 <= VALUES_MAX)?;
        require(base + slots <= self.stack.len() && !heap.wants_collection())?;

        let mut bound = [Value::UNBOUND; VALUES_MAX];
        let (mut extra, mut extra_named) = (Vec::new(), Vec::new());
        let (given, named) = self
            .stack
            .get(entry.first..self.top + entry.keywords)?
            .split_at(self.top - entry.keywords - entry.first);
        for (at, value) in entry.receiver.iter().chain(given).enumerate() {
            if at < positional { bound[at] = value.by_words() } else { extra.push(*value) }
        }
        for (value, name) in named.iter().zip(&named[entry.keywords..]) {
            match routine.keywords.iter().position(|keyword| keyword == name) {
                Some(at) => require(std::mem::replace(&mut bound[at], *value).is_unbound())?,
                None => extra_named.extend([*name, *value]),
            }
        }
        require(parameters.has_star_args || extra.is_empty())?;
        require(parameters.has_star_keywords || extra_named.is_empty())?;
        if let Some(Object::Tuple(defaults)) = heap.glance(function.defaults) {
            let pairs = bound[..positional].iter_mut().rev().zip(defaults.iter().rev());
            pairs
                .filter(|(slot, _)| slot.is_unbound())
                .for_each(|(slot, default)| *slot = *default);
        }
        for (at, slot) in bound[..count].iter_mut().enumerate().filter(|it| it.1.is_unbound()) {
            let Object::Dict(defaults) = heap.peek(function.keyword_defaults)? else { return None };
            require(at >= positional)?;
            *slot = heap.lookup_bits(defaults, super::bound(routine.keywords[at])?)?;
        }

        self.fuel -= cost + (entry.keywords * count / NAME_COMPARISONS_PER_FUEL) as u64;
        if parameters.has_star_args {
            bound[count] = self.paying(|heap| heap.new_tuple(&extra[..]))?;
            count += 1;
        }
        if parameters.has_star_keywords {
            bound[count] = self.paying(|heap| heap.dict_of_pairs(&extra_named))?;
            count += 1;
        }
        let Object::Function(function) = self.heap.glance(callee)? else { return None };
        self.stack[entry.anchor_at] = Value::NONE;
        fill_locals(&mut self.stack[base..base + slots], &bound[..count], &function.cells);
        self.top = base + slots;
        self.push_frame(id, base, 0, role)
    }
}
