//! Comprehensions, which run in the frame around them, and generator expressions, which cannot.

use ruff_python_ast::{self as ast, Comprehension};
use waypoint_machine::bytecode::{Op, Parameters};

use super::{Generator, Label};
use crate::scope::ScopeId;

impl<'a> Generator<'a, '_> {
    pub fn list_comprehension(&mut self, list: &'a ast::ExprListComp) {
        self.emit(Op::BuildList(0));
        self.inline(self.scopes.of(list), &list.generators, |this| {
            this.expression(&list.elt);
            this.emit(Op::ListAppend(list.generators.len() as u32));
        });
    }

    pub fn set_comprehension(&mut self, set: &'a ast::ExprSetComp) {
        self.emit(Op::BuildSet(0));
        self.inline(self.scopes.of(set), &set.generators, |this| {
            this.expression(&set.elt);
            this.emit(Op::SetAdd(set.generators.len() as u32));
        });
    }

    pub fn dict_comprehension(&mut self, dict: &'a ast::ExprDictComp) {
        self.emit(Op::BuildDict(0));
        self.inline(self.scopes.of(dict), &dict.generators, |this| {
            this.expression_or_none(dict.key.as_deref());
            this.expression(&dict.value);
            this.emit(Op::DictSet(dict.generators.len() as u32));
        });
    }

    pub fn generator_expression(&mut self, generator: &'a ast::ExprGenerator) {
        let parameters = Parameters { positional: 1, positional_only: 1, ..Parameters::default() };
        self.no_defaults();
        self.make_function(self.scopes.of(generator), parameters, None, |this| {
            this.emit(Op::LoadLocal(0));
            let done = this.loops(&generator.generators, |this| {
                this.expression(&generator.elt);
                this.emit_all([Op::Yield, Op::Pop]);
            });
            this.bind(done);
            this.return_none();
        });
        self.iterator(&generator.generators[0]);
        self.emit(Op::Call(1));
        self.note_if_temporary(generator);
    }

    /// The variables are unbound however the comprehension ends: its next run needs cells of its
    /// own, and an agent that moves must not take their last values along.
    fn inline(&mut self, scope: ScopeId, clauses: &'a [Comprehension], add: impl Fn(&mut Self)) {
        let failed = self.frame.code.handler(self.depth());
        self.iterator(&clauses[0]);
        let outer = std::mem::replace(&mut self.frame.scope, scope);
        self.make_cells();
        let done = self.guarded(failed, |this| this.loops(clauses, add));
        self.bind(failed);
        self.clear_variables();
        self.emit(Op::Reraise);
        self.bind(done);
        self.clear_variables();
        self.frame.scope = outer;
    }

    fn clear_variables(&mut self) {
        for variable in self.scopes.variables(self.frame.scope) {
            self.emit(Op::ClearLocal(self.frame.slots[&variable]));
        }
    }

    pub fn iterator(&mut self, clause: &'a Comprehension) {
        self.iterable(&clause.iter);
        self.emit(Op::GetIter);
    }

    /// Nested loops, the first of them over the iterator on top. They leave by the returned label.
    pub fn loops(&mut self, clauses: &'a [Comprehension], innermost: impl Fn(&mut Self)) -> Label {
        let done = self.label();
        let mut next = done;
        for (index, clause) in clauses.iter().enumerate() {
            if index > 0 {
                self.iterator(clause);
            }
            let exhausted = std::mem::replace(&mut next, self.frame.code.here());
            self.jump(Op::ForIter, exhausted);
            self.assign(&clause.target);
            clause.ifs.iter().for_each(|test| self.branch(test, false, next));
        }
        innermost(self);
        self.jump(Op::Jump, next);
        done
    }
}
