//! List, tuple, set and dict displays.

use ruff_python_ast::{DictItem, Expr, ExprBinOp, Operator};
use waypoint_machine::bytecode::Op;

use super::Generator;

/// A longer display grows item by item, so that the operands of a frame stay few.
const ITEMS_AT_ONCE_MAX: usize = 128;

/// How many of the first items can be pushed, and gathered by one op.
fn plain_prefix(items: &[Expr]) -> usize {
    items.iter().take(ITEMS_AT_ONCE_MAX).take_while(|item| !item.is_starred_expr()).count()
}

pub fn fits_on_stack(items: &[Expr]) -> bool {
    plain_prefix(items) == items.len()
}

/// Whether they are numbers, and tuples of numbers, that CPython's compiler would compute itself.
fn are_constant_numbers(items: &[Expr]) -> bool {
    let mut pending: Vec<&Expr> = items.iter().collect();
    while let Some(item) = pending.pop() {
        match item {
            Expr::NumberLiteral(_) | Expr::BooleanLiteral(_) => {}
            Expr::UnaryOp(unary) => pending.push(&unary.operand),
            Expr::BinOp(binary) if is_too_large_to_fold(binary) => return false,
            Expr::BinOp(binary) => pending.extend([&*binary.left, &*binary.right]),
            Expr::Tuple(tuple) => pending.extend(&tuple.elts),
            _ => return false,
        }
    }
    true
}

fn is_too_large_to_fold(binary: &ExprBinOp) -> bool {
    const BITS_MAX: u64 = 128;
    let small = |it: &Expr| it.as_number_literal_expr()?.value.as_int()?.as_u64();
    let Some((left, right)) = small(&binary.left).zip(small(&binary.right)) else { return false };
    let bits = u64::from(u64::BITS - left.leading_zeros());
    match binary.op {
        Operator::Pow => bits.saturating_mul(right) > BITS_MAX,
        Operator::LShift => bits.saturating_add(right) > BITS_MAX,
        _ => false,
    }
}

impl<'a> Generator<'a, '_> {
    /// A list of the `pushed` operands on top, and then `items`.
    pub fn list(&mut self, pushed: u32, items: &'a [Expr]) {
        let (first, rest) = items.split_at(plain_prefix(items));
        first.iter().for_each(|item| self.expression(item));
        self.emit(Op::BuildList(pushed + first.len() as u32));
        for item in rest {
            if let Expr::Starred(starred) = item {
                self.combine("_extend", |this| this.expression(&starred.value));
            } else {
                self.expression(item);
                self.emit(Op::ListAppend(0));
            }
        }
    }

    pub fn tuple(&mut self, items: &'a [Expr]) {
        if fits_on_stack(items) {
            items.iter().for_each(|item| self.expression(item));
            self.emit(Op::BuildTuple(items.len() as u32));
        } else {
            self.builtin("tuple");
            self.list(0, items);
            self.emit(Op::Call(1));
        }
    }

    /// The order of a set of numbers depends on how it was built, so this builds it as CPython does.
    pub fn set(&mut self, items: &'a [Expr]) {
        if items.len() > 2 && are_constant_numbers(items) {
            self.builtin("set");
            self.constant_frozenset(items);
            self.emit(Op::Call(1));
        } else {
            self.set_by_adding(items);
        }
    }

    /// What a `for` iterates over.
    pub fn iterable(&mut self, source: &'a Expr) {
        self.expect_temporary(source);
        match source {
            Expr::Set(set) if are_constant_numbers(&set.elts) => self.constant_frozenset(&set.elts),
            _ => self.expression(source),
        }
    }

    fn constant_frozenset(&mut self, items: &'a [Expr]) {
        self.builtin("_constant_frozenset");
        let items = self.constant_sets.first_like(items);
        self.tuple(items);
        self.emit(Op::Call(1));
    }

    pub fn set_by_adding(&mut self, items: &'a [Expr]) {
        let (first, rest) = items.split_at(plain_prefix(items));
        first.iter().for_each(|item| self.expression(item));
        self.emit(Op::BuildSet(first.len() as u32));
        for item in rest {
            if let Expr::Starred(starred) = item {
                self.combine("_set_extend", |this| this.expression(&starred.value));
            } else {
                self.expression(item);
                self.emit(Op::SetAdd(0));
            }
        }
    }

    pub fn dict(&mut self, items: &'a [DictItem]) {
        let plain = items.iter().take(ITEMS_AT_ONCE_MAX).take_while(|item| item.key.is_some());
        let (first, rest) = items.split_at(plain.count());
        first.iter().for_each(|item| self.pair(item));
        self.emit(Op::BuildDict(first.len() as u32));
        for item in rest {
            if item.key.is_some() {
                self.pair(item);
                self.emit(Op::DictSet(0));
            } else {
                self.combine("_merge", |this| this.expression(&item.value));
            }
        }
    }

    /// Replaces the top operand with `helper(top, more)`.
    pub fn combine(&mut self, helper: &str, more: impl FnOnce(&mut Self)) {
        self.builtin(helper);
        self.emit(Op::Swap(1));
        more(self);
        self.emit(Op::Call(2));
    }

    fn pair(&mut self, item: &'a DictItem) {
        self.expression_or_none(item.key.as_ref());
        self.expression(&item.value);
    }
}
