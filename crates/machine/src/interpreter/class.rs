//! Making classes and instances, and the builtins that are about them.

use super::assign::UNSUPPORTED_METHODS;
use super::dispatch::name_error;
use super::price::FRAMES_PER_FUEL;
use crate::error::{Result, fault, raise, type_error, unsupported};
use crate::heap::{Class, INHERITANCE_DEPTH_MAX, Object, View, is_frozen};
use crate::library::{self, Args, Native, NativeId};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::constructor("type()", type_of),
    Native::constructor("super()", new_super),
    Native::method("type.mro", mro),
    Native::static_method("object.__new__", object_new),
    Native::static_method("BaseException.__new__", object_new),
    Native::static_method("int.__new__", object_new),
    Native::static_method("bool.__new__", object_new),
    Native::static_method("float.__new__", object_new),
    Native::static_method("str.__new__", object_new),
    Native::static_method("bytes.__new__", object_new),
    Native::static_method("list.__new__", object_new),
    Native::static_method("tuple.__new__", object_new),
    Native::static_method("dict.__new__", object_new),
    Native::static_method("set.__new__", object_new),
    Native::static_method("frozenset.__new__", object_new),
    Native::static_method("object.__init_subclass__", |_, args| {
        args.exactly().map(|[]| Value::NONE)
    }),
    Native::method("object.__init__", object_init),
    Native::function("isinstance", isinstance),
    Native::function("issubclass", issubclass),
    Native::function("callable", callable),
    Native::function("_cpython_members", super::members::cpython_members),
    Native::function("_new_class", new_class),
    Native::function("_class_table", |machine, args| {
        let table = machine.heap.dict(args.exactly::<1>()?[0])?.clone();
        machine.heap.allocate(Object::Dict(table))
    }),
    Native::function("_plain", |machine, args| machine.heap.plain(args.exactly::<1>()?[0])),
    Native::function("_is_frozen", |_, args| Ok(Value::bool(is_frozen(args.exactly::<1>()?[0])))),
    Native::function("_is_active", is_active),
    Native::function("_unsupported", |machine, args| {
        Err(unsupported(machine.heap.str(&args.exactly::<1>()?[0])?))
    }),
    Native::function("_name_error", |machine, args| {
        Err(name_error(machine.heap.str(&args.exactly::<1>()?[0])?))
    }),
];

impl Machine {
    pub(super) fn is_class(&self, value: Value) -> Result<bool> {
        Ok(value.as_type().is_some() || self.heap.class(value)?.is_some())
    }

    pub(super) fn base_of(&self, class: Value) -> Result<Option<Value>> {
        Ok(match self.heap.class(class)? {
            Some(defined) => Some(defined.base),
            None => self.heap.builtin_ancestor(class)?.base().map(Value::builtin_type),
        })
    }

    /// The class and all its bases, nearest first.
    pub(super) fn ancestors(&self, class: Value) -> Result<Vec<Value>> {
        let mut ancestors = vec![class];
        while let Some(base) = self.base_of(ancestors[ancestors.len() - 1])? {
            if ancestors.len() > 2 * INHERITANCE_DEPTH_MAX {
                return Err(fault("a class inherits from itself"));
            }
            ancestors.push(base);
        }
        self.heap.charge(ancestors.len())?;
        Ok(ancestors)
    }

    /// The `__slots__` of a class and its bases, or `None` if its instances take any attribute.
    fn declared_slots(&self, mut class: Value) -> Result<Option<Vec<Value>>> {
        let mut names = Vec::new();
        for _ in 0..=INHERITANCE_DEPTH_MAX {
            let Some(defined) = self.heap.class(class)? else { break };
            let Some(slots) = self.heap.lookup_str(&defined.attributes, "__slots__")? else {
                return Ok(None);
            };
            match self.heap.view(&slots)? {
                View::Str(_) => names.push(slots),
                View::List(items) | View::Tuple(items) => names.extend(items),
                View::Dict(keys) | View::Set(keys) | View::FrozenSet(keys) => {
                    names.extend(keys.keys())
                }
                _ => return Err(unsupported("`__slots__` that is not a collection of names")),
            }
            self.heap.charge(names.len())?;
            class = defined.base;
        }
        let has_dict = names.iter().any(|name| name.as_short_str() == Some("__dict__"));
        Ok((!has_dict && !self.heap.builtin_ancestor(class)?.is_exception()).then_some(names))
    }

    pub(super) fn has_open_attributes(&self, class: Value) -> Result<bool> {
        Ok(self.declared_slots(class)?.is_none())
    }

    pub(super) fn permits_attribute(&self, class: Value, name: Value) -> Result<bool> {
        let Some(slots) = self.declared_slots(class)? else { return Ok(true) };
        let name = self.heap.str(&name)?;
        // The compiler has mangled a private name where it is used, but not in `__slots__`.
        let matches = |slot: &str| slot == name || (slot.starts_with("__") && name.ends_with(slot));
        Ok(slots.iter().any(|slot| self.heap.str(slot).is_ok_and(matches)))
    }

    pub(super) fn rename_class(
        &mut self,
        class: Value,
        is_short: bool,
        name: Option<Value>,
    ) -> Result<()> {
        let name = self.heap.plain(name.unwrap_or(Value::NONE))?;
        self.heap.str(&name)?;
        if let Some(Object::Class(class)) = self.heap.object_mut(class)? {
            *(if is_short { &mut class.name } else { &mut class.qualified_name }) = name;
        }
        Ok(())
    }

    /// `issubclass`, for a class and a class or a flat tuple of them. `None` for anything else.
    pub(super) fn descends_from(&self, class: Value, classes: Value) -> Result<Option<bool>> {
        let candidates = match self.heap.object(classes)? {
            Some(Object::Tuple(items)) => items,
            _ => &[classes][..],
        };
        self.heap.charge(candidates.len())?;
        for candidate in candidates {
            if !self.is_class(*candidate)? || self.has_membership_test(*candidate)? {
                return Ok(None);
            }
            if self.heap.is_subclass(class, *candidate)? {
                return Ok(Some(true));
            }
        }
        Ok(Some(false))
    }

    /// Whether a class decides for itself what its instances are, as a protocol does. In CPython
    /// its metaclass would.
    fn has_membership_test(&self, class: Value) -> Result<bool> {
        let Some(class) = self.heap.class(class)? else { return Ok(false) };
        Ok(self.heap.lookup_str(&class.attributes, "__membership__")?.is_some())
    }
}

/// The built-in classes whose instances can be the payload of a subclass's.
fn is_data(class: Type) -> bool {
    use crate::types::Type::*;
    matches!(class, Int | Float | Str | Bytes | List | Tuple | Dict | Set | FrozenSet)
}

fn check_base(machine: &Machine, base: Value) -> Result<Type> {
    use crate::types::Type::*;
    if machine.ancestors(base)?.len() >= INHERITANCE_DEPTH_MAX {
        return Err(unsupported(format!("inheritance {INHERITANCE_DEPTH_MAX} classes deep")));
    }
    match machine.heap.builtin_ancestor(base)? {
        builtin if builtin == Object || builtin.is_exception() || is_data(builtin) => Ok(builtin),
        Type => Err(unsupported("a metaclass")),
        builtin @ (Property | StaticMethod | ClassMethod | Super | Module | Enumerate | Zip
        | Map | Filter | Reversed) => {
            Err(unsupported(format!("a subclass of `{}`", builtin.name())))
        }
        builtin => {
            Err(type_error(format!("type '{}' is not an acceptable base type", builtin.name())))
        }
    }
}

/// `_new_class(name, qualified_name, base, namespace, cell)`
fn new_class(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [name, qualified_name, base, namespace, cell] = args.exactly()?;
    let (name, qualified_name) = (machine.heap.plain(name)?, machine.heap.plain(qualified_name)?);
    machine.heap.str(&name).and(machine.heap.str(&qualified_name))?;
    let builtin = check_base(machine, base)?;
    let attributes = machine.heap.dict(namespace)?.clone();
    for method in UNSUPPORTED_METHODS {
        if machine.heap.lookup_str(&attributes, method)?.is_some() {
            return Err(unsupported(format!("defining `{method}`")));
        }
    }
    let class = Class { name, qualified_name, base, builtin, attributes };
    let class = machine.heap.allocate(Object::Class(Box::new(class)))?;
    if !cell.is_none() {
        machine.set_cell(cell, class)?;
    }
    Ok(class)
}

/// `__new__` of every built-in class that has subclasses.
fn object_new(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let (&class, positional) =
        args.positional.split_first().ok_or_else(|| args.error("needs a class"))?;
    let builtin = machine.heap.builtin_ancestor(class)?;
    let owner = if builtin.is_exception() { Type::BaseException } else { builtin };
    let is_own = args.name.strip_suffix(".__new__") == Some(owner.name());
    // The other built-in classes have no `__new__` of their own here, so they all find `object`'s.
    let has_own = is_data(builtin) || builtin.is_exception() || builtin == Type::Bool;
    if !is_own && (has_own || args.name != "object.__new__") {
        return Err(args.error(&format!("cannot make a '{}'", machine.heap.class_name(class)?)));
    }
    if builtin.is_exception() {
        return machine.new_exception(class, positional);
    }
    if builtin == Type::Object {
        let overrides =
            |name| machine.heap.class_attribute(class, name).map(|found| found.is_some());
        let has_arguments = !positional.is_empty() || !args.keywords.is_empty();
        if has_arguments && (overrides("__new__")? || !overrides("__init__")?) {
            return Err(type_error(format!(
                "{}() takes no arguments",
                machine.heap.class_name(class)?
            )));
        }
        return machine.heap.new_instance(class, Value::UNBOUND);
    }
    let Some(constructor) = library::constructor(builtin).filter(|_| has_own) else {
        return Err(unsupported(format!("`{}.__new__`", builtin.name())));
    };
    let plain = new_payload(machine, constructor, class, Args { positional, ..args })?;
    if class.as_type().is_some() { Ok(plain) } else { machine.heap.new_instance(class, plain) }
}

/// The plain value for an instance of `class`, made from the arguments that follow the class. May ask.
fn new_payload(
    machine: &mut Machine,
    constructor: NativeId,
    class: Value,
    args: Args<'_>,
) -> Result<Value> {
    let builtin = machine.heap.builtin_ancestor(class)?;
    let mut arguments = vec![Value::builtin_type(builtin)];
    let mut keywords = &[][..];
    if !matches!(builtin, Type::List | Type::Dict | Type::Set) {
        arguments.extend(args.positional);
        // These three take no keywords, and leave them to a subclass's own `__init__`.
        let leaves_keywords = matches!(builtin, Type::Float | Type::Tuple | Type::FrozenSet)
            && machine.heap.class_attribute(class, "__init__")?.is_some();
        keywords = if leaves_keywords { &[] } else { args.keywords };
    }
    // A constructor may delegate, and its value is not yet ours, so it is asked for.
    if arguments.len() == 1 && keywords.is_empty() {
        return machine.call_native(constructor, &mut [], &[]);
    }
    let positional = machine.heap.new_tuple(&arguments[1..])?;
    let keywords = machine.dict_of(keywords)?;
    let made = machine.ask("_apply", &[arguments[0], positional, keywords])?;
    machine.heap.plain(made)
}

fn object_init(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let instance = args.positional[0];
    let overrides = |name| machine.heap.special(instance, name).map(|found| found.is_some());
    let has_own_new =
        overrides("__new__")? || machine.heap.builtin_type_of(instance)? != Type::Object;
    let has_arguments = args.positional.len() > 1 || !args.keywords.is_empty();
    if has_arguments && (overrides("__init__")? || !has_own_new) {
        return Err(args.error("takes exactly one argument (the instance to initialize)"));
    }
    Ok(Value::NONE)
}

fn type_of(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    match *args.any_number()? {
        [value] => machine.visible_class(value),
        [name, bases, namespace] => {
            let module = machine.heap.program().module_of(machine.frame().routine).name.clone();
            let module = machine.heap.new_str(module)?;
            machine.delegate("_type", &[name, bases, namespace, module])
        }
        _ => Err(args.error("takes 1 or 3 arguments")),
    }
}

fn mro(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [class] = args.exactly()?;
    machine.check_bases_are_faithful(class)?;
    machine.heap.new_list(machine.ancestors(class)?)
}

fn new_super(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [class, receiver] = match *args.any_number()? {
        [] => return Err(raise(Type::RuntimeError, "super(): no arguments")),
        [_] => return Err(unsupported("`super` with one argument")),
        _ => args.exactly()?,
    };
    let receiver_class =
        if machine.is_class(receiver)? { receiver } else { machine.heap.class_of(receiver)? };
    if !machine.is_class(class)? || !machine.heap.is_subclass(receiver_class, class)? {
        return Err(type_error("super(type, obj): obj must be an instance or subtype of type"));
    }
    machine.heap.allocate(Object::Super { class, receiver })
}

fn isinstance(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [value, classes] = args.exactly()?;
    match machine.descends_from(machine.heap.class_of(value)?, classes)? {
        Some(answer) => Ok(Value::bool(answer)),
        None => machine.delegate("_isinstance", &[value, classes]),
    }
}

fn issubclass(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [class, classes] = args.exactly()?;
    if !machine.is_class(class)? {
        if machine.heap.instance(class)?.is_some() {
            machine.ask("_refuse_posing_class", &[class])?;
        }
        return Err(args.error("arg 1 must be a class"));
    }
    match machine.descends_from(class, classes)? {
        Some(answer) => Ok(Value::bool(answer)),
        None => machine.delegate("_issubclass", &[class, classes]),
    }
}

fn callable(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    use crate::types::Type::*;
    let [value] = args.exactly()?;
    let is_callable = matches!(
        machine.heap.builtin_type_of(value)?,
        Function | Native | Method | Type | StaticMethod
    );
    Ok(Value::bool(is_callable || machine.heap.special(value, "__call__")?.is_some()))
}

/// `_is_active(function, subject)`: whether a frame of the function below the caller's has the
/// subject as its first argument. It finds cycles without any state that would have to be saved.
fn is_active(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [function, subject] = args.exactly()?;
    let Some(Object::Function(function)) = machine.heap.object(function)? else {
        return Err(args.error("needs a function"));
    };
    let frames = &machine.frames[machine.innermost_boundary()..machine.frames.len() - 1];
    machine.heap.charge(frames.len() / FRAMES_PER_FUEL)?;
    Ok(Value::bool(frames.iter().any(|frame| {
        frame.routine == function.routine
            && machine.stack.get(frame.base as usize) == Some(&subject)
    })))
}
