//! *Shortcuts*: Rust that does the common cases of one of the library's Python functions.
//!
//! The Python stays the definition, and raises every error. If a function is listed here, the compiler
//! begins it with [`crate::bytecode::Op::Shortcut`]. That gives the shortcut the function's parameters,
//! with their defaults filled in. The shortcut returns the function's value, or *declines* with `None`, and
//! then the Python runs. So it must change nothing that the program can see before it declines.
//!
//! A shortcut pays fuel for its work. If the budget runs out it just declines, and the next instruction
//! stops the agent. No stored program depends on a shortcut, so one may be removed.

use std::sync::LazyLock;

use foldhash::HashMap;

use crate::heap::{Dict, Heap, Instance, Object};
use crate::value::Value;

pub type Shortcut = fn(&mut Heap, &[Value]) -> Option<Value>;

/// The name of a module, and the qualified name of each of its functions that has a shortcut.
pub type Shortcuts = (&'static str, &'static [(&'static str, Shortcut)]);

pub fn shortcut(module: &str, function: &str) -> Option<Shortcut> {
    type ByName<T> = HashMap<&'static str, T>;
    static INDEX: LazyLock<ByName<ByName<Shortcut>>> = LazyLock::new(|| {
        let modules = super::modules::SHORTCUTS.iter();
        modules.map(|(module, listed)| (*module, listed.iter().copied().collect())).collect()
    });
    INDEX.get(module)?.get(function).copied()
}

pub fn has_shortcut(module: &str, function: &str) -> bool {
    shortcut(module, function).is_some()
}

macro_rules! known {
    ($($variant:ident $module:literal $name:literal,)*) => {
        /// The globals of the library that shortcuts need. A program finds their slots when it is linked.
        #[derive(Clone, Copy)]
        pub enum Known {
            $($variant,)*
        }

        impl Known {
            /// The module and the name of each.
            pub const NAMES: &[(&str, &str)] = &[$(($module, $name),)*];
        }
    };
}

// A program may replace a module's public names, so most of these are private ones for the same objects.
known! {
    NextByFunction "builtins" "_next_by_function",
    NextOfFilter "builtins" "_next_of_filter",
    NextOfMap "builtins" "_next_of_map",
    NextOfZip "builtins" "_next_of_zip",
    NextOr "builtins" "_next_or",
    RecursionLimit "sys" "_recursion_limit",
    IsRecursionLimitSet "sys" "_is_recursion_limit_set",
    FuelSeconds "time" "_fuel_seconds",
    FieldGetter "_records" "_FIELD_GETTER",
    QuickInitializer "dataclasses" "_QUICK_INITIALIZER",
    RecordEquality "dataclasses" "_EQUALITY",
    RecordOrdering "dataclasses" "_ORDERING",
    AbcMeta "abc" "ABCMeta",
    Registrations "_abc" "_registrations",
    Decimal "_pydecimal" "_decimal_class",
    DecimalTable "waypoint" "_DecimalTable",
    Date "datetime" "_packed_date",
    Time "datetime" "_packed_time",
    DateTime "datetime" "_packed_datetime",
    TimeDelta "datetime" "_packed_timedelta",
    TimeZone "datetime" "_packed_timezone",
    Utc "datetime" "_utc",
    IsoCalendarDate "datetime" "_IsoCalendarDate",
    Match "_sre" "Match",
    Scanner "_sre" "_Scanner",
    Cycle "itertools" "cycle",
    PatternCache "re" "_cache",
    RegexFlag "re" "RegexFlag",
    FieldLimit "_csv" "_field_limit",
    Reducers "copy" "dispatch_table",
    ItemGetter "_operator" "itemgetter",
    AbsentItem "itertools" "_ABSENT",
    ZoneInfo "zoneinfo._zoneinfo" "_zone_class",
    ZoneRule "zoneinfo._zoneinfo" "_TZStr",
}

impl Heap {
    /// `None` until its module has been imported.
    #[inline(always)]
    pub fn known(&self, known: Known) -> Option<Value> {
        Some(self.global((*self.program().known.get(known as usize)?)?))
            .filter(|it| !it.is_unbound())
    }

    /// [`Heap::charge`] for a shortcut.
    #[inline(always)]
    pub fn pay(&self, fuel: usize) -> Option<()> {
        self.fuel.spend(fuel as u64).then_some(())
    }

    /// What an instance has in its own table.
    #[inline(always)]
    pub fn slot(&self, instance: Value, name: &str) -> Option<Value> {
        let Object::Instance(instance) = self.glance(instance)? else { return None };
        let Object::Dict(table) = self.peek(instance.attributes)? else { return None };
        match Value::short_str(name) {
            Some(name) => self.lookup_name(table, name),
            None => self.lookup_str(table, name).ok()?,
        }
    }

    /// Changes a slot that is set. It declines if the instance is frozen, so only the first change can.
    #[inline(always)]
    pub fn set_slot(&mut self, instance: Value, name: &str, value: Value) -> Option<()> {
        let Object::Instance(instance) = self.glance(instance)? else { return None };
        self.replace_by_bits(instance.attributes, Value::short_str(name)?, value)
    }

    /// A new instance of a plain class, whose table has these distinct names.
    pub fn with_slots(&mut self, class: Value, slots: Vec<(Value, Value)>) -> Option<Value> {
        let attributes = self.allocate(Object::Dict(Dict::from_entries(slots))).ok()?;
        self.allocate(Object::Instance(Instance { class, attributes, payload: Value::UNBOUND }))
            .ok()
    }

    /// What the shortcut of a special method that takes no arguments gives, with no frame around it.
    #[inline]
    pub fn special_shortcut(&mut self, value: Value, name: Value) -> Option<Value> {
        let Object::Instance(instance) = self.glance(value)? else { return None };
        let method = self.inherited(instance.class, name).ok()??;
        let Object::Function(function) = self.glance(method)? else { return None };
        self.program().routine(function.routine).shortcut?(self, &[value])
    }

    /// Whether the value is an instance of this class itself.
    #[inline(always)]
    pub fn has_class(&self, value: Value, class: Known) -> bool {
        matches!(self.peek(value), Some(Object::Instance(it)) if Some(it.class) == self.known(class))
    }

    /// The UTF-8 of a `str`, but not of an instance of a subclass.
    #[inline(always)]
    pub fn exact_str<'a>(&'a self, value: &'a Value) -> Option<&'a [u8]> {
        match self.glance(*value) {
            None => value.as_short_bytes(),
            Some(Object::Str { text, .. }) => Some(text.as_bytes()),
            Some(Object::StrPrefix { .. }) => self.str_bytes(value).ok(),
            Some(_) => None,
        }
    }

    /// [`Heap::new_str`] for a shortcut.
    #[inline]
    pub fn str_of(&mut self, utf8: &[u8]) -> Option<Value> {
        Value::short_if_ascii(utf8).or_else(|| self.new_str(str::from_utf8(utf8).ok()?).ok())
    }
}

/// Declines unless the condition holds.
#[inline(always)]
pub fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}
