//! A few methods of `str` and `bytes` give back their receiver if they have nothing to do. For an
//! instance of a subclass, the class of the result shows that.

use crate::error::Result;
use crate::heap::{Heap, Object};
use crate::library::Args;
use crate::value::Value;

/// Whether a string is an instance of a subclass.
#[inline]
pub(super) fn is_of_subclass(heap: &Heap, text: Value) -> bool {
    matches!(heap.peek(text), Some(Object::Instance(_)))
}

/// Whether formatting gives back the very string that it has written. It does if that is all of the result.
#[inline]
pub(super) fn is_handed_on(heap: &Heap, text: Value, result: &[u8]) -> bool {
    is_of_subclass(heap, text)
        && !result.is_empty()
        && heap.str_bytes(&text).is_ok_and(|it| it == result)
}

/// The result of a method that was called on the plain value inside `instance`, as CPython gives it.
pub fn with_instance(
    heap: &mut Heap,
    args: Args<'_>,
    instance: Value,
    result: Value,
) -> Result<Value> {
    let is_empty =
        |text: Value| heap.str_bytes(&text).or_else(|_| heap.buffer(text)).map(<[u8]>::is_empty);
    match args.name.rsplit('.').next() {
        Some("format" | "format_map") => {
            let has_fields = heap.str(&instance)?.contains(['{', '}']);
            Ok(if has_fields || is_empty(instance)? { result } else { instance })
        }
        Some(name @ ("partition" | "rpartition")) => match *heap.items(result)? {
            [_, found, _] if !is_empty(found)? => Ok(result),
            [_, empty, _] if name == "partition" => heap.new_tuple([instance, empty, empty]),
            [_, empty, _] => heap.new_tuple([empty, empty, instance]),
            _ => Ok(result),
        },
        Some("split" | "rsplit") => {
            let count = |at: usize| heap.char_count(*args.positional.get(at)?).ok();
            let is_too_short = count(0).is_some() && count(0) < count(1);
            if is_too_short { heap.new_list(vec![instance]) } else { Ok(result) }
        }
        _ => Ok(result),
    }
}
