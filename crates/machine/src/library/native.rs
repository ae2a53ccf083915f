//! Functions written in Rust, and the index that finds them by name.

use std::sync::LazyLock;

use foldhash::HashMap;

use super::Args;
use super::shortcut::Shortcut;
use crate::error::Result;
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

type Body = fn(&mut Machine, Args<'_>) -> Result<Value>;

pub struct Native {
    /// `len`; `math.sqrt` or `_helper`, which only the library can name; `list.append`; `list()`.
    pub name: &'static str,
    pub kind: NativeKind,
    pub body: Body,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NativeKind {
    Function,
    /// Its first argument is an instance of its class. For a subclass of a data type, it is given
    /// the plain value inside.
    Method,
    /// A shared special method as one class has it. It is given the instance as it is.
    Slot,
    /// A method that is called by reading the attribute, as `range.start`.
    Getter,
    /// Found on the class and on its instances, and given neither, as `dict.fromkeys`.
    Static,
    /// What calling the class does. It returns a plain value, even when it serves a subclass.
    Constructor,
}

impl Native {
    pub const fn function(name: &'static str, body: Body) -> Native {
        Native { name, kind: NativeKind::Function, body }
    }

    pub const fn method(name: &'static str, body: Body) -> Native {
        Native { name, kind: NativeKind::Method, body }
    }

    pub const fn slot(name: &'static str, body: Body) -> Native {
        Native { name, kind: NativeKind::Slot, body }
    }

    pub const fn getter(name: &'static str, body: Body) -> Native {
        Native { name, kind: NativeKind::Getter, body }
    }

    pub const fn static_method(name: &'static str, body: Body) -> Native {
        Native { name, kind: NativeKind::Static, body }
    }

    pub const fn constructor(name: &'static str, body: Body) -> Native {
        Native { name, kind: NativeKind::Constructor, body }
    }

    /// The name without its class or module.
    pub fn short_name(&self) -> &'static str {
        self.name.rsplit('.').next().unwrap_or(self.name).trim_end_matches("()")
    }
}

/// Good only within this process. Modules and images name a native by its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NativeId(pub u16);

impl NativeId {
    #[inline]
    pub fn get(self) -> &'static Native {
        INDEX.all[usize::from(self.0)].0
    }

    /// The class that it belongs to, unless it is a plain function.
    #[inline]
    pub fn owner(self) -> Option<Type> {
        INDEX.all[usize::from(self.0)].1
    }

    /// What does its commonest cases without the machine. See `quick/`.
    #[inline(always)]
    pub fn shortcut(self) -> Option<Shortcut> {
        *INDEX.shortcuts.get(usize::from(self.0))?
    }

    pub fn named(name: &str) -> Option<NativeId> {
        INDEX.by_name.get(name).copied()
    }

    pub fn all() -> impl Iterator<Item = NativeId> {
        (0..INDEX.all.len() as u16).map(NativeId)
    }
}

#[derive(Default)]
struct Index {
    all: Vec<(&'static Native, Option<Type>)>,
    by_name: HashMap<&'static str, NativeId>,
    shortcuts: Vec<Option<Shortcut>>,
    /// By the position of the class.
    members: Vec<HashMap<&'static str, NativeId>>,
    /// The methods with short names, each in the first free place from [`method_position`] on. Every
    /// call of one looks here, and a general hash table took a fourteenth of some programs' time.
    methods: Vec<Option<(Value, Type, NativeId)>>,
    slots: HashMap<(usize, &'static str), NativeId>,
    /// By the position of the class.
    constructors: Vec<Option<NativeId>>,
}

static INDEX: LazyLock<Index> = LazyLock::new(|| {
    let mut index = Index {
        members: vec![HashMap::default(); Type::ALL.len()],
        methods: vec![None; METHOD_PLACES],
        constructors: vec![None; Type::ALL.len()],
        ..Index::default()
    };
    super::tables().flatten().for_each(|native| index.add(native));
    index.shortcuts = vec![None; index.all.len()];
    for (name, shortcut) in super::quick::SHORTCUTS.iter().copied().flatten() {
        index.shortcuts[usize::from(index.by_name[name].0)] = Some(*shortcut);
    }
    index
});

impl Index {
    fn add(&mut self, native: &'static Native) {
        let id = NativeId(self.all.len() as u16);
        let earlier = self.by_name.insert(native.name, id);
        assert!(earlier.is_none(), "two natives are named {}", native.name);
        let owner = (native.kind != NativeKind::Function).then(|| {
            let class = native.name.split(['.', '(']).next().and_then(Type::named);
            class.unwrap_or_else(|| panic!("the native {} names no class", native.name))
        });
        self.all.push((native, owner));
        if let (Some(owner), NativeKind::Method) = (owner, native.kind)
            && owner != Type::Object
            && let Some(name) = Value::short_str(native.short_name())
        {
            let free =
                self.methods[method_position(owner, name)..].iter_mut().find(|it| it.is_none());
            *free.expect("the table of methods has room") = Some((name, owner, id));
        }
        match (owner, native.kind) {
            (Some(owner), NativeKind::Constructor) => self.constructors[owner as usize].replace(id),
            (Some(owner), NativeKind::Slot) => {
                self.slots.insert((owner as usize, native.short_name()), id)
            }
            (Some(owner), _) => self.members[owner as usize].insert(native.short_name(), id),
            (None, _) => None,
        };
    }
}

/// A method or getter of a built-in class or of its bases.
#[inline]
pub fn member(class: Type, name: &str) -> Option<NativeId> {
    std::iter::successors(Some(class), |class| class.base())
        .find_map(|class| INDEX.members[class as usize].get(name).copied())
}

/// A method of `object` as this class has it, if the class has a copy of its own.
pub fn slot(class: Type, shared: NativeId) -> Option<NativeId> {
    let class = if class == Type::Bool { Type::Int } else { class };
    let own = INDEX.slots.get(&(class as usize, shared.get().short_name()));
    own.copied().filter(|_| shared.owner() == Some(Type::Object))
}

/// A shortcut to [`member`], for a method with a short name that the class does not inherit.
#[inline(always)]
pub fn own_method(class: Type, name: Value) -> Option<NativeId> {
    let mut taken =
        INDEX.methods.get(method_position(class, name)..)?.iter().map_while(Option::as_ref);
    taken.find(|each| each.0 == name && each.1 == class).map(|each| each.2)
}

const METHOD_BITS: u32 = 10;
/// The last few are for what overflows from before them.
const METHOD_PLACES: usize = (1 << METHOD_BITS) + 32;

#[inline(always)]
fn method_position(class: Type, name: Value) -> usize {
    (name.scramble(class as u64) >> (u64::BITS - METHOD_BITS)) as usize
}

#[inline]
pub fn constructor(class: Type) -> Option<NativeId> {
    INDEX.constructors[class as usize]
}

/// The native function, built-in class or constant of this name, whether or not it is public.
pub fn builtin(name: &str) -> Option<Value> {
    match name {
        "NotImplemented" => Some(Value::NOT_IMPLEMENTED),
        "Ellipsis" => Some(Value::ELLIPSIS),
        "_EXHAUSTED" => Some(Value::EXHAUSTED),
        "IOError" | "EnvironmentError" => Some(Value::builtin_type(Type::OsError)),
        _ => {
            NativeId::named(name).map(Value::native).or(Type::named(name).map(Value::builtin_type))
        }
    }
}

/// Whether code may use this name without defining it, the prelude's own globals aside.
pub fn is_builtin(name: &str, in_library: bool) -> bool {
    match builtin(name).map(Value::as_type) {
        None => false,
        Some(Some(class)) => class.is_global(),
        Some(None) => in_library || !name.starts_with('_'),
    }
}
