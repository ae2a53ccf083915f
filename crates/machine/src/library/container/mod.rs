//! Lists, tuples, dicts, sets, ranges and slices; comparing, sorting and iterating over anything.
//!
//! Almost every operation here may meet a generator or an item with the program's own `__eq__`. So
//! each comes twice: a native that works for as long as the data is plain, and a twin in a
//! `.py` file here that it hands over to. A native that only reads gives up, and its twin starts
//! afresh. One that consumes an iterator passes on the iterator and the item that stopped it.

mod adapter;
mod advance;
mod compare;
mod custom_keys;
mod dict;
mod item;
mod iterate;
mod list;
mod range;
mod reduce;
mod set;
pub mod slice;
mod sort;
mod wide_range;

pub use advance::{ENTRY_BITS, Step, advance, is_native, next_native, numbered, state_mut};
pub use compare::{Order, compare, incomparable, order, same};
pub use custom_keys::ID_FUEL;
pub use dict::keys_of_subclass;
pub use item::{contains, delete_item, get_item, is_index, length, position, set_item};
pub use iterate::{builtin_iter, new_iterator};
pub use set::set_operation;

pub use self::sort::shorten;
use super::Native;
use crate::bytecode::BinaryOp;
use crate::error::Result;
use crate::heap::{DictPart, Object, View};
use crate::machine::Machine;
use crate::value::Value;

pub const NATIVES: &[&[Native]] = &[
    adapter::NATIVES,
    custom_keys::NATIVES,
    dict::NATIVES,
    iterate::NATIVES,
    list::NATIVES,
    range::NATIVES,
    reduce::NATIVES,
    set::NATIVES,
    sort::NATIVES,
];

/// An operator with a plain list, tuple, dict, set or view on either side, or `None`. May ask.
pub fn binary(
    machine: &mut Machine,
    op: BinaryOp,
    left: Value,
    right: Value,
) -> Result<Option<Value>> {
    use View::{Dict, FrozenSet, List, Set, Tuple};
    match (op, machine.heap.view(&left)?, machine.heap.view(&right)?) {
        (BinaryOp::Add, List(_), List(_)) | (BinaryOp::Add, Tuple(_), Tuple(_)) => {
            list::concatenate(&mut machine.heap, left, right).map(Some)
        }
        (BinaryOp::Multiply, List(_) | Tuple(_), _) => list::repeat(machine, left, right),
        (BinaryOp::Multiply, _, List(_) | Tuple(_)) => list::repeat(machine, right, left),
        (BinaryOp::Or, Dict(_), Dict(_)) => dict::union(machine, left, right).map(Some),
        (_, Set(_) | FrozenSet(_), Set(_) | FrozenSet(_)) => set::binary(machine, op, left, right),
        (_, one, other) if is_set_view(one) || is_set_view(other) => {
            dict::view_operator(machine, op, left, right)
        }
        _ => Ok(None),
    }
}

/// `left += right` and the rest where it changes the plain `left`, which it returns; or `None`.
/// May delegate.
pub fn in_place(
    machine: &mut Machine,
    op: BinaryOp,
    left: Value,
    right: Value,
) -> Result<Option<Value>> {
    match (op, machine.heap.view(&left)?) {
        (BinaryOp::Add, View::List(_)) => list::extend(machine, left, right, left).map(Some),
        (BinaryOp::Multiply, View::List(_)) => list::repeat_in_place(machine, left, right),
        (BinaryOp::Or, View::Dict(_)) => dict::update(machine, left, right, &[], left).map(Some),
        (_, View::Bytes(_)) if machine.heap.is_byte_array(left) => {
            super::text::byte_array::in_place(machine, op, left, right)
        }
        (_, View::Set(_)) => set::in_place(machine, op, left, right),
        _ => Ok(None),
    }
}

/// Whether it is a view of a dict that behaves as a set, which that of the values does not.
fn is_set_view(view: View<'_>) -> bool {
    matches!(view, View::Other(Object::DictView { part: DictPart::Keys | DictPart::Items, .. }))
}
