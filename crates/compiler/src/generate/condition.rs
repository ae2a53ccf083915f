//! Comparisons, `and`, `or` and `not`. Where only their truth matters they become jumps, so no
//! operand's `__bool__` is called twice.

use ruff_python_ast::{self as ast, BoolOp, CmpOp, Expr};
use waypoint_machine::bytecode::{Comparison, Op};

use super::{Generator, Label};

impl<'a> Generator<'a, '_> {
    /// Jumps to `target` if the truth of `test` is `when`, and leaves no operand either way.
    pub fn branch(&mut self, test: &'a Expr, when: bool, target: Label) {
        self.at(test, |this| match test {
            Expr::BooleanLiteral(literal) if literal.value == when => this.jump(Op::Jump, target),
            Expr::BooleanLiteral(_) => {}
            Expr::UnaryOp(unary) if unary.op == ast::UnaryOp::Not => {
                this.branch(&unary.operand, !when, target);
            }
            Expr::BoolOp(operation) => {
                let Some((last, others)) = operation.values.split_last() else { return };
                let (decisive, next) = (decisive_truth(operation), this.label());
                let decided = if decisive == when { target } else { next };
                others.iter().for_each(|operand| this.branch(operand, decisive, decided));
                this.branch(last, when, target);
                this.bind(next);
            }
            Expr::Compare(compare) if compare.ops.len() > 1 => {
                this.branch_on_chain(compare, when, target);
            }
            _ => {
                this.expression(test);
                this.jump(jump_if(when), target);
            }
        });
    }

    pub fn and_or(&mut self, operation: &'a ast::ExprBoolOp) {
        let Some((last, others)) = operation.values.split_last() else { return };
        let done = self.label();
        others.iter().for_each(|operand| self.decide(operand, decisive_truth(operation), done));
        self.expression(last);
        self.bind(done);
    }

    /// Jumps to `done` with the operand's value if its truth is `when`, and else drops it.
    fn decide(&mut self, operand: &'a Expr, when: bool, done: Label) {
        let Expr::BoolOp(operation) = operand else {
            self.expression(operand);
            self.emit(Op::Copy(0));
            self.jump(jump_if(when), done);
            return self.emit(Op::Pop);
        };
        let next = self.label();
        for (index, inner) in operation.values.iter().enumerate() {
            if decisive_truth(operation) == when || index + 1 == operation.values.len() {
                self.decide(inner, when, done);
            } else {
                self.branch(inner, !when, next);
            }
        }
        self.bind(next);
    }

    pub fn conditional(&mut self, choice: &'a ast::ExprIf) {
        let (otherwise, done, depth) = (self.label(), self.label(), self.depth());
        self.branch(&choice.test, false, otherwise);
        self.expression(&choice.body);
        self.jump(Op::Jump, done);
        self.frame.code.depth = depth;
        self.bind(otherwise);
        self.expression(&choice.orelse);
        self.bind(done);
    }

    pub fn comparison(&mut self, compare: &'a ast::ExprCompare) {
        let broken = self.label();
        self.chain(compare, |this| {
            this.emit(Op::Copy(0));
            this.jump(Op::JumpIfFalse, broken);
            this.emit(Op::Pop);
        });
        if compare.ops.len() > 1 {
            let done = self.label();
            self.jump(Op::Jump, done);
            self.bind(broken);
            self.emit_all([Op::Swap(1), Op::Pop]);
            self.bind(done);
        }
    }

    fn branch_on_chain(&mut self, compare: &'a ast::ExprCompare, when: bool, target: Label) {
        let (broken, next) = (self.label(), self.label());
        self.chain(compare, |this| this.jump(Op::JumpIfFalse, broken));
        self.jump(jump_if(when), target);
        self.jump(Op::Jump, next);
        self.bind(broken);
        self.emit(Op::Pop);
        if !when {
            self.jump(Op::Jump, target);
        }
        self.bind(next);
    }

    /// Compares each pair of `a < b < c`. After every link but the last, `test` finds the result on
    /// top of the link's right operand, and consumes it.
    fn chain(&mut self, compare: &'a ast::ExprCompare, test: impl Fn(&mut Self)) {
        self.expression(&compare.left);
        for (index, (operator, right)) in compare.ops.iter().zip(&compare.comparators).enumerate() {
            match (operator, right) {
                // Its order cannot be seen, so it is built in the quickest way.
                (ast::CmpOp::In | ast::CmpOp::NotIn, Expr::Set(set)) => {
                    self.set_by_adding(&set.elts)
                }
                _ => self.expression(right),
            }
            if index + 1 == compare.ops.len() {
                self.emit(compare_op(*operator));
            } else {
                self.emit_all([Op::Swap(1), Op::Copy(1), compare_op(*operator)]);
                test(self);
            }
        }
    }
}

/// The truth of an operand that makes the rest irrelevant.
fn decisive_truth(operation: &ast::ExprBoolOp) -> bool {
    operation.op == BoolOp::Or
}

fn jump_if(truth: bool) -> fn(u32) -> Op {
    if truth { Op::JumpIfTrue } else { Op::JumpIfFalse }
}

fn compare_op(operator: CmpOp) -> Op {
    match operator {
        CmpOp::Eq => Op::Compare(Comparison::Equal),
        CmpOp::NotEq => Op::Compare(Comparison::NotEqual),
        CmpOp::Lt => Op::Compare(Comparison::Less),
        CmpOp::LtE => Op::Compare(Comparison::LessOrEqual),
        CmpOp::Gt => Op::Compare(Comparison::Greater),
        CmpOp::GtE => Op::Compare(Comparison::GreaterOrEqual),
        CmpOp::Is => Op::Is(false),
        CmpOp::IsNot => Op::Is(true),
        CmpOp::In => Op::Contains(false),
        CmpOp::NotIn => Op::Contains(true),
    }
}
