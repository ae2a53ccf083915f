//! The shortcuts of `operator`.

use smallvec::SmallVec;

use crate::bytecode::BinaryOp::*;
use crate::bytecode::Comparison::*;
use crate::bytecode::Op;
use crate::heap::Heap;
use crate::interpreter::{common_call, common_case, plain_attribute, plain_item, plain_method};
use crate::library::shortcut::{Shortcuts, require};
use crate::value::Value;

pub const SHORTCUTS: Shortcuts = (
    "_operator",
    &[
        ("itemgetter.__call__", items),
        ("attrgetter.__call__", attributes),
        ("methodcaller.__call__", call_method),
    ],
);

pub const FUNCTION_SHORTCUTS: Shortcuts = (
    "operator",
    &[
        ("add", |heap, args| common_case(heap, Op::Binary(Add), args)),
        ("sub", |heap, args| common_case(heap, Op::Binary(Subtract), args)),
        ("mul", |heap, args| common_case(heap, Op::Binary(Multiply), args)),
        ("truediv", |heap, args| common_case(heap, Op::Binary(Divide), args)),
        ("eq", |heap, args| common_case(heap, Op::Compare(Equal), args)),
        ("ne", |heap, args| common_case(heap, Op::Compare(NotEqual), args)),
        ("lt", |heap, args| common_case(heap, Op::Compare(Less), args)),
        ("le", |heap, args| common_case(heap, Op::Compare(LessOrEqual), args)),
        ("gt", |heap, args| common_case(heap, Op::Compare(Greater), args)),
        ("ge", |heap, args| common_case(heap, Op::Compare(GreaterOrEqual), args)),
    ],
);

/// Of a built-in method.
fn call_method(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[caller, object] = args else { return None };
    let &[name, given, keywords] = heap.items(heap.slot(caller, "_call")?).ok()? else {
        return None;
    };
    require(name.is_short_str() && heap.dict(keywords).ok()?.is_empty())?;
    let [function, receiver] = plain_method(heap, object, name)?;
    require(function.as_native().is_some() && receiver == object)?;
    let mut arguments = SmallVec::<[Value; 4]>::from_slice(&[receiver]);
    arguments.extend_from_slice(heap.items(given).ok().filter(|it| it.len() < 4)?);
    common_call(heap, function, &arguments)
}

pub fn items(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let &[getter, container] = args else { return None };
    let item = |heap: &mut Heap, key: Value| {
        let field = key.is_short_str().then(|| heap.unread_item(container, key)).flatten();
        field.or_else(|| plain_item(heap, container, key))
    };
    let first = item(heap, heap.slot(getter, "_key")?)?;
    let more @ [_, ..] = heap.items(heap.slot(getter, "_more")?).ok()? else { return Some(first) };
    heap.pay(more.len())?;
    let mut found = SmallVec::<[Value; 4]>::from_slice(&[first]);
    found.extend_from_slice(more);
    for key in &mut found[1..] {
        *key = item(heap, *key)?;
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
