//! The attributes that the built-in classes give their instances.
//!
//! A missing attribute is an `AttributeError` only if CPython lacks it too. Otherwise it is
//! `Unsupported`, so that a gap in our library can never be caught and mistaken for an answer.

use super::attribute::Found;
use super::price::MEMBER_SEARCH_FUEL;
use crate::cpython::{self, exists_in_cpython};
use crate::error::{Result, unsupported};
use crate::heap::{Class, Function, Object, View};
use crate::library::{self, Args, NativeId, NativeKind};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

/// A function's `attributes` hold these once they are assigned, and its `__dict__` under that name.
pub(super) const FUNCTION_FIELDS: [&str; 5] =
    ["__name__", "__qualname__", "__doc__", "__module__", "__annotations__"];

/// `_annotate(function, annotations)` returns the function.
pub(super) fn annotate(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [function, annotations] = args.exactly()?;
    let fields = machine.function_fields(function)?;
    machine.heap.insert(fields, const { Value::name("__annotations__") }, annotations)?;
    Ok(function)
}

/// `_cpython_members(class)`: the names that a built-in class has and its base has not, or those of a module.
pub(super) fn cpython_members(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [class] = args.exactly()?;
    if let crate::value::Unpacked::Module(module) = class.unpack() {
        let program = machine.program();
        let mut names =
            Vec::from_iter(cpython::members_of_module(&program.module(module).name).split(' '));
        if !program.is_built_after_0_4() {
            names.sort_unstable();
        }
        return machine.heap.new_str(names.join(" "));
    }
    let class = machine.heap.builtin_ancestor(class)?;
    machine.heap.new_str(cpython::new_members(class))
}

/// A native method or getter of a built-in class.
pub(super) fn native_member(class: Type, name: &str) -> Result<Option<NativeId>> {
    match library::member(class, name) {
        Some(native) if native.owner() != Some(Type::Object) => Ok(Some(native)),
        _ if !exists_in_cpython(class, name) => Ok(None),
        Some(native) => Ok(Some(native)),
        None => Err(unsupported(format!("the attribute `{}.{name}`", class.name()))),
    }
}

/// Whether this is the `__hash__` of a built-in class that sets it to `None`.
pub(super) fn lacks_hash(class: Type, name: &str) -> bool {
    use Type::{ByteArray, Dict, DictItems, DictKeys, List, Set, Slice};
    name == "__hash__"
        && matches!(class, ByteArray | List | Dict | Set | Slice | DictKeys | DictItems)
}

impl Machine {
    /// An attribute that an object has from its built-in class.
    pub(super) fn builtin_attribute(&mut self, object: Value, name: &str) -> Result<Found> {
        if name == "__class__" {
            return self.visible_class(object).map(Found::Value);
        }
        let class = self.heap.builtin_type_of(object)?;
        if lacks_hash(class, name) {
            return Ok(Found::Value(Value::NONE));
        }
        if let Some(found) = self.stand_in_for_rare_method(false, class, name)? {
            return Ok(found);
        }
        let native = native_member(class, name)?;
        if native.is_none_or(|native| native.owner() == Some(Type::Object)) {
            self.heap.charge(MEMBER_SEARCH_FUEL)?;
        }
        let Some(native) = native else { return self.missing_from_builtin(object, class, name) };
        Ok(match native.get().kind {
            NativeKind::Getter => Found::Value(self.call_native(native, &mut [object], &[])?),
            NativeKind::Method => {
                Found::Method { function: Value::native(native), receiver: object }
            }
            _ => self.unbound_member(native, self.heap.class_of(object)?)?,
        })
    }

    /// Packages read every attribute that `dir` lists, so only calling one of these is `Unsupported`.
    /// `is_class` says that the attribute is read from a built-in class itself.
    pub(super) fn stand_in_for_rare_method(
        &mut self,
        is_class: bool,
        owner: Type,
        name: &str,
    ) -> Result<Option<Found>> {
        let is_rare = match name {
            "__sizeof__" => owner == Type::Object || is_class,
            "__class_getitem__" | "__getnewargs__" => is_class,
            _ => false,
        };
        if !is_rare || native_member(owner, name).is_ok() {
            return Ok(None);
        }
        let Ok(function) = self.helper("_refusal") else { return Ok(None) };
        Ok(Some(Found::Computed { function, arguments: vec![self.heap.new_str(name)?] }))
    }

    /// An exception may have several built-in ancestors, and only one of them lends it natives.
    fn missing_from_builtin(&self, object: Value, builtin: Type, name: &str) -> Result<Found> {
        if builtin.is_exception()
            && let Some(Class { lineage: Some(lineage), .. }) =
                self.heap.class(self.heap.class_of(object)?)?
            && let Some(other) = lineage
                .order
                .iter()
                .filter_map(|it| it.as_type())
                .find(|it| exists_in_cpython(*it, name))
        {
            return Err(unsupported(format!("the attribute `{}.{name}`", other.name())));
        }
        Ok(Found::Missing)
    }

    /// A native as `class` has it. An alternative constructor must make an instance of that class.
    pub(super) fn unbound_member(&self, native: NativeId, class: Value) -> Result<Found> {
        let helper = match native.get().name {
            _ if class.as_type() == native.owner() => None,
            "int.from_bytes" => Some("_number_from_bytes"),
            "float.fromhex" => Some("_number_fromhex"),
            "bytes.fromhex" | "bytearray.fromhex" => Some("_subclass_fromhex"),
            "dict.fromkeys" => Some("_subclass_fromkeys"),
            _ => None,
        };
        Ok(match helper {
            Some(helper) => Found::Method { function: self.helper(helper)?, receiver: class },
            None => Found::Value(Value::native(native)),
        })
    }

    /// An attribute of a function, a method or a descriptor that is not in its class.
    pub(super) fn intrinsic_attribute(
        &mut self,
        object: Value,
        name: &str,
    ) -> Result<Option<Value>> {
        Ok(Some(match (self.heap.view(&object)?, name) {
            (View::Other(Object::Function(function)), _) => {
                return self.function_attribute(object, &function.as_ref().clone(), name);
            }
            (View::Native(native), "__name__") => self.heap.new_str(native.get().short_name())?,
            (View::Other(Object::Method { receiver, .. }), "__self__") => *receiver,
            (View::Other(Object::Method { function, .. }), "__func__") => *function,
            (View::Other(&Object::Method { function, .. }), _) => {
                let is_nested = matches!(self.heap.object(function)?, Some(Object::Method { .. }));
                return if is_nested { Ok(None) } else { self.intrinsic_attribute(function, name) };
            }
            (View::Other(&(Object::StaticMethod(inner) | Object::ClassMethod(inner))), _) => {
                let is_function = matches!(self.heap.object(inner)?, Some(Object::Function(_)));
                match name {
                    "__func__" | "__wrapped__" => inner,
                    "__name__" | "__qualname__" | "__module__" | "__doc__" | "__annotations__"
                        if is_function =>
                    {
                        return self.intrinsic_attribute(inner, name);
                    }
                    _ => return Ok(None),
                }
            }
            (View::Native(native), "__qualname__") if native.owner().is_some() => {
                self.heap.new_str(native.get().name)?
            }
            (View::Native(native), "__qualname__") => {
                self.heap.new_str(native.get().short_name())?
            }
            (View::Native(native), "__module__") if native.owner().is_none() => self
                .heap
                .new_str(native.get().name.split_once('.').map_or("builtins", |it| it.0))?,
            (View::Native(native), "__self__") if native.get().name.ends_with(".__new__") => {
                native.owner().map_or(Value::NONE, Value::builtin_type)
            }
            (View::Native(_), "__module__") => Value::NONE,
            (View::Native(_), "__doc__") => Value::NONE,
            (View::Native(native), "__get__")
                if matches!(native.get().kind, NativeKind::Method | NativeKind::Slot) =>
            {
                self.heap.allocate(Object::Method {
                    function: self.helper("_get_method")?,
                    receiver: object,
                })?
            }
            (View::Native(_), "__objclass__") => return Err(unsupported("`__objclass__`")),
            (View::Other(Object::Property { get, .. }), "fget") => *get,
            (View::Other(Object::Property { set, .. }), "fset") => *set,
            (View::Other(Object::Property { delete, .. }), "fdel") => *delete,
            _ => return Ok(None),
        }))
    }

    fn function_attribute(
        &mut self,
        object: Value,
        function: &Function,
        name: &str,
    ) -> Result<Option<Value>> {
        if !function.attributes.is_none() {
            let fields = self.heap.dict(function.attributes)?;
            let found = match (
                self.heap.lookup_str(fields, name)?,
                self.heap.lookup_str(fields, "__dict__")?,
            ) {
                (None, Some(own)) => self.heap.lookup_str(self.heap.dict(own)?, name)?,
                (found, _) => found,
            };
            if found.is_some() {
                return Ok(found);
            }
        }
        let program = self.heap.program();
        let routine = program.routine(function.routine);
        let text = match name {
            "__name__" => Some(routine.code.name.clone()),
            "__qualname__" => Some(routine.code.qualified_name.clone()),
            "__module__" => return self.module_of_routine(function.routine).map(Some),
            "__doc__" => routine.code.doc.clone(),
            "__defaults__" => return Ok(Some(function.defaults)),
            "__kwdefaults__" => return Ok(Some(function.keyword_defaults)),
            "__dict__" | "__annotations__" => return self.function_dict(object, name).map(Some),
            "__closure__" if function.cells.is_empty() => return Ok(Some(Value::NONE)),
            "__closure__" => return self.heap.new_tuple(function.cells.clone()).map(Some),
            "__code__" => return self.ask("_code_of", &[object]).map(Some),
            "__globals__" => {
                return self.ask("_globals_of", &[Value::module(routine.module)]).map(Some);
            }
            _ => return Ok(None),
        };
        text.map_or(Ok(Value::NONE), |text| self.heap.new_str(text)).map(Some)
    }

    /// A function's `__dict__` or `__annotations__`, which is made when it is first needed.
    pub(super) fn function_dict(&mut self, function: Value, name: &str) -> Result<Value> {
        let (fields, name) = (self.function_fields(function)?, self.heap.new_str(name)?);
        if let Some(dict) = self.heap.lookup(self.heap.dict(fields)?, name)? {
            return Ok(dict);
        }
        let dict = self.heap.new_dict()?;
        self.heap.insert(fields, name, dict).map(|_| dict)
    }

    pub(super) fn function_fields(&mut self, function: Value) -> Result<Value> {
        if let Some(Object::Function(function)) = self.heap.object(function)?
            && !function.attributes.is_none()
        {
            return Ok(function.attributes);
        }
        let attributes = self.heap.new_dict()?;
        if let Some(Object::Function(function)) = self.heap.object_mut(function)? {
            function.attributes = attributes;
        }
        Ok(attributes)
    }

    /// An attribute that every class has.
    pub(super) fn class_intrinsic(&mut self, class: Value, name: &str) -> Result<Option<Value>> {
        let defined = self.heap.class(class)?;
        let base = match defined {
            Some(defined) => Some(defined.base),
            None => self.heap.builtin_ancestor(class)?.base().map(Value::builtin_type),
        };
        Ok(Some(match (name, defined) {
            ("__name__", Some(defined)) => defined.name,
            ("__qualname__", Some(defined)) => defined.qualified_name,
            ("__name__" | "__qualname__", None) => {
                self.heap.new_str(self.heap.builtin_ancestor(class)?.name())?
            }
            ("__module__", None)
                if matches!(
                    class.as_type(),
                    Some(Type::DequeIterator | Type::DequeReverseIterator)
                ) =>
            {
                self.heap.new_str("_collections")?
            }
            ("__doc__", None) => Value::NONE,
            ("__module__", None) => self.heap.new_str("builtins")?,
            ("__class__", _) => self.heap.class_of(class)?,
            ("__base__", _) => base.unwrap_or(Value::NONE),
            ("__bases__", Some(Class { lineage: Some(lineage), .. })) => {
                self.heap.new_tuple(lineage.bases.to_vec())?
            }
            ("__bases__", _) => self.heap.new_tuple(base.as_slice())?,
            ("__mro__", _) => self.heap.new_tuple(self.mro(class)?)?,
            _ => return Ok(None),
        }))
    }
}
