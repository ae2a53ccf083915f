//! Assignment in all its forms, and `del`.

use ruff_python_ast::{self as ast, Expr};
use ruff_text_size::Ranged;
use waypoint_machine::bytecode::Op;

use super::Generator;
use super::display::fits_on_stack;
use super::expression::binary_op;

impl<'a> Generator<'a, '_> {
    pub fn assignment(&mut self, assign: &'a ast::StmtAssign) {
        // `a, b = b, a` needs no tuple. One swap reverses two operands, or three.
        if let ([Expr::Tuple(targets)], Expr::Tuple(values)) = (&*assign.targets, &*assign.value)
            && let count @ 2..=3 = targets.elts.len()
            && values.elts.len() == count
            && fits_on_stack(&targets.elts)
            && fits_on_stack(&values.elts)
        {
            values.elts.iter().for_each(|value| self.expression(value));
            self.emit(Op::Swap(count as u32 - 1));
            return targets.elts.iter().for_each(|target| self.assign(target));
        }
        self.expression(&assign.value);
        for (index, target) in assign.targets.iter().enumerate() {
            if index + 1 < assign.targets.len() {
                self.emit(Op::Copy(0));
            }
            self.assign(target);
        }
    }

    /// Pops a value into a target.
    pub fn assign(&mut self, target: &'a Expr) {
        self.at(target, |this| match target {
            Expr::Name(name) => this.store(&name.id),
            Expr::Attribute(attribute) => {
                this.expression(&attribute.value);
                this.attribute(attribute, Op::SetAttr);
            }
            Expr::Subscript(subscript) => {
                this.container_and_key(subscript);
                this.emit(Op::SetItem);
            }
            Expr::Tuple(ast::ExprTuple { elts, .. }) | Expr::List(ast::ExprList { elts, .. }) => {
                this.unpack(target, elts.len(), elts.iter().position(Expr::is_starred_expr));
                for item in elts {
                    this.assign(item.as_starred_expr().map_or(item, |starred| &starred.value));
                }
            }
            _ => {
                this.reporter.syntax_error(target, "cannot assign to this", "");
                this.emit(Op::Pop);
            }
        });
    }

    /// Replaces an iterable with `count` operands, of which the one at `star` is a list.
    pub fn unpack(&mut self, at: impl Ranged, count: usize, star: Option<usize>) {
        let Some(star) = star else { return self.emit(Op::Unpack(count as u32)) };
        if let (Ok(before), Ok(after)) = (u8::try_from(star), u16::try_from(count - star - 1)) {
            return self.emit(Op::UnpackStar(before.into(), after));
        }
        self.reporter.syntax_error(at, "too many expressions in star-unpacking", "use slices");
        self.emit(Op::Unpack(count as u32));
    }

    pub fn augmented_assignment(&mut self, assign: &'a ast::StmtAugAssign) {
        let update = |this: &mut Self| {
            this.expression(&assign.value);
            this.emit(Op::InPlace(binary_op(assign.op)));
        };
        match &*assign.target {
            Expr::Attribute(attribute) => {
                self.expression(&attribute.value);
                self.emit(Op::Copy(0));
                self.attribute(attribute, Op::GetAttr);
                update(self);
                self.emit(Op::Swap(1));
                self.attribute(attribute, Op::SetAttr);
            }
            Expr::Subscript(subscript) => {
                self.container_and_key(subscript);
                self.emit_all([Op::Copy(1), Op::Copy(1), Op::GetItem]);
                update(self);
                self.emit_all([Op::Swap(2), Op::Swap(1), Op::SetItem]);
            }
            target => {
                self.expression(target);
                update(self);
                self.assign(target);
            }
        }
    }

    pub fn annotated_assignment(&mut self, assign: &'a ast::StmtAnnAssign) {
        match (&assign.value, &*assign.target) {
            (Some(value), target) => {
                self.expression(value);
                self.assign(target);
            }
            (None, Expr::Attribute(attribute)) => {
                self.expression(&attribute.value);
                self.emit(Op::Pop);
            }
            (None, Expr::Subscript(subscript)) => {
                self.container_and_key(subscript);
                self.emit_all([Op::Pop, Op::Pop]);
            }
            (None, _) => {}
        }
        self.annotate_variable(assign);
    }

    pub fn delete_target(&mut self, target: &'a Expr) {
        match target {
            Expr::Name(name) => self.delete(&name.id),
            Expr::Attribute(attribute) => {
                self.expression(&attribute.value);
                self.attribute(attribute, Op::DeleteAttr);
            }
            Expr::Subscript(subscript) => {
                self.container_and_key(subscript);
                self.emit(Op::DeleteItem);
            }
            Expr::Tuple(ast::ExprTuple { elts, .. }) | Expr::List(ast::ExprList { elts, .. }) => {
                elts.iter().for_each(|item| self.delete_target(item));
            }
            _ => self.reporter.syntax_error(target, "cannot delete this", ""),
        }
    }
}
