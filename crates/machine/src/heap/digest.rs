//! Digests of data, for `names` and `versions`.
//!
//! A digest depends on no address but a frozen object's, so it is the same after a hop, and in another agent.

use foldhash::HashMap;
use twox_hash::XxHash3_64;

use super::{Heap, Id, Object, Region};
use crate::error::Result;
use crate::value::Value;

/// What digesting one object costs, apart from its size.
const OBJECT_FUEL: usize = 4;

#[derive(Clone, Copy)]
pub struct Digest {
    pub number: u64,
    /// It then leaves out whatever the walk had entered before it came upon the cycle.
    has_cycle: bool,
}

impl Digest {
    pub fn exact(self) -> Option<u64> {
        (!self.has_cycle).then_some(self.number)
    }
}

impl Heap {
    /// The digests of what these objects hold, down to the next objects that have names.
    pub fn digests_of_contents(&self, objects: &[Id]) -> Result<HashMap<Id, Digest>> {
        self.digests(objects, |id| {
            self.named(id).is_some()
                && !matches!(self.peek(Value::object(id)), Some(Object::Generator(_)))
                || id.region() == Region::Frozen
        })
    }

    /// The digests of these objects, in which each part that `goes_by_name` counts only by its name.
    pub(super) fn digests(
        &self,
        objects: &[Id],
        goes_by_name: impl Fn(Id) -> bool,
    ) -> Result<HashMap<Id, Digest>> {
        let (mut digests, mut bytes) = (HashMap::<Id, Digest>::default(), Vec::new());
        let roots = objects.iter().copied();
        for id in self.parts_first(roots, &mut Default::default(), |id| !goes_by_name(id))? {
            let (object, mut has_cycle) = (self.get_or_tombstone(id)?, false);
            self.charge(OBJECT_FUEL)?;
            self.charge_bytes(object.size_bytes())?;
            bytes.clear();
            self.write_fields(id, object, &mut bytes)?;
            object.for_each_part(|part| {
                let number = match part.as_object() {
                    None => self.id_of(part).map_or(0, |it| it as u64),
                    Some(id) if goes_by_name(id) => self.named(id).map_or(0, |it| it.name.number),
                    Some(id) => {
                        has_cycle |= digests.get(&id).is_none_or(|it| it.has_cycle);
                        digests.get(&id).map_or(0, |it| it.number)
                    }
                };
                bytes.extend(number.to_le_bytes());
            });
            digests.insert(id, Digest { number: XxHash3_64::oneshot(&bytes), has_cycle });
        }
        Ok(digests)
    }

    /// Writes the object's type, and all that it holds other than values.
    fn write_fields(&self, id: Id, object: &Object, bytes: &mut Vec<u8>) -> Result<()> {
        let value = Value::object(id);
        let mut write =
            |numbers: &[i64]| bytes.extend(numbers.iter().flat_map(|it| it.to_le_bytes()));
        match object {
            Object::Moved => return Ok(()),
            Object::Str { .. } | Object::StrPrefix { .. } => {
                bytes.extend(self.str(&value)?.bytes())
            }
            Object::Bytes(contents) => bytes.extend(contents),
            Object::ByteArray(array) => bytes.extend(&array.bytes),
            Object::BigInt(number) => bytes.extend(number.to_signed_bytes_le()),
            Object::SpelledFloat { text, .. } => bytes.extend(text.bytes()),
            Object::Complex(it) => write(&[it.real, it.imag].map(|it| it.to_bits() as i64)),
            Object::Range(it) => write(&[it.start, it.stop, it.step]),
            Object::MemoryView(it) => {
                write(&[it.start, it.stride, it.count.into(), it.format.into()])
            }
            Object::Instance(it) => it.packed().into_iter().for_each(|it| {
                write(&[it.kind as i64, it.small.into(), it.high.into(), it.low as i64])
            }),
            Object::Iterator(it) => write(&[it.position]),
            Object::Function(it) => write(&[it.routine.0.into()]),
            Object::Generator(it) => write(&[it.routine.0.into(), it.state as i64, it.pc.into()]),
            _ => {}
        }
        bytes.extend(self.bare_type_name(value).bytes());
        Ok(())
    }
}
