//! Superinstructions, chosen when a program is linked.
//!
//! A routine has one [`Fused`] for each of its ops, which does the work of that op and perhaps of
//! the next two. The ones that it covers keep their own, so a jump may land anywhere, a `pc` means
//! the same in both lists, and nothing of this is in a module or an image.

use crate::bytecode::{BinaryOp, Comparison, Conversion, Op};

/// A name says where the operands come from, in order, if not from the stack. The numbers are the
/// slots of locals and the indices of constants.
#[derive(Clone, Copy, Debug)]
pub enum Fused {
    Const(u32),
    Local(u32),
    LocalLocal(u16, u16),
    Store(u32),
    Global(u32),
    Pop,
    Copy(u32),
    Swap(u32),
    Jump(u32),
    JumpIf(bool, u32),
    ForIter,
    /// A jump to a `ForIter`, and that op.
    Loop(u32),
    Binary(BinaryOp),
    BinaryLocal(BinaryOp, u16),
    BinaryConst(BinaryOp, u16),
    BinaryLocalLocal(BinaryOp, u16, u16),
    BinaryLocalConst(BinaryOp, u16, u16),
    Compare(Comparison),
    CompareLocal(Comparison, u16),
    CompareConst(Comparison, u16),
    CompareLocalLocal(Comparison, u16, u16),
    CompareLocalConst(Comparison, u16, u16),
    /// A field of an f-string, whose spec is this constant.
    Field(u32),
    Item,
    ItemConst(u32),
    ItemLocalLocal(u16, u16),
    ItemLocalConst(u16, u16),
    Attribute(u32),
    AttributeLocal(u16, u16),
    Method(u32),
    MethodLocal(u16, u16),
    SetAttribute(u32),
    SetItem,
    ReturnLocal(u16),
    // The rest are too much work for the inner loop.
    Call(u32),
    CallMethod(u32),
    Return,
    Yield,
    Other,
}

pub fn fuse(ops: &[Op]) -> Box<[Fused]> {
    let at = |pc| match ops[pc] {
        Op::Jump(to) if matches!(ops.get(to as usize), Some(Op::ForIter(_))) => Fused::Loop(to),
        op => triple(&ops[pc..]).or_else(|| pair(&ops[pc..])).unwrap_or(single(op)),
    };
    (0..ops.len()).map(at).collect()
}

fn narrow(index: u32) -> Option<u16> {
    index.try_into().ok()
}

fn triple(ops: &[Op]) -> Option<Fused> {
    use Op::*;
    let [LoadLocal(left), second @ (LoadLocal(right) | Const(right)), third, ..] = *ops else {
        return None;
    };
    let (left, right) = (narrow(left)?, narrow(right)?);
    Some(match (second, third) {
        (Const(_), Binary(op) | InPlace(op)) => Fused::BinaryLocalConst(op, left, right),
        (Const(_), Compare(op)) => Fused::CompareLocalConst(op, left, right),
        (Const(_), GetItem) => Fused::ItemLocalConst(left, right),
        (Const(_), _) => return None,
        (_, Binary(op) | InPlace(op)) => Fused::BinaryLocalLocal(op, left, right),
        (_, Compare(op)) => Fused::CompareLocalLocal(op, left, right),
        (_, GetItem) => Fused::ItemLocalLocal(left, right),
        // The second load is better left to begin a group of its own.
        _ if begins_group(&ops[1..]) => return None,
        _ => Fused::LocalLocal(left, right),
    })
}

fn begins_group(ops: &[Op]) -> bool {
    use Op::*;
    matches!(
        ops,
        [_, GetAttr(_) | LoadMethod(_), ..]
            | [_, LoadLocal(_) | Const(_), Binary(_) | InPlace(_) | Compare(_) | GetItem, ..]
    )
}

fn pair(ops: &[Op]) -> Option<Fused> {
    use Op::*;
    Some(match *ops {
        [LoadLocal(slot), Binary(op) | InPlace(op), ..] => Fused::BinaryLocal(op, narrow(slot)?),
        [Const(index), Binary(op) | InPlace(op), ..] => Fused::BinaryConst(op, narrow(index)?),
        [LoadLocal(slot), Compare(op), ..] => Fused::CompareLocal(op, narrow(slot)?),
        [Const(index), Compare(op), ..] => Fused::CompareConst(op, narrow(index)?),
        [Const(spec), Format(Conversion::None), ..] => Fused::Field(spec),
        [Const(key), GetItem, ..] => Fused::ItemConst(key),
        [LoadLocal(slot), GetAttr(name), ..] => Fused::AttributeLocal(narrow(slot)?, narrow(name)?),
        [LoadLocal(slot), LoadMethod(name), ..] => Fused::MethodLocal(narrow(slot)?, narrow(name)?),
        [LoadLocal(slot), Return, ..] => Fused::ReturnLocal(narrow(slot)?),
        _ => return None,
    })
}

fn single(op: Op) -> Fused {
    match op {
        Op::Const(index) => Fused::Const(index),
        Op::LoadLocal(slot) => Fused::Local(slot),
        Op::StoreLocal(slot) => Fused::Store(slot),
        Op::LoadGlobal(slot) => Fused::Global(slot),
        Op::Pop => Fused::Pop,
        Op::Copy(depth) => Fused::Copy(depth),
        Op::Swap(depth) => Fused::Swap(depth),
        Op::Jump(target) => Fused::Jump(target),
        Op::JumpIfFalse(target) => Fused::JumpIf(false, target),
        Op::JumpIfTrue(target) => Fused::JumpIf(true, target),
        Op::ForIter(_) => Fused::ForIter,
        Op::Binary(op) | Op::InPlace(op) => Fused::Binary(op),
        Op::Compare(op) => Fused::Compare(op),
        Op::GetItem => Fused::Item,
        Op::GetAttr(name) => Fused::Attribute(name),
        Op::Call(count) => Fused::Call(count),
        Op::CallMethod(count) => Fused::CallMethod(count),
        Op::LoadMethod(name) => Fused::Method(name),
        Op::SetAttr(name) => Fused::SetAttribute(name),
        Op::SetItem => Fused::SetItem,
        Op::Return => Fused::Return,
        Op::Yield => Fused::Yield,
        _ => Fused::Other,
    }
}
