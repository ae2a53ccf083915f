//! `match` statements, lowered to tests, unpacking and the prelude's `_match_*` helpers.
//!
//! A pattern consumes the operand on top, or fails with any number of operands left over. What it
//! captures waits in hidden slots, because a case that fails must bind nothing.

use ruff_python_ast::visitor::{self, Visitor};
use ruff_python_ast::{self as ast, Identifier, Pattern, Singleton};
use waypoint_machine::bytecode::{Comparison, Constant, Op};

use super::{Generator, Label};
use crate::scope::{self, Variable};

/// Where a pattern goes when it fails: a label for each number of operands above `depth`.
struct Failures {
    depth: u32,
    labels: Vec<Label>,
}

impl Failures {
    fn above(depth: u32) -> Failures {
        Failures { depth, labels: Vec::new() }
    }
}

impl<'a> Generator<'a, '_> {
    pub fn match_statement(&mut self, choice: &'a ast::StmtMatch) {
        let done = self.label();
        self.expression(&choice.subject);
        for case in &choice.cases {
            self.at(case, |this| this.case(case, done));
        }
        self.emit(Op::Pop);
        self.bind(done);
    }

    /// Goes to `done` if it takes the subject on top, and else leaves that to what follows.
    fn case(&mut self, case: &'a ast::MatchCase, done: Label) {
        let mut names = Names(Vec::new());
        names.visit_pattern(&case.pattern);
        let (mut failures, next) = (Failures::above(self.depth()), self.label());
        self.emit(Op::Copy(0));
        self.pattern(&case.pattern, &mut failures);
        for name in &names.0 {
            self.captured(name, Op::LoadLocal);
            self.captured(name, Op::ClearLocal);
            self.store(name);
        }
        case.guard.iter().for_each(|guard| self.branch(guard, false, next));
        self.emit(Op::Pop);
        self.body(&case.body);
        self.jump(Op::Jump, done);
        self.recover(failures);
        names.0.iter().for_each(|name| self.captured(name, Op::ClearLocal));
        self.bind(next);
    }

    fn pattern(&mut self, pattern: &'a Pattern, failures: &mut Failures) {
        match pattern {
            Pattern::MatchValue(expected) => {
                self.expression(&expected.value);
                self.emit(Op::Compare(Comparison::Equal));
                self.fail_unless(failures);
            }
            Pattern::MatchSingleton(expected) => {
                self.push(match expected.value {
                    Singleton::None => Constant::None,
                    truth => Constant::Bool(truth == Singleton::True),
                });
                self.emit(Op::Is(false));
                self.fail_unless(failures);
            }
            Pattern::MatchAs(named) => {
                if let Some(inner) = &named.pattern {
                    self.emit(Op::Copy(0));
                    self.pattern(inner, failures);
                }
                self.capture(named.name.as_ref());
            }
            Pattern::MatchStar(rest) => self.capture(rest.name.as_ref()),
            Pattern::MatchOr(choice) => self.alternatives(&choice.patterns, failures),
            Pattern::MatchSequence(sequence) => self.sequence_pattern(sequence, failures),
            Pattern::MatchMapping(mapping) => self.mapping_pattern(mapping, failures),
            Pattern::MatchClass(class) => self.class_pattern(class, failures),
        }
    }

    fn alternatives(&mut self, patterns: &'a [Pattern], failures: &mut Failures) {
        let Some((last, others)) = patterns.split_last() else { return };
        let matched = self.label();
        for pattern in others {
            let mut try_next = Failures::above(self.depth());
            self.emit(Op::Copy(0));
            self.pattern(pattern, &mut try_next);
            self.emit(Op::Pop);
            self.jump(Op::Jump, matched);
            self.recover(try_next);
        }
        self.pattern(last, failures);
        self.bind(matched);
    }

    fn sequence_pattern(
        &mut self,
        sequence: &'a ast::PatternMatchSequence,
        failures: &mut Failures,
    ) {
        let count = sequence.patterns.len();
        let star = sequence.patterns.iter().position(Pattern::is_match_star);
        self.builtin("_match_sequence");
        self.emit(Op::Copy(1));
        self.push(Constant::Int((count - usize::from(star.is_some())).into()));
        self.push(Constant::Bool(star.is_some()));
        self.emit(Op::Call(3));
        self.fail_unless(failures);
        let is_wildcard = |item: &Pattern| match item {
            Pattern::MatchAs(it) => it.name.is_none(),
            Pattern::MatchStar(it) => it.name.is_none(),
            _ => false,
        };
        let items = &sequence.patterns;
        if !items.iter().all(is_wildcard) && !star.is_some_and(|at| is_wildcard(&items[at])) {
            self.unpack(sequence, count, star);
            return items.iter().for_each(|item| self.pattern(item, failures));
        }
        // As in CPython, the items that are wanted are then taken by their indices.
        for (at, item) in items.iter().enumerate().filter(|(_, item)| !is_wildcard(item)) {
            self.emit(Op::Copy(0));
            if Some(at) < star {
                self.push(Constant::Int(at.into()));
            } else {
                self.builtin("len");
                self.emit_all([Op::Copy(1), Op::Call(1)]);
                self.push(Constant::Int((count - at).into()));
                self.emit(Op::Binary(waypoint_machine::bytecode::BinaryOp::Subtract));
            }
            self.emit(Op::GetItem);
            self.pattern(item, failures);
        }
        self.emit(Op::Pop);
    }

    fn mapping_pattern(&mut self, mapping: &'a ast::PatternMatchMapping, failures: &mut Failures) {
        self.builtin("_match_mapping");
        self.emit(Op::Swap(1));
        self.list(0, &mapping.keys);
        self.push(Constant::Bool(mapping.rest.is_some()));
        self.emit(Op::Call(3));
        self.parts(mapping.keys.len() + usize::from(mapping.rest.is_some()), failures);
        mapping.patterns.iter().for_each(|value| self.pattern(value, failures));
        mapping.rest.iter().for_each(|rest| self.capture(Some(rest)));
    }

    fn class_pattern(&mut self, class: &'a ast::PatternMatchClass, failures: &mut Failures) {
        let ast::PatternArguments { patterns, keywords, .. } = &class.arguments;
        self.builtin("_match_class");
        self.emit(Op::Swap(1));
        self.expression(&class.cls);
        self.push(Constant::Int(patterns.len().into()));
        self.push_names(keywords.iter().map(|keyword| keyword.attr.as_str()));
        self.emit(Op::Call(4));
        self.parts(patterns.len() + keywords.len(), failures);
        patterns.iter().for_each(|part| self.pattern(part, failures));
        keywords.iter().for_each(|keyword| self.pattern(&keyword.pattern, failures));
    }

    /// Unpacks a helper's result, which is `None` if the subject did not match.
    fn parts(&mut self, count: usize, failures: &mut Failures) {
        self.emit(Op::Copy(0));
        self.push(Constant::None);
        self.emit(Op::Is(true));
        self.fail_unless(failures);
        self.emit(Op::Unpack(count as u32));
    }

    fn capture(&mut self, name: Option<&Identifier>) {
        match name {
            Some(name) => self.captured(name, Op::StoreLocal),
            None => self.emit(Op::Pop),
        }
    }

    fn captured(&mut self, name: &str, op: fn(u32) -> Op) {
        let hidden = Variable { scope: self.frame.scope, name: scope::hidden_name(name) };
        self.emit(op(self.frame.slots[&hidden]));
    }

    fn fail_unless(&mut self, failures: &mut Failures) {
        let left_over = (self.depth() - 1 - failures.depth) as usize;
        while failures.labels.len() <= left_over {
            failures.labels.push(self.label());
        }
        self.jump(Op::JumpIfFalse, failures.labels[left_over]);
    }

    /// Takes every failure down to the same depth.
    fn recover(&mut self, failures: Failures) {
        for (left_over, label) in failures.labels.into_iter().enumerate().rev() {
            self.bind(label);
            if left_over > 0 {
                self.emit(Op::Pop);
            }
        }
        self.frame.code.depth = failures.depth;
    }
}

/// The names that a pattern binds, in order.
struct Names<'a>(Vec<&'a Identifier>);

impl<'a> Visitor<'a> for Names<'a> {
    fn visit_pattern(&mut self, pattern: &'a Pattern) {
        match pattern {
            // Every alternative binds the same names.
            Pattern::MatchOr(choice) => self.visit_pattern(&choice.patterns[0]),
            _ => visitor::walk_pattern(self, pattern),
        }
        self.0.extend(scope::captured_name(pattern));
    }
}
