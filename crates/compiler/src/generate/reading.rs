//! A generator expression that a builtin reads at once, as in `sum(row.qty for row in rows)`.
//!
//! Nothing else can see such a generator, so none is made. Its function does the reader's work too, in one loop.

use ruff_python_ast::{self as ast, Expr};
use waypoint_machine::bytecode::{BinaryOp, Constant, Op, Origin, Parameters};

use super::Generator;

#[derive(Clone, Copy)]
enum Reader<'a> {
    List,
    Set,
    /// Of a key and a value.
    Dict(&'a Expr, &'a Expr),
    Sum,
    /// `any` or `all`, with the truth that ends it.
    Search(bool),
}

impl<'a> Generator<'a, '_> {
    /// Writes the call if it is one of these, and says whether it was.
    pub fn reading_call(&mut self, call: &'a ast::ExprCall) -> bool {
        let ([Expr::Generator(source)], keywords) =
            (&*call.arguments.args, &call.arguments.keywords)
        else {
            return false;
        };
        let name = call.func.as_name_expr().map(|it| it.id.as_str());
        let reader = match (name.filter(|it| self.is_unshadowed(it)), &*source.elt) {
            _ if !keywords.is_empty() || !self.has_plain_builtins() => return false,
            (Some("list"), _) => Reader::List,
            (Some("set"), _) => Reader::Set,
            (Some("sum"), _) => Reader::Sum,
            (Some(name @ ("any" | "all")), _) => Reader::Search(name == "any"),
            (Some("dict"), Expr::Tuple(pair)) => match &*pair.elts {
                [key, value] if !key.is_starred_expr() && !value.is_starred_expr() => {
                    Reader::Dict(key, value)
                }
                _ => return false,
            },
            (Some("tuple" | "sorted"), _) => {
                self.expression(&call.func);
                self.read(source, Reader::List);
                self.emit(Op::Call(1));
                return true;
            }
            _ => return self.joining_call(&call.func, source),
        };
        self.read(source, reader);
        true
    }

    /// The text of `eval` and the body of a class may find other things under the names of builtins.
    fn has_plain_builtins(&self) -> bool {
        self.file.mode == crate::unit::Mode::Module
            && self.scope().kind != crate::scope::ScopeKind::Class
    }

    fn joining_call(&mut self, callee: &'a Expr, source: &'a ast::ExprGenerator) -> bool {
        let is_join = |it: &&ast::ExprAttribute| {
            it.attr.as_str() == "join" && it.value.is_string_literal_expr()
        };
        let Some(method) = callee.as_attribute_expr().filter(is_join) else { return false };
        self.expression(&method.value);
        self.attribute(method, Op::LoadMethod);
        self.read(source, Reader::List);
        self.emit(Op::CallMethod(1));
        true
    }

    fn read(&mut self, source: &'a ast::ExprGenerator, reader: Reader<'a>) {
        let parameters = Parameters { positional: 1, positional_only: 1, ..Parameters::default() };
        self.no_defaults();
        self.read_at_once = Some(self.scopes.of(source));
        self.make_function(self.scopes.of(source), parameters, None, |this| {
            this.reading_loop(source, reader)
        });
        self.iterator(&source.generators[0]);
        self.emit(Op::Call(1));
    }

    fn reading_loop(&mut self, source: &'a ast::ExprGenerator, reader: Reader<'a>) {
        let (failed, depth) = (self.frame.code.handler(0), source.generators.len() as u32);
        match reader {
            Reader::List => self.emit(Op::BuildList(0)),
            Reader::Set => self.emit(Op::BuildSet(0)),
            Reader::Dict(..) => self.emit(Op::BuildDict(0)),
            Reader::Sum => self.push(Constant::Int(0.into())),
            Reader::Search(sought) => self.push(Constant::Bool(!sought)),
        }
        self.emit(Op::LoadLocal(0));
        if let Reader::Sum = reader {
            // The total takes the iterator's variable.
            self.emit_all([Op::Copy(1), Op::StoreLocal(0)]);
        }
        let done = self.guarded(failed, |this| {
            this.loops(&source.generators, |this| {
                match reader {
                    Reader::Dict(key, value) => {
                        [key, value].into_iter().for_each(|it| this.expression(it))
                    }
                    Reader::Sum => {
                        this.emit(Op::LoadLocal(0));
                        this.expression(&source.elt);
                    }
                    _ => this.expression(&source.elt),
                }
                // What the reader itself raises does not pass through the generator.
                let handler = this.frame.code.guard.handler.take();
                this.take_item(reader, depth);
                this.frame.code.guard.handler = handler;
            })
        });
        self.bind(failed);
        self.builtin("_leaving_generator");
        self.emit_all([Op::Swap(1), Op::Call(1), Op::Reraise]);
        self.bind(done);
        if let Reader::Sum = reader {
            self.emit(Op::LoadLocal(0));
        }
        self.emit(Op::Return);
    }

    fn take_item(&mut self, reader: Reader, depth: u32) {
        match reader {
            Reader::List => self.emit(Op::ListAppend(depth)),
            Reader::Set => self.emit(Op::SetAdd(depth)),
            Reader::Dict(..) => self.emit(Op::DictSet(depth)),
            Reader::Sum => self.emit_all([Op::Binary(BinaryOp::Add), Op::StoreLocal(0)]),
            Reader::Search(sought) => {
                let other = self.label();
                self.jump(if sought { Op::JumpIfFalse } else { Op::JumpIfTrue }, other);
                if self.file.origin == Origin::Program {
                    (0..depth).for_each(|_| self.drop_iterator());
                }
                self.push(Constant::Bool(sought));
                self.emit(Op::Return);
                self.bind(other);
            }
        }
    }
}
