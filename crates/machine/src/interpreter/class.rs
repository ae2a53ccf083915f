//! Making classes and instances, and the builtins that are about them.

use super::dispatch::name_error;
use super::inheritance::is_data;
use super::price::FRAMES_PER_FUEL;
use crate::bytecode::Origin;
use crate::error::{Result, raise, type_error, unsupported};
use crate::heap::{Class, Heap, Object, View};
use crate::library::{self, Args, Native, NativeId};
use crate::machine::Machine;
use crate::program::ModuleId;
use crate::stack::Frame;
use crate::types::Type;
use crate::value::Value;

/// The prelude never puts more frames than this between a program and `type.__new__`.
const PRELUDE_FRAMES_MAX: usize = 16;

pub const NATIVES: &[Native] = &[
    Native::constructor("type()", type_of),
    Native::constructor("super()", new_super),
    Native::method("type.mro", mro),
    Native::static_method("type.__new__", type_new),
    Native::static_method("type.__prepare__", |machine, _| machine.heap.new_dict()),
    Native::method("type.__init__", type_init),
    Native::method("type.__call__", type_call),
    Native::method("type.__instancecheck__", |machine, args| {
        machine.delegate("_type_instancecheck", &args.exactly::<2>()?)
    }),
    Native::method("type.__subclasscheck__", |machine, args| {
        machine.delegate("_type_subclasscheck", &args.exactly::<2>()?)
    }),
    Native::static_method("object.__subclasshook__", |_, _| Ok(Value::NOT_IMPLEMENTED)),
    Native::static_method("object.__new__", object_new),
    Native::static_method("BaseException.__new__", object_new),
    Native::static_method("int.__new__", object_new),
    Native::static_method("bool.__new__", object_new),
    Native::static_method("float.__new__", object_new),
    Native::static_method("str.__new__", object_new),
    Native::static_method("bytes.__new__", object_new),
    Native::static_method("bytearray.__new__", object_new),
    Native::static_method("memoryview.__new__", object_new),
    Native::static_method("complex.__new__", object_new),
    Native::static_method("list.__new__", object_new),
    Native::static_method("tuple.__new__", object_new),
    Native::static_method("dict.__new__", object_new),
    Native::static_method("set.__new__", object_new),
    Native::static_method("frozenset.__new__", object_new),
    Native::static_method("object.__init_subclass__", |_, args| {
        args.exactly().map(|[]| Value::NONE)
    }),
    Native::method("object.__init__", object_init),
    Native::getter("NoneType.__doc__", |_, _| Ok(Value::NONE)),
    Native::method("object.__reduce__", |machine, args| {
        machine.delegate("_object_reduce", &args.exactly::<1>()?)
    }),
    Native::method("object.__reduce_ex__", |machine, args| {
        machine.delegate("_object_reduce_ex", &args.exactly::<2>()?)
    }),
    Native::method("object.__dir__", |machine, args| {
        machine.delegate("_default_dir", &args.exactly::<1>()?)
    }),
    Native::getter("type.__flags__", flags),
    Native::method("object.__getstate__", |machine, args| {
        machine.delegate("_object_getstate", &args.exactly::<1>()?)
    }),
    Native::method("BaseException.__setstate__", |machine, args| {
        machine.delegate("_set_exception_state", &args.exactly::<2>()?)
    }),
    Native::method("type.__subclasses__", |machine, args| {
        machine.delegate("_subclasses", &args.exactly::<1>()?)
    }),
    Native::method("module.__init__", |machine, args| {
        let ([module, name], [doc]) = args.bind(["", "name"], ["doc"])?;
        machine.delegate("_initialize_module", &[module, name, doc.unwrap_or(Value::NONE)])
    }),
    Native::constructor("method()", new_method),
    Native::function("_method", new_method),
    Native::function("_is_from_library", |machine, args| {
        let [value] = args.exactly()?;
        Ok(Value::bool(match value.unpack() {
            crate::value::Unpacked::Module(it) => {
                machine.program().module(it).origin == Origin::Library
            }
            _ => machine.is_from_library(value),
        }))
    }),
    Native::function("isinstance", isinstance),
    Native::function("issubclass", issubclass),
    Native::function("callable", callable),
    Native::function("_cpython_members", super::members::cpython_members),
    Native::function("_annotate", super::members::annotate),
    // These three are `type`, `issubclass` and `__mro__`, where no metaclass has a say.
    Native::function("_class_of", |machine, args| machine.heap.class_of(args.exactly::<1>()?[0])),
    Native::function("_inherits", |machine, args| {
        let [class, ancestor] = args.exactly()?;
        machine.heap.is_subclass(class, ancestor).map(Value::bool)
    }),
    Native::function("_mro", |machine, args| {
        machine.heap.new_tuple(machine.mro(args.exactly::<1>()?[0])?)
    }),
    Native::function("_class_attribute", |machine, args| {
        let [class, name] = args.exactly()?;
        let name = machine.heap.str(&name)?;
        machine.heap.charge_bytes(name.len())?;
        Ok(machine.heap.class_attribute(class, name)?.unwrap_or(Value::NONE))
    }),
    Native::function("_class_defines", |machine, args| {
        let [class, name] = args.exactly()?;
        if let Some(builtin) = class.as_type() {
            let name = machine.heap.str(&name)?;
            machine.heap.charge_bytes(name.len())?;
            return Ok(Value::bool(crate::cpython::defines(builtin, name)));
        }
        let Some(class) = machine.heap.class(class)? else { return Ok(Value::FALSE) };
        Ok(Value::bool(machine.heap.find(&class.attributes, name)?.is_some()))
    }),
    Native::getter("cell.cell_contents", |machine, args| {
        match machine.heap.object(args.exactly::<1>()?[0])? {
            Some(Object::Cell(value)) if !value.is_unbound() => Ok(*value),
            _ => Err(raise(Type::ValueError, "Cell is empty")),
        }
    }),
    Native::function("_cell_contents", |machine, args| {
        match machine.heap.object(args.exactly::<1>()?[0])? {
            Some(Object::Cell(value)) if !value.is_unbound() => Ok(*value),
            _ => Ok(Value::NONE),
        }
    }),
    Native::function("_class_table", |machine, args| {
        let table = match args.exactly()? {
            [class] if class.as_type().is_some() => Default::default(),
            [class] => machine.heap.dict(class)?.clone(),
        };
        machine.heap.allocate(Object::Dict(table))
    }),
    Native::function("_slots_of", |machine, args| {
        let instance = machine.heap.instance(args.exactly::<1>()?[0])?;
        instance.map(|it| it.attributes).ok_or_else(|| args.error("needs an instance"))
    }),
    Native::function("_plain", |machine, args| machine.heap.plain(args.exactly::<1>()?[0])),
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

    /// The class and all its ancestors, in its method resolution order.
    pub(super) fn mro(&self, class: Value) -> Result<Vec<Value>> {
        self.heap.builtin_ancestor(class)?;
        let order: Vec<_> =
            self.heap.ancestors(class).map(|it| Ok(it?.0)).collect::<Result<_>>()?;
        self.heap.charge(order.len())?;
        Ok(order)
    }

    /// Whether the instances of a class have a `__dict__`, and so take any attribute.
    pub(super) fn has_open_attributes(&self, class: Value) -> Result<bool> {
        for ancestor in self.heap.ancestors(class) {
            let (_, Some(defined)) = ancestor? else { continue };
            let is_dict = |name: &Value| name.as_short_str() == Some("__dict__");
            if own_slots(&self.heap, defined)?.is_none_or(|names| names.iter().any(is_dict)) {
                return Ok(true);
            }
        }
        let builtin = self.heap.builtin_ancestor(class)?;
        Ok(builtin.is_exception() || builtin == Type::Module)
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

    /// Whether a class's metaclass may decide what its instances are.
    fn has_membership_test(&self, class: Value) -> Result<bool> {
        let Some(metaclass) = self.heap.class(class)?.and_then(Class::metaclass) else {
            return Ok(false);
        };
        Ok(self.heap.class_attribute(metaclass, "__instancecheck__")?.is_some()
            || self.heap.class_attribute(metaclass, "__subclasscheck__")?.is_some())
    }

    /// Whether `value.__class__` may be other than `type(value)`, as it is for a proxy.
    fn may_pose(&self, value: Value) -> Result<bool> {
        let name = const { Value::name("__class__") };
        let class = self.heap.overriding_class(value)?;
        Ok(class.is_some_and(|class| self.heap.inherited_directly(class, name) != Some(None)))
    }

    /// The class whose ancestors `super(class, receiver)` searches.
    #[inline]
    pub(super) fn class_for_super(&self, class: Value, receiver: Value) -> Result<Value> {
        let is_subclass = self.is_class(receiver)? && self.heap.is_subclass(receiver, class)?;
        if is_subclass { Ok(receiver) } else { self.heap.class_of(receiver) }
    }

    /// Whether its metaclass has left abstract methods in a class, so that it can have no instances.
    #[inline(always)]
    pub(super) fn is_abstract(&mut self, class: Value) -> Result<bool> {
        let Some(defined) = self.heap.class(class)?.filter(|it| it.metaclass().is_some()) else {
            return Ok(false);
        };
        let names = self.heap.lookup_str(&defined.attributes, "__abstractmethods__")?;
        names.map_or(Ok(false), |names| self.truth(names))
    }

    /// The name of the module whose code is running, or has called the prelude.
    fn current_module_name(&mut self) -> Result<Value> {
        let program = self.heap.program();
        let is_outside =
            |frame: &&Frame| program.routine(frame.routine).module != ModuleId::PRELUDE;
        let frame = self.frames.iter().rev().take(PRELUDE_FRAMES_MAX).find(is_outside);
        self.module_of_routine(frame.copied().unwrap_or(self.frame()).routine)
    }
}

/// The names in a class's own `__slots__` or `__c_slots__` (see `_has_slots`), if it has any.
pub(super) fn own_slots(heap: &Heap, class: &Class) -> Result<Option<Vec<Value>>> {
    let own = |name| heap.lookup_str(&class.attributes, name);
    let Some(slots) = own("__slots__")?.or(own("__c_slots__")?) else { return Ok(None) };
    let names = match heap.view(&slots)? {
        View::Str(_) => vec![slots],
        View::List(items) | View::Tuple(items) => items.to_vec(),
        View::Dict(keys) | View::Set(keys) | View::FrozenSet(keys) => keys.keys().collect(),
        _ => return Err(unsupported("`__slots__` that is not a collection of names")),
    };
    heap.charge(names.len())?;
    Ok(Some(names))
}

/// `__new__` of every built-in class that has subclasses.
fn object_new(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let instance = allocate_instance(machine, args)?;
    match args.positional.first() {
        Some(&class) if machine.heap.has_finalizer(class) => {
            machine.delegate("_close_when_dropped", &[instance])
        }
        _ => Ok(instance),
    }
}

fn allocate_instance(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let (&class, positional) =
        args.positional.split_first().ok_or_else(|| args.error("needs a class"))?;
    let builtin = machine.heap.builtin_ancestor(class)?;
    let owner = if builtin.is_exception() { Type::BaseException } else { builtin };
    let is_own = args.name.strip_suffix(".__new__") == Some(owner.name());
    // The other built-in classes have no `__new__` of their own here, so they all find `object`'s.
    let has_own = is_data(builtin)
        || builtin.is_exception()
        || builtin.is_descriptor()
        || matches!(builtin, Type::Bool | Type::Type | Type::MemoryView);
    if !is_own && (has_own || args.name != "object.__new__") {
        return Err(args.error(&format!("cannot make a '{}'", machine.heap.class_name(class)?)));
    }
    if builtin.is_exception() {
        return machine.new_exception(class, positional);
    }
    if builtin == Type::Module {
        return machine.heap.new_instance(class, Value::UNBOUND);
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
        if machine.is_abstract(class)? {
            return machine.delegate("_refuse_abstract_class", &[class]);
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
    if !matches!(builtin, Type::List | Type::Dict | Type::Set | Type::ByteArray) {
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
    match args.positional.len() {
        1 => machine.visible_class(args.exactly::<1>()?[0]),
        3 => {
            let arguments = machine.heap.new_tuple(args.positional)?;
            let (keywords, module) =
                (machine.dict_of(args.keywords)?, machine.current_module_name()?);
            machine.delegate("_type_call", &[arguments, keywords, module])
        }
        _ => Err(args.error("takes 1 or 3 arguments")),
    }
}

fn type_new(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [metaclass, name, bases, namespace] = Args { keywords: &[], ..args }.exactly()?;
    if machine.heap.builtin_ancestor(metaclass)? != Type::Type {
        return Err(args.error("needs a subclass of 'type'"));
    }
    let (keywords, module) = (machine.dict_of(args.keywords)?, machine.current_module_name()?);
    machine.delegate("_type_new", &[metaclass, name, bases, namespace, keywords, module])
}

/// Calls a class without asking its metaclass.
fn type_call(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let class = args.positional[0];
    let positional = machine.heap.new_tuple(&args.positional[1..])?;
    let keywords = machine.dict_of(args.keywords)?;
    let helper = if class.as_type().is_some() { "_apply" } else { "_instantiate" };
    machine.delegate(helper, &[class, positional, keywords])
}

fn type_init(_: &mut Machine, args: Args<'_>) -> Result<Value> {
    match (args.positional.len() - 1, args.keywords) {
        (1, []) | (3, _) => Ok(Value::NONE),
        _ => Err(args.error("takes 1 or 3 arguments")),
    }
}

fn mro(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [class] = args.exactly()?;
    machine.heap.new_list(machine.mro(class)?)
}

fn new_super(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [class, receiver] = match *args.any_number()? {
        [] => return Err(raise(Type::RuntimeError, "super(): no arguments")),
        [_] => return Err(unsupported("`super` with one argument")),
        _ => args.exactly()?,
    };
    if !machine.is_class(class)?
        || !machine.heap.is_subclass(machine.class_for_super(class, receiver)?, class)?
    {
        if machine.may_pose(receiver)? {
            return Err(unsupported("`super` for an object that poses as another by `__class__`"));
        }
        return Err(type_error("super(type, obj): obj must be an instance or subtype of type"));
    }
    machine.heap.allocate(Object::Super { class, receiver })
}

/// Only the two bits that the standard library asks about.
fn flags(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    const IS_HEAP_TYPE: u32 = 9;
    const IS_ABSTRACT: u32 = 20;
    let [class] = args.exactly()?;
    if machine.program().module_of(machine.frame().routine).origin == Origin::Program {
        return Err(unsupported("the attribute `type.__flags__`"));
    }
    let is_abstract = i64::from(machine.is_abstract(class)?);
    Ok(Value::int(
        i64::from(class.as_type().is_none()) << IS_HEAP_TYPE | is_abstract << IS_ABSTRACT,
    ))
}

fn new_method(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [function, receiver] = args.exactly()?;
    machine.heap.allocate(Object::Method { function, receiver })
}

fn isinstance(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [value, classes] = args.exactly()?;
    match machine.descends_from(machine.heap.class_of(value)?, classes)? {
        Some(true) => Ok(Value::TRUE),
        Some(false) if !machine.may_pose(value)? => Ok(Value::FALSE),
        _ => machine.delegate("_isinstance", &[value, classes]),
    }
}

fn issubclass(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [class, classes] = args.exactly()?;
    if !machine.is_class(class)? {
        return machine.delegate("_issubclass", &[class, classes]);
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
