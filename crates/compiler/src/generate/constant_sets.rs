//! CPython keeps one constant for all of a file's equal sets of constants, so the first that it compiles gives its order to the others.

use std::collections::{BTreeSet, HashMap};

use ruff_python_ast::visitor::{self, Visitor};
use ruff_python_ast::{Comprehension, Expr, Operator, Stmt, UnaryOp};

#[derive(Default)]
pub struct ConstantSets<'a> {
    firsts: HashMap<BTreeSet<String>, &'a [Expr]>,
}

impl<'a> ConstantSets<'a> {
    pub fn of(body: &'a [Stmt]) -> Self {
        let mut sets = ConstantSets::default();
        sets.visit_body(body);
        sets
    }

    pub fn first_like(&self, items: &'a [Expr]) -> &'a [Expr] {
        spellings(items).and_then(|it| self.firsts.get(&it).copied()).unwrap_or(items)
    }

    /// CPython compiles the first iterable last, since it is outside the comprehension's function.
    fn comprehension(
        &mut self,
        clauses: &'a [Comprehension],
        results: impl IntoIterator<Item = &'a Expr>,
    ) {
        let Some((first, rest)) = clauses.split_first() else { return };
        first.ifs.iter().for_each(|it| self.visit_expr(it));
        rest.iter().for_each(|it| self.visit_comprehension(it));
        results.into_iter().chain([&first.iter]).for_each(|it| self.visit_expr(it));
    }
}

impl<'a> Visitor<'a> for ConstantSets<'a> {
    fn visit_expr(&mut self, expression: &'a Expr) {
        match expression {
            Expr::ListComp(it) => self.comprehension(&it.generators, [&*it.elt]),
            Expr::SetComp(it) => self.comprehension(&it.generators, [&*it.elt]),
            Expr::Generator(it) => self.comprehension(&it.generators, [&*it.elt]),
            Expr::DictComp(it) => self
                .comprehension(&it.generators, it.key.as_deref().into_iter().chain([&*it.value])),
            _ => visitor::walk_expr(self, expression),
        }
        if let Some(set) = expression.as_set_expr().filter(|it| it.len() > 2)
            && let Some(members) = spellings(&set.elts)
        {
            self.firsts.entry(members).or_insert(&set.elts);
        }
    }
}

/// For each constant, a text that it shares with exactly those that equal it. A whole float has none, for it equals an integer.
fn spellings<T: FromIterator<String>>(constants: &[Expr]) -> Option<T> {
    let spelling = |constant: &Expr| match (small_integer(constant), constant) {
        (Some(number), _) => Some(number.to_string()),
        (_, Expr::Tuple(tuple)) => {
            Some(format!("({})", spellings::<Vec<_>>(&tuple.elts)?.join(",")))
        }
        (_, Expr::NumberLiteral(it)) => {
            it.value.as_float().filter(|it| it.fract() != 0.0).map(f64::to_string)
        }
        _ => None,
    };
    constants.iter().map(spelling).collect()
}

fn small_integer(constant: &Expr) -> Option<i64> {
    match constant {
        Expr::NumberLiteral(number) => number.value.as_int()?.as_i64(),
        Expr::UnaryOp(it) if it.op == UnaryOp::USub => small_integer(&it.operand)?.checked_neg(),
        Expr::BinOp(it) => {
            let (left, right) = (small_integer(&it.left)?, small_integer(&it.right)?);
            match it.op {
                Operator::Add => left.checked_add(right),
                Operator::Sub => left.checked_sub(right),
                Operator::Mult => left.checked_mul(right),
                Operator::Pow => left.checked_pow(right.try_into().ok()?),
                Operator::LShift => left.checked_mul(2_i64.checked_pow(right.try_into().ok()?)?),
                _ => None,
            }
        }
        _ => None,
    }
}
