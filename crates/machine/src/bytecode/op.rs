//! The instruction set: one table of every op and what it does to the operand stack.
//!
//! In the comments the top of the stack is on the right. Anything rare is not an op but a call of
//! a builtin. Modules name ops by position, so new ones go at the end.

use serde::{Deserialize, Serialize};

/// What an op does to the operands if it goes on to the next op.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Effect {
    pub pops: u64,
    pub pushes: u64,
}

macro_rules! instruction_set {
    ($(
        $(#[$doc:meta])*
        $name:ident $(($($operand:ident: $kind:ty),*))? [$pops:expr => $pushes:expr]
    )*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
        pub enum Op {
            $($(#[$doc])* $name $(($($kind),*))?,)*
        }

        impl Op {
            #[allow(unused_variables)]
            #[inline]
            pub fn effect(self) -> Effect {
                match self {
                    $(Op::$name $(($($operand),*))? => Effect { pops: $pops, pushes: $pushes },)*
                }
            }
        }
    };
}

instruction_set! {
    Const(constant: u32) [0 => 1]
    LoadLocal(slot: u32) [0 => 1]
    StoreLocal(slot: u32) [1 => 0]
    /// Unbinds a slot, bound or not. `del x` is a load, a pop and a clear.
    ClearLocal(slot: u32) [0 => 0]
    /// Replaces what the slot holds, which may be nothing, with a new cell that holds it.
    MakeCell(slot: u32) [0 => 0]
    LoadCell(slot: u32) [0 => 1]
    StoreCell(slot: u32) [1 => 0]
    ClearCell(slot: u32) [0 => 0]
    /// An unbound global falls back on the builtin of its name.
    LoadGlobal(slot: u32) [0 => 1]
    StoreGlobal(slot: u32) [1 => 0]
    /// Raises `NameError` if it is unbound.
    DeleteGlobal(slot: u32) [0 => 0]

    Pop [1 => 0]
    /// Pushes the operand at `depth` again. The top is at depth 0.
    Copy(depth: u32) [u64::from(depth) + 1 => u64::from(depth) + 2]
    /// Exchanges the top with the operand at `depth`.
    Swap(depth: u32) [u64::from(depth) + 1 => u64::from(depth) + 1]

    Unary(operator: UnaryOp) [1 => 1]
    Not [1 => 1]
    Binary(operator: BinaryOp) [2 => 1]
    InPlace(operator: BinaryOp) [2 => 1]
    Compare(comparison: Comparison) [2 => 1]
    Is(negated: bool) [2 => 1]
    /// `item container`
    Contains(negated: bool) [2 => 1]

    /// `container key`
    GetItem [2 => 1]
    /// `value container key`
    SetItem [3 => 0]
    DeleteItem [2 => 0]
    /// The name is a string constant.
    GetAttr(name: u32) [1 => 1]
    /// `value object`
    SetAttr(name: u32) [2 => 0]
    DeleteAttr(name: u32) [1 => 0]
    /// `object` becomes the two operands that `CallMethod` needs below its arguments.
    LoadMethod(name: u32) [1 => 2]

    Jump(target: u32) [0 => 0]
    JumpIfFalse(target: u32) [1 => 0]
    JumpIfTrue(target: u32) [1 => 0]
    GetIter [1 => 1]
    /// Pushes the iterator's next item; or at its end pops the iterator, and jumps.
    ForIter(target: u32) [1 => 2]

    BuildList(count: u32) [u64::from(count) => 1]
    BuildTuple(count: u32) [u64::from(count) => 1]
    BuildSet(count: u32) [u64::from(count) => 1]
    /// `key value key value …`
    BuildDict(pairs: u32) [2 * u64::from(pairs) => 1]
    /// `start stop step`
    BuildSlice [3 => 1]
    /// Joins strings.
    BuildString(count: u32) [u64::from(count) => 1]
    /// `value spec`: one field of an f-string. The spec may be empty.
    Format(conversion: Conversion) [2 => 1]
    /// Pops a value, and appends it to the list that is then at `depth`.
    ListAppend(depth: u32) [u64::from(depth) + 2 => u64::from(depth) + 1]
    SetAdd(depth: u32) [u64::from(depth) + 2 => u64::from(depth) + 1]
    /// Pops `key value`, and puts them in the dict that is then at `depth`.
    DictSet(depth: u32) [u64::from(depth) + 3 => u64::from(depth) + 1]
    /// Pushes an iterable's items, the first on top.
    Unpack(count: u32) [1 => u64::from(count)]
    /// The same for `a, *rest, b`.
    UnpackStar(before: u16, after: u16) [1 => u64::from(before) + 1 + u64::from(after)]

    /// `callee argument…`
    Call(count: u32) [u64::from(count) + 1 => 1]
    /// What `LoadMethod` left, then `argument…`
    CallMethod(count: u32) [u64::from(count) + 2 => 1]
    /// `callee argument… names`, where the tuple `names` labels the last of the arguments.
    CallKeywords(count: u32) [u64::from(count) + 2 => 1]
    /// `callee positional keywords`: a list or a tuple, and a dict or `None`.
    CallSpread [3 => 1]
    /// `defaults keyword_defaults`: a tuple or `None`, and a dict or `None`. The code is named by
    /// its index in the unit.
    MakeFunction(code: u32) [2 => 1]
    Return [1 => 0]

    /// Returns this frame as a generator. It opens a generator's body, after any `MakeCell`, and
    /// is followed by a `Pop` of the first value sent.
    MakeGenerator [0 => 1]
    /// Yields a value, and later pushes the one that is sent.
    Yield [1 => 1]
    /// For `yield from`. `iterator value` becomes `iterator yielded`; or at the iterator's end it
    /// becomes `returned`, and jumps.
    Send(target: u32) [2 => 2]
    /// The same for `iterator exception`, in the handler that covers the `Yield` after a `Send`.
    Throw(target: u32) [2 => 2]

    /// Raises an exception, or a new one of a class.
    Raise [1 => 0]
    /// `exception cause`
    RaiseFrom [2 => 0]
    /// A bare `raise`.
    RaiseHandled [0 => 0]
    /// Lets an exception go on that a handler stopped, with its traceback and context untouched.
    Reraise [1 => 0]
    /// `exception classes` becomes `exception matched`.
    MatchException [2 => 2]

    /// Pushes what the function's shortcut (`library/shortcut.rs`) makes of its parameters. If it has none,
    /// or that declines, this only jumps.
    Shortcut(target: u32) [0 => 1]
}

impl Op {
    /// Where it may jump, and what it does to the operands if it does.
    pub fn jump(self) -> Option<(u32, Effect)> {
        match self {
            Op::Jump(to) | Op::JumpIfFalse(to) | Op::JumpIfTrue(to) => Some((to, self.effect())),
            Op::Shortcut(to) => Some((to, Effect { pops: 0, pushes: 0 })),
            Op::ForIter(to) => Some((to, Effect { pops: 1, pushes: 0 })),
            Op::Send(to) | Op::Throw(to) => Some((to, Effect { pops: 2, pushes: 1 })),
            _ => None,
        }
    }

    /// Whether the next op can follow this one.
    pub fn falls_through(self) -> bool {
        use Op::*;
        !matches!(self, Jump(_) | Return | Raise | RaiseFrom | RaiseHandled | Reraise)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UnaryOp {
    Negative,
    Positive,
    Invert,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BinaryOp {
    Add,
    Subtract,
    Multiply,
    MatrixMultiply,
    Divide,
    FloorDivide,
    Modulo,
    Power,
    ShiftLeft,
    ShiftRight,
    And,
    Or,
    Xor,
    /// No syntax gives this one: it is how `divmod` shares the operators' rules.
    DivMod,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Comparison {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

impl Comparison {
    pub(crate) fn symbol(self) -> &'static str {
        match self {
            Comparison::Equal => "==",
            Comparison::NotEqual => "!=",
            Comparison::Less => "<",
            Comparison::LessOrEqual => "<=",
            Comparison::Greater => ">",
            Comparison::GreaterOrEqual => ">=",
        }
    }

    /// The special method by which a class defines it.
    pub(crate) const fn method(self) -> &'static str {
        match self {
            Comparison::Equal => "__eq__",
            Comparison::NotEqual => "__ne__",
            Comparison::Less => "__lt__",
            Comparison::LessOrEqual => "__le__",
            Comparison::Greater => "__gt__",
            Comparison::GreaterOrEqual => "__ge__",
        }
    }

    /// The one that says the same with the operands exchanged.
    pub(crate) fn reflected(self) -> Comparison {
        match self {
            Comparison::Equal | Comparison::NotEqual => self,
            Comparison::Less => Comparison::Greater,
            Comparison::LessOrEqual => Comparison::GreaterOrEqual,
            Comparison::Greater => Comparison::Less,
            Comparison::GreaterOrEqual => Comparison::LessOrEqual,
        }
    }

    /// Whether it holds of operands in this order, where `None` is the disorder of a NaN.
    #[inline]
    pub fn holds(self, order: Option<std::cmp::Ordering>) -> bool {
        let Some(order) = order else { return self == Comparison::NotEqual };
        // A bit each for less, equal and greater, which takes no branch to test.
        let orders = match self {
            Comparison::Equal => 0b010,
            Comparison::NotEqual => 0b101,
            Comparison::Less => 0b100,
            Comparison::LessOrEqual => 0b110,
            Comparison::Greater => 0b001,
            Comparison::GreaterOrEqual => 0b011,
        };
        orders >> (1 - order as i8) & 1 == 1
    }
}

/// The `!s`, `!r` or `!a` of a format field.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Conversion {
    None,
    Str,
    Repr,
    Ascii,
}
