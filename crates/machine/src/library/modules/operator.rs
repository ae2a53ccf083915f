//! The shortcuts of `itemgetter` and `attrgetter`.

use smallvec::SmallVec;

use crate::heap::Heap;
use crate::interpreter::{plain_attribute, plain_item};
use crate::library::shortcut::Shortcuts;
use crate::value::Value;

pub const SHORTCUTS: Shortcuts =
    ("_operator", &[("itemgetter.__call__", items), ("attrgetter.__call__", attributes)]);

pub fn items(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[getter, container] = args else { return None };
    let first = plain_item(heap, container, heap.slot(getter, "_key")?)?;
    let more @ [_, ..] = heap.items(heap.slot(getter, "_more")?).ok()? else { return Some(first) };
    heap.pay(more.len())?;
    let mut found = SmallVec::<[Value; 4]>::from_slice(&[first]);
    for key in more {
        found.push(plain_item(heap, container, *key)?);
    }
    heap.new_tuple(&found[..]).ok()
}

fn attributes(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[getter, object] = args else { return None };
    let follow = |path: &Value| {
        let mut names = heap.items(*path).ok()?.iter();
        heap.pay(2 * names.len())?;
        names.try_fold(object, |object, name| plain_attribute(heap, object, *name))
    };
    match heap.items(heap.slot(getter, "_paths")?).ok()? {
        [only] => follow(only),
        paths => {
            let found = paths.iter().map(follow).collect::<Option<Vec<_>>>()?;
            heap.new_tuple(found).ok()
        }
    }
}
