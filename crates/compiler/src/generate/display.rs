//! List, tuple, set and dict displays.

use ruff_python_ast::{DictItem, Expr};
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

    pub fn collection(&mut self, items: &'a [Expr], build: fn(u32) -> Op, class: &str) {
        if fits_on_stack(items) {
            items.iter().for_each(|item| self.expression(item));
            self.emit(build(items.len() as u32));
        } else {
            self.builtin(class);
            self.list(0, items);
            self.emit(Op::Call(1));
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
