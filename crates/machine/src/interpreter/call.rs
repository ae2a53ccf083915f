//! Calling anything that can be called.

use smallvec::SmallVec;

use super::Flow;
use super::price::{NATIVE_CALL_FUEL, SPREAD_ARGUMENTS_PER_FUEL};
use crate::bytecode::Op;
use crate::error::{Result, fault, raise, type_error, unsupported};
use crate::heap::{Demand, Heap, Object, View};
use crate::library::{self, Args, NativeId, NativeKind};
use crate::machine::Machine;
use crate::stack::Role;
use crate::types::Type;
use crate::value::Value;

/// How many methods and callable instances may wrap one another.
const WRAPPERS_MAX: usize = 1000;

pub(super) struct Call {
    pub callee: Value,
    pub positional: SmallVec<[Value; 8]>,
    pub keywords: Vec<(Value, Value)>,
}

impl Machine {
    /// Runs one of the four instructions that call.
    pub(super) fn call_operands(&mut self, op: Op) -> Result<Flow> {
        let mut call = self.gather(op)?;
        for _ in 0..WRAPPERS_MAX {
            let callee = call.callee;
            match self.heap.view(&callee)? {
                View::Other(Object::Function(_)) => {
                    self.pop_operands();
                    let role = Role::Call;
                    return self.enter(callee, &call.positional, &call.keywords, role, Value::NONE);
                }
                View::Native(native) => {
                    if !call.keywords.is_empty() && !keeps_keywords(native.get().name) {
                        for (name, _) in &mut call.keywords {
                            *name = self.heap.plain(*name)?;
                        }
                    }
                    let value = self.call_native(native, &mut call.positional, &call.keywords)?;
                    return self.finish(op.effect().pops as usize, [value]);
                }
                View::Type(builtin) => match library::constructor(builtin) {
                    Some(native) => call.callee = Value::native(native),
                    None => return self.instantiate(call),
                },
                View::Other(Object::Class(_)) => match self.heap.special(callee, "__call__")? {
                    Some(method) if binds_as_method(&self.heap, method) => {
                        call.callee = method;
                        call.positional.insert(0, callee);
                    }
                    Some(method) => call.callee = self.bound(method, callee)?,
                    None => return self.instantiate(call),
                },
                View::Other(&Object::Method { function, receiver }) => {
                    call.callee = function;
                    call.positional.insert(0, receiver);
                }
                View::Other(&Object::StaticMethod(function)) => call.callee = function,
                _ => {
                    call.callee = match self.heap.special(callee, "__call__")? {
                        Some(method) if binds_as_method(&self.heap, method) => {
                            call.positional.insert(0, callee);
                            method
                        }
                        _ => self.call_method_of(callee)?,
                    };
                }
            }
        }
        Err(raise(Type::RecursionError, "maximum recursion depth exceeded while calling an object"))
    }

    fn call_method_of(&mut self, callee: Value) -> Result<Value> {
        match self.heap.special(callee, "__call__")? {
            Some(method) => self.bound(method, callee),
            None if self.heap.builtin_type_of(callee)? == Type::StaticMethod => {
                self.heap.plain(callee)
            }
            None => {
                Err(type_error(format!("'{}' object is not callable", self.heap.type_name(callee))))
            }
        }
    }

    fn gather(&mut self, op: Op) -> Result<Call> {
        let operands = self.top(op.effect().pops as usize);
        let (callee, mut arguments) = (operands[0], &operands[1..]);
        let (mut keywords, mut hashes) = (Vec::new(), Vec::new());
        match op {
            Op::CallMethod(_) if arguments[0].is_unbound() => arguments = &arguments[1..],
            Op::CallKeywords(count) => {
                let names = self.heap.items(arguments[count as usize])?;
                let first = (count as usize).checked_sub(names.len());
                let first = first.ok_or_else(|| fault("a call has more names than arguments"))?;
                keywords.extend(names.iter().copied().zip(arguments[first..].iter().copied()));
                arguments = &arguments[..first];
            }
            Op::CallSpread => {
                if !arguments[1].is_none() {
                    let dict = self.heap.dict(arguments[1])?;
                    keywords.extend(dict.iter());
                    if dict.has_custom_keys() {
                        let hashed =
                            |at: usize| Some((dict.entries()[at].0, dict.custom_hash_at(at)?));
                        hashes.extend(dict.positions().filter_map(hashed));
                    }
                }
                arguments = self.heap.items(arguments[0])?;
                self.heap.charge(arguments.len() / SPREAD_ARGUMENTS_PER_FUEL + keywords.len())?;
            }
            _ => {}
        }
        for (name, _) in &mut keywords {
            self.heap.str(name).map_err(|_| type_error("keywords must be strings"))?;
            *name = self.as_key(*name)?;
        }
        let positional = SmallVec::from_slice(arguments);
        self.keyword_hashes = hashes;
        Ok(Call { callee, positional, keywords })
    }

    pub(super) fn call_native(
        &mut self,
        id: NativeId,
        positional: &mut [Value],
        keywords: &[(Value, Value)],
    ) -> Result<Value> {
        self.heap.charge(NATIVE_CALL_FUEL)?;
        let native = id.get();
        if let (NativeKind::Method | NativeKind::Slot | NativeKind::Getter, Some(owner)) =
            (native.kind, id.owner())
        {
            let needs =
                || type_error(format!("{}() needs a '{}' object", native.name, owner.name()));
            let receiver = positional.first_mut().ok_or_else(needs)?;
            if !self.heap.builtin_type_of(*receiver)?.is_subtype_of(owner) {
                return Err(needs());
            }
            if owner == Type::Dict
                && native.name == "dict.copy"
                && self.heap.special(*receiver, "__iter__")?.is_some()
            {
                let nothing = self.heap.new_dict()?;
                return self.delegate("_dict_union_in_own_order", &[*receiver, nothing]);
            }
            // These three need the class of a subclass's instance.
            let copies = || {
                matches!(native.name, "property.getter" | "property.setter" | "property.deleter")
            };
            if owner != Type::Object
                && native.kind != NativeKind::Slot
                && !(owner == Type::Property && copies())
            {
                let instance = std::mem::replace(receiver, self.heap.plain(*receiver)?);
                let is_of_subclass = instance != *receiver;
                if let (true, "dict.keys", &[dict], []) =
                    (is_of_subclass, native.name, &*positional, keywords)
                {
                    return crate::library::container::keys_of_subclass(&mut self.heap, dict);
                }
                if is_of_subclass && matches!(owner, Type::Str | Type::Bytes) {
                    let args = Args { name: native.name, positional, keywords };
                    let result = (native.body)(self, args)?;
                    return crate::library::text::with_instance(
                        &mut self.heap,
                        args,
                        instance,
                        result,
                    );
                }
            }
        }
        (native.body)(self, Args { name: native.name, positional, keywords })
    }

    /// Calls a class that has no native constructor.
    fn instantiate(&mut self, mut call: Call) -> Result<Flow> {
        let class = call.callee;
        let builtin = self.heap.builtin_ancestor(class)?;
        let is_simple = builtin == Type::Object || builtin.is_exception();
        if !is_simple && class.as_type().is_some() && builtin != Type::Module {
            return self.instantiate_unusual(builtin, &call);
        }
        if let Some(constructor) = sole_constructor(&self.heap, class) {
            self.pop_operands();
            call.positional.insert(0, class);
            return self.enter(
                constructor,
                &call.positional,
                &call.keywords,
                Role::Call,
                Value::NONE,
            );
        }
        let initializer = self.heap.class_attribute(class, "__init__")?;
        let has_plain_initializer = match initializer {
            Some(initializer) => binds_as_method(&self.heap, initializer),
            None => {
                call.keywords.is_empty() && (builtin != Type::Object || call.positional.is_empty())
            }
        };
        if !(is_simple || builtin == Type::Dict && initializer.is_some())
            || !has_plain_initializer
            || self.heap.class_attribute(class, "__new__")?.is_some()
                && !is_new_only_for_subclasses(&self.heap, class)
            || self.is_abstract(class)?
            || self.heap.has_finalizer(class)
        {
            let positional = self.heap.new_tuple(call.positional.as_slice())?;
            let keywords = self.dict_of(&call.keywords)?;
            return self.delegate("_instantiate", &[class, positional, keywords]);
        }
        let instance = match builtin {
            Type::Object => self.heap.new_instance(class, Value::UNBOUND)?,
            Type::Dict => self.heap.new_dict().and_then(|it| self.heap.new_instance(class, it))?,
            _ => self.new_exception(class, &call.positional)?,
        };
        self.pop_operands();
        let Some(initializer) = initializer else { return self.finish(0, [instance]) };
        call.positional.insert(0, instance);
        self.enter(initializer, &call.positional, &call.keywords, Role::Initializer, instance)
    }

    fn instantiate_unusual(&mut self, builtin: Type, call: &Call) -> Result<Flow> {
        if !call.keywords.is_empty()
            && matches!(builtin, Type::None | Type::Ellipsis | Type::NotImplemented)
        {
            return Err(type_error(format!("{} takes no arguments", builtin.name())));
        }
        let value = match (builtin, call.positional.as_slice()) {
            (Type::None, []) => Value::NONE,
            (Type::Ellipsis, []) => Value::ELLIPSIS,
            (Type::NotImplemented, []) => Value::NOT_IMPLEMENTED,
            (
                Type::DequeIterator
                | Type::DequeReverseIterator
                | Type::Function
                | Type::Cell
                | Type::Traceback,
                _,
            ) => {
                return Err(unsupported(format!("calling the class `{}`", builtin.name())));
            }
            _ => return Err(type_error(format!("cannot create '{}' instances", builtin.name()))),
        };
        self.pop_operands();
        self.finish(0, [value])
    }

    /// The keywords of the call that is being made, or some of them, in their order. They come from one dict, so no two
    /// are equal, and none needs to be hashed again.
    pub(crate) fn dict_of(&mut self, entries: &[(Value, Value)]) -> Result<Value> {
        let (dict, mut hashed) = (self.heap.new_dict()?, self.keyword_hashes.iter());
        for &(key, value) in entries {
            match self.heap.insert(dict, key, value) {
                Err(error) if error.is_custom_key() => {
                    let hash = match self.heap.python_hash(key, Demand::Any) {
                        Ok(Some(hash)) => hash,
                        _ => hashed.find(|it| it.0 == key).ok_or(error)?.1,
                    };
                    self.heap.add_located(dict, key, value, hash)?;
                }
                inserted => _ = inserted?,
            }
        }
        Ok(dict)
    }
}

/// Whether the native puts its keywords into a dict, where one of a subclass of `str` keeps its class. The others only read them.
fn keeps_keywords(native: &str) -> bool {
    matches!(native, "dict()" | "dict.__init__" | "dict.update" | "type()" | "type.__new__")
        || native.ends_with(".__call__")
}

/// A class of the library can say that its `__new__` does nothing for its own instances. No frame but that of its `__init__` then holds the arguments.
fn is_new_only_for_subclasses(heap: &Heap, class: Value) -> bool {
    heap.dict(class)
        .is_ok_and(|own| heap.lookup_bits(own, const { Value::name("__plain_new__") }).is_some())
}

/// The `__new__` of a class, if calling the class does nothing else. One that has a shortcut always gives an
/// instance of the class itself, so no subclass's `__init__` can be due.
#[inline]
pub(super) fn sole_constructor(heap: &Heap, class: Value) -> Option<Value> {
    let new = heap.inherited(class, const { Value::name("__new__") }).ok()??;
    let &Object::StaticMethod(new) = heap.peek(new)? else { return None };
    let Object::Function(function) = heap.peek(new)? else { return None };
    heap.program().routine(function.routine).shortcut?;
    let is_plain = matches!(heap.peek(class)?, Object::Class(it) if it.metaclass().is_none());
    (is_plain && heap.lacks(class, const { Value::name("__init__") })).then_some(new)
}

/// Whether it is a plain function, which takes the instance on which it is found as its first argument.
#[inline]
pub fn binds_as_method(heap: &Heap, value: Value) -> bool {
    matches!(heap.peek(value), Some(Object::Function(it)) if heap.program().binds_as_method(it.routine))
}
