//! `id`, and the hash of an object that equals only itself.
//!
//! An object's address changes at every hop, so it cannot be its id. Instead an object gets the next number
//! from a counter when it is first asked for one, and a table beside the heap remembers that. The table and
//! the counter are saved with the agent. An agent that never asks has neither.
//!
//! A frozen object is shared, so its id must be the same for every agent. It keeps the id that it got while
//! its top level ran, or else its id comes from its position in its module. Values that are not objects have
//! ids that come from their contents. The four kinds of id lie in separate ranges.

use foldhash::HashMap;
use twox_hash::XxHash3_64;

use super::{Heap, Id, Named, Object, Region, Versions, Watched};
use crate::error::Result;
use crate::value::{Unpacked, Value};

/// Ids look like CPython's addresses, so that a program does not confuse one with a small number.
const FIRST_ID: u64 = 1 << 44;
const ID_STEP: u64 = 16;
/// Each range of ids that come from a digest starts at a multiple of this.
const RANGE_SIZE: u64 = 1 << 61;
const TOP_LEVEL_RANGE: u64 = 1;
const FROZEN_RANGE: u64 = 2;
const CONTENTS_RANGE: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    /// It is 0 for an object that came in a message, until it is asked for.
    pub id: u64,
    pub hash: u64,
}

#[derive(Debug, Default)]
pub struct Identities {
    pub of_objects: HashMap<Id, Identity>,
    /// The lasting names of the few objects that have one.
    pub names: HashMap<Id, Named>,
    /// Each alias, with the agent's own object of the same name, which is never collected.
    pub originals: HashMap<Id, Id>,
    pub versions: Versions,
    pub generators: Watched,
    /// The last id that was given out, or 0.
    pub last_id: u64,
}

impl Identity {
    pub fn with_id(id: u64) -> Identity {
        Identity { id, hash: id / ID_STEP }
    }
}

fn id_from_digest(range: u64, seed: u64, bytes: &[u8]) -> u64 {
    range * RANGE_SIZE + XxHash3_64::oneshot_with_seed(seed, bytes) % RANGE_SIZE
}

/// Where the counter starts for a build, by how many modules were built before it.
fn first_id_of_build(built: u32) -> u64 {
    id_from_digest(TOP_LEVEL_RANGE, built.into(), &[]) / ID_STEP * ID_STEP
}

impl Heap {
    /// `id(value)`.
    pub fn id_of(&self, value: Value) -> Result<i64> {
        self.id_of_weak_reference(value).map_or_else(|| self.own_id_of(self.original(value)), Ok)
    }

    /// For a `weakref.ref` or a proxy that has no callback. All such references to one object have one id, and so have all
    /// such proxies.
    #[inline]
    pub fn id_of_weak_reference(&self, value: Value) -> Option<i64> {
        let Object::Instance(instance) = self.peek(value)? else { return None };
        let Object::Class(class) = self.peek(instance.class)? else { return None };
        // Its name is too long to compare so quickly.
        let is_proxy = class.name == const { Value::name("ProxyType") }
            || class.name.as_object().is_some()
                && self.str(&class.name).ok()? == "CallableProxyType";
        (is_proxy || class.name == const { Value::name("ReferenceType") }).then_some(())?;
        let entry = |table: Value, name| {
            self.dict(table).ok()?.iter().find(|it| it.0 == Value::name(name)).map(|it| it.1)
        };
        let field = |of: Value, name| entry(self.instance(of).ok()??.attributes, name);
        let reference = if is_proxy { field(value, "_reference__")? } else { value };
        entry(self.instance(reference).ok()??.class, "_is_shared__")?;
        field(reference, "__callback__")?.is_none().then_some(())?;
        let target = match self.weakly_held(field(reference, "_box__")?) {
            Some(target) => self.own_id_of(self.original(Value::object(target))).ok()?,
            None => field(reference, "_ended__")?.as_int()?,
        };
        Some(id_from_digest(CONTENTS_RANGE, 8 + u64::from(is_proxy), &target.to_le_bytes()) as i64)
    }

    /// Like `id`, but an alias has one of its own.
    pub fn own_id_of(&self, value: Value) -> Result<i64> {
        let of_contents = |seed, bytes: &[u8]| id_from_digest(CONTENTS_RANGE, seed, bytes);
        let id = match value.unpack() {
            Unpacked::Object(id) => self.get(id).map(|_| self.identity(id).id)?,
            Unpacked::Int(number) => of_contents(0, &number.to_le_bytes()),
            Unpacked::Float(number) => of_contents(1, &number.to_le_bytes()),
            Unpacked::ShortStr(text) => of_contents(2, text.as_bytes()),
            Unpacked::Bool(truth) => of_contents(3, &[truth.into()]),
            Unpacked::Type(class) => of_contents(4, class.name().as_bytes()),
            Unpacked::Native(native) => of_contents(5, native.get().name.as_bytes()),
            Unpacked::Module(id) => of_contents(6, self.program.module(id).name.as_bytes()),
            _ => of_contents(7, self.bare_type_name(value).as_bytes()),
        };
        Ok(id as i64)
    }

    /// An object's identity, which it is given now if it has none.
    pub fn identity(&self, object: Id) -> Identity {
        let known = self.known_identity(object);
        if let Some(identity @ Identity { id: 1.., .. }) = known {
            return identity;
        }
        let new = Identity::with_id(self.next_id());
        let identity = Identity { hash: known.unwrap_or(new).hash, ..new };
        self.identities.borrow_mut().of_objects.insert(object, identity);
        identity
    }

    /// A number that this agent has never given out.
    pub fn next_id(&self) -> u64 {
        let mut identities = self.identities.borrow_mut();
        let last_id = match (identities.last_id, self.program.first_unbuilt()) {
            (0, Some(built)) => first_id_of_build(built),
            (last_id, _) => last_id.max(FIRST_ID),
        };
        identities.last_id = last_id.saturating_add(ID_STEP);
        identities.last_id
    }

    /// Whether a message that holds a copy of this frozen object must also hold its hash.
    pub fn may_be_hashed_by_identity(&self, object: Id) -> bool {
        use Object::{Generator, Instance, Iterator};
        matches!(self.peek(Value::object(object)), Some(Instance(_) | Generator(_) | Iterator(_)))
    }

    pub fn known_identity(&self, object: Id) -> Option<Identity> {
        if object.region() != Region::Frozen {
            return self.identities.borrow().of_objects.get(&object).copied();
        }
        let program = &self.program;
        let id = program.ids.get(&object).copied().unwrap_or_else(|| {
            match program.owner_of_object(object.index() as u32) {
                Some((module, position)) => {
                    let name = &program.modules[module as usize].name;
                    id_from_digest(FROZEN_RANGE, position.into(), name.as_bytes())
                }
                None => {
                    let text = program.interned_text(object).unwrap_or_default();
                    id_from_digest(CONTENTS_RANGE, 2, text.as_bytes())
                }
            }
        });
        Some(Identity::with_id(id))
    }
}
