//! Expressions. Each leaves exactly one operand.

use ruff_python_ast::{self as ast, Expr, Operator};
use waypoint_machine::bytecode::{BinaryOp, Constant, Op, UnaryOp};

use super::Generator;
use super::literal::is_constant;

impl<'a> Generator<'a, '_> {
    pub fn expression(&mut self, node: &'a Expr) {
        self.at(node, |this| this.evaluate(node));
    }

    pub fn expression_or_none(&mut self, node: Option<&'a Expr>) {
        match node {
            Some(node) => self.expression(node),
            None => self.push(Constant::None),
        }
    }

    fn evaluate(&mut self, node: &'a Expr) {
        match node {
            _ if is_constant(node) => {
                let constant = self.constant(node);
                self.push(constant);
            }
            Expr::Name(name) => self.load(name),
            Expr::Named(named) => {
                self.expression(&named.value);
                self.emit(Op::Copy(0));
                self.assign(&named.target);
            }
            Expr::Attribute(attribute) => {
                self.expression(&attribute.value);
                self.attribute(attribute, Op::GetAttr);
            }
            Expr::Subscript(subscript) => {
                self.container_and_key(subscript);
                self.emit(Op::GetItem);
            }
            Expr::Slice(slice) => {
                for bound in [&slice.lower, &slice.upper, &slice.step] {
                    self.expression_or_none(bound.as_deref());
                }
                self.emit(Op::BuildSlice);
            }
            Expr::UnaryOp(unary) => self.unary(unary),
            Expr::BinOp(binary) => {
                self.expression(&binary.left);
                self.expression(&binary.right);
                self.emit(Op::Binary(binary_op(binary.op)));
            }
            Expr::BoolOp(operation) => self.and_or(operation),
            Expr::Compare(compare) => self.comparison(compare),
            Expr::If(choice) => self.conditional(choice),
            Expr::Call(call) => self.call(call),
            Expr::Lambda(lambda) => self.lambda(lambda),
            Expr::FString(string) => self.f_string(string),
            Expr::List(list) => self.list(0, &list.elts),
            Expr::Tuple(tuple) => self.tuple(&tuple.elts),
            Expr::Set(set) => self.set(&set.elts),
            Expr::Dict(dict) => self.dict(&dict.items),
            Expr::ListComp(list) => self.list_comprehension(list),
            Expr::SetComp(set) => self.set_comprehension(set),
            Expr::DictComp(dict) => self.dict_comprehension(dict),
            Expr::Generator(generator) => self.generator_expression(generator),
            Expr::Yield(yielded) => {
                self.expression_or_none(yielded.value.as_deref());
                self.emit_yield();
            }
            Expr::YieldFrom(source) => self.yield_from(&source.value),
            Expr::Starred(starred) => {
                let remedy = "put it in a list, or add a comma to make a tuple";
                self.reporter.syntax_error(node, "can't use starred expression here", remedy);
                self.expression(&starred.value);
            }
            _ => {
                self.reporter.unsupported(node, "this kind of expression", "");
                self.push(Constant::None);
            }
        }
    }

    /// In a chain of calls over several lines, an error belongs to the line of the name.
    pub fn attribute(&mut self, attribute: &ast::ExprAttribute, op: fn(u32) -> Op) {
        let name = self.attribute_name(&attribute.attr);
        self.at(&attribute.attr, |this| this.emit(op(name)));
    }

    pub fn container_and_key(&mut self, subscript: &'a ast::ExprSubscript) {
        self.expression(&subscript.value);
        self.expression(&subscript.slice);
    }

    fn unary(&mut self, unary: &'a ast::ExprUnaryOp) {
        self.expression(&unary.operand);
        self.emit(match unary.op {
            ast::UnaryOp::Not => Op::Not,
            ast::UnaryOp::Invert => Op::Unary(UnaryOp::Invert),
            ast::UnaryOp::UAdd => Op::Unary(UnaryOp::Positive),
            ast::UnaryOp::USub => Op::Unary(UnaryOp::Negative),
        });
    }

    /// What is thrown in at the `Yield` is passed on to the iterator, by a handler for that one op.
    fn yield_from(&mut self, source: &'a Expr) {
        self.expect_temporary(source);
        self.expression(source);
        self.emit(Op::GetIter);
        let (thrown, done) = (self.frame.code.handler(self.depth()), self.label());
        self.push(Constant::None);
        let send = self.frame.code.here();
        self.jump(Op::Send, done);
        let pass_on = self.frame.code.here();
        self.guarded(thrown, Self::emit_yield);
        self.jump(Op::Jump, send);
        self.bind(thrown);
        self.jump(Op::Throw, done);
        self.jump(Op::Jump, pass_on);
        self.bind(done);
    }
}

pub fn binary_op(operator: Operator) -> BinaryOp {
    match operator {
        Operator::Add => BinaryOp::Add,
        Operator::Sub => BinaryOp::Subtract,
        Operator::Mult => BinaryOp::Multiply,
        Operator::MatMult => BinaryOp::MatrixMultiply,
        Operator::Div => BinaryOp::Divide,
        Operator::FloorDiv => BinaryOp::FloorDivide,
        Operator::Mod => BinaryOp::Modulo,
        Operator::Pow => BinaryOp::Power,
        Operator::LShift => BinaryOp::ShiftLeft,
        Operator::RShift => BinaryOp::ShiftRight,
        Operator::BitAnd => BinaryOp::And,
        Operator::BitOr => BinaryOp::Or,
        Operator::BitXor => BinaryOp::Xor,
    }
}
