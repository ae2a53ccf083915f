//! The special methods of the built-in classes, as `super().__getitem__(key)` reaches them.
//!
//! Each is written once, on `object`, in terms of the operators. A class has only those that its
//! namesake has in CPython, which `members` sees to. Taken from a class of data, as `int.__add__`,
//! it is a copy that insists on an instance of that class.

use super::arithmetic::{Operation, Side};
use super::operator::{SPELLINGS, unary_spelling};
use crate::bytecode::{BinaryOp, Comparison, UnaryOp};
use crate::error::{Result, fault};
use crate::heap::Heap;
use crate::library::{Args, Native, NativeId, container, number, text};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

macro_rules! slots {
    ($($table:tt)*) => {
        pub const NATIVES: &[Native] = natives!(method "object" $($table)*);
        pub const INT: &[Native] = natives!(slot "int.slot" $($table)*);
        pub const FLOAT: &[Native] = natives!(slot "float.slot" $($table)*);
        pub const STR: &[Native] = natives!(slot "str.slot" $($table)*);
        pub const BYTES: &[Native] = natives!(slot "bytes.slot" $($table)*);
        pub const BYTE_ARRAY: &[Native] = natives!(slot "bytearray.slot" $($table)*);
        pub const MEMORY_VIEW: &[Native] = natives!(slot "memoryview.slot" $($table)*);
        pub const COMPLEX: &[Native] = natives!(slot "complex.slot" $($table)*);
        pub const LIST: &[Native] = natives!(slot "list.slot" $($table)*);
        pub const TUPLE: &[Native] = natives!(slot "tuple.slot" $($table)*);
        pub const DICT: &[Native] = natives!(slot "dict.slot" $($table)*);
        pub const SET: &[Native] = natives!(slot "set.slot" $($table)*);
        pub const FROZENSET: &[Native] = natives!(slot "frozenset.slot" $($table)*);
    };
}

macro_rules! natives {
    ($kind:ident $class:literal $($body:ident: $($name:literal)*,)*) => {
        &[$($(Native::$kind(concat!($class, ".__", $name, "__"), $body),)*)*]
    };
}

slots! {
    forward: "add" "sub" "mul" "truediv" "floordiv" "mod" "pow" "lshift" "rshift",
    forward: "and" "or" "xor" "divmod",
    reflected: "radd" "rsub" "rmul" "rtruediv" "rfloordiv" "rmod" "rpow" "rlshift" "rrshift",
    reflected: "rand" "ror" "rxor" "rdivmod",
    in_place: "iadd" "isub" "imul" "iand" "ior" "ixor",
    compare: "eq" "ne" "lt" "le" "gt" "ge",
    unary: "neg" "pos" "invert",
    truth: "bool",
    length: "len",
    contains: "contains",
    get_item: "getitem",
    set_item: "setitem",
    delete_item: "delitem",
    iterate: "iter",
    reversed: "reversed",
    next: "next",
    repr: "repr",
    str: "str",
    format: "format",
    call: "call",
}

/// The methods of `object` itself, which ignore the value inside an instance of a data type. They
/// come first among the natives, so that the shared ones above are what a lookup by name finds.
pub const OBJECT_NATIVES: &[Native] = &[
    Native::method("object.itself.__eq__", |machine, args| {
        let [left, right] = args.exactly()?;
        Ok(if machine.heap.are_one(left, right)? { Value::TRUE } else { Value::NOT_IMPLEMENTED })
    }),
    Native::method("object.itself.__repr__", |machine, args| {
        machine.delegate("_object_repr", &args.exactly::<1>()?)
    }),
    Native::method("object.itself.__str__", |machine, args| machine.repr(args.exactly::<1>()?[0])),
];

/// What `object.name` is, where that differs from the method that the built-in classes share.
pub(super) fn of_object_itself(class: Type, name: &str) -> Option<NativeId> {
    let is_distinct = class == Type::Object && matches!(name, "__eq__" | "__repr__" | "__str__");
    is_distinct.then(|| NativeId::named(&format!("object.itself.{name}"))).flatten()
}

/// Whether a built-in method of the plain `receiver` takes on the plain `other`, or leaves the
/// operation to it: `int` leaves `1 + 2.0` to `float`.
pub(super) fn accepts(heap: &Heap, receiver: Value, other: Value) -> Result<bool> {
    use crate::types::Type::*;
    Ok(match (heap.builtin_type_of(receiver)?, heap.builtin_type_of(other)?) {
        (Int | Bool | Float, Int | Bool) | (Set | FrozenSet, Set | FrozenSet) => true,
        (Complex, Int | Bool | Float) | (ByteArray, Bytes) => true,
        (ByteArray, MemoryView) | (MemoryView, Bytes | ByteArray) => true,
        (DictKeys | DictItems, Set | FrozenSet | DictKeys | DictItems) => true,
        (receiver, other) => receiver == other,
    })
}

fn own_name(args: Args<'_>) -> &'static str {
    args.name.rsplit('.').next().unwrap_or(args.name)
}

fn binary_op(args: Args<'_>) -> Result<BinaryOp> {
    let names = |each: &super::operator::Spelling| [each.forward, each.reflected, each.in_place];
    let spelling = SPELLINGS.iter().find(|each| names(each).contains(&own_name(args)));
    spelling.map(|spelling| spelling.op).ok_or_else(|| fault("an operator has no spelling"))
}

fn operate(machine: &mut Machine, args: Args<'_>, is_reflected: bool) -> Result<Value> {
    let op = binary_op(args)?;
    if op == BinaryOp::Power && args.positional.len() == 3 {
        let [receiver, other, modulus] = plain_arguments(machine, args)?;
        let other = machine.heap.plain(other)?;
        if !accepts(&machine.heap, receiver, other)? {
            return Ok(Value::NOT_IMPLEMENTED);
        }
        let (base, exponent) = if is_reflected { (other, receiver) } else { (receiver, other) };
        return machine.delegate("_power_modulo", &[base, exponent, modulus]);
    }
    let [receiver, other] = args.exactly()?;
    let (side, left, right) =
        if is_reflected { (Side::Right, other, receiver) } else { (Side::Left, receiver, other) };
    let value =
        machine.builtin_method_on(Operation { op, left, right, is_in_place: false }, side)?;
    Ok(value.unwrap_or(Value::NOT_IMPLEMENTED))
}

fn forward(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    operate(machine, args, false)
}

fn reflected(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    operate(machine, args, true)
}

fn in_place(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [receiver, other] = args.exactly()?;
    let changed = machine.builtin_in_place(binary_op(args)?, receiver, other)?;
    Ok(changed.unwrap_or(Value::NOT_IMPLEMENTED))
}

fn compare(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    use Comparison::*;
    let [receiver, other] = args.exactly()?;
    let all = [Equal, NotEqual, Less, LessOrEqual, Greater, GreaterOrEqual];
    let op = all.into_iter().find(|op| op.method() == own_name(args));
    let value = machine.builtin_compare(op.unwrap_or(Equal), receiver, other)?;
    Ok(value.unwrap_or(Value::NOT_IMPLEMENTED))
}

fn unary(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let all = [UnaryOp::Negative, UnaryOp::Positive, UnaryOp::Invert];
    let op = all.into_iter().find(|op| unary_spelling(*op).1 == own_name(args));
    let [operand] = plain_arguments(machine, args)?;
    let value = number::unary(machine, op.unwrap_or(UnaryOp::Positive), operand)?;
    value.ok_or_else(|| args.error("needs a number"))
}

/// The arguments, of which the receiver is made plain.
fn plain_arguments<const N: usize>(machine: &Machine, args: Args<'_>) -> Result<[Value; N]> {
    let mut arguments: [Value; N] = args.exactly()?;
    arguments[0] = machine.heap.plain(arguments[0])?;
    Ok(arguments)
}

fn truth(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [receiver] = plain_arguments(machine, args)?;
    machine.truth(receiver).map(Value::bool)
}

fn length(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [receiver] = plain_arguments(machine, args)?;
    let length = machine.length(receiver)?;
    machine.heap.new_int(length)
}

fn contains(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [receiver, item] = plain_arguments(machine, args)?;
    container::contains(machine, receiver, item).map(Value::bool)
}

fn get_item(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [receiver, key] = args.exactly()?;
    machine.builtin_get_item(receiver, key)
}

fn set_item(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [receiver, key, value] = plain_arguments(machine, args)?;
    container::set_item(machine, receiver, key, value).map(|()| Value::NONE)
}

fn delete_item(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [receiver, key] = plain_arguments(machine, args)?;
    container::delete_item(machine, receiver, key).map(|()| Value::NONE)
}

fn iterate(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [receiver] = plain_arguments(machine, args)?;
    container::builtin_iter(&mut machine.heap, receiver)?
        .ok_or_else(|| args.error("needs an iterable"))
}

fn reversed(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [receiver] = plain_arguments(machine, args)?;
    machine.delegate("_call", &[Value::builtin_type(Type::Reversed), receiver])
}

fn next(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [receiver] = args.exactly()?;
    machine.next_or_stop(receiver)
}

fn repr(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [receiver] = args.exactly()?;
    text::builtin_repr(machine, receiver)
}

fn str(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [receiver] = args.exactly()?;
    text::builtin_str(machine, receiver)
}

fn format(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [receiver, spec] = args.exactly()?;
    text::builtin_format(machine, receiver, spec)
}

fn call(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let positional = machine.heap.new_tuple(&args.positional[1..])?;
    let keywords = machine.dict_of(args.keywords)?;
    machine.delegate("_apply", &[args.positional[0], positional, keywords])
}
