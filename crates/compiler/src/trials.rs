//! Finds the text that installed packages would compile in an agent, as `jinja2` does for a template.
//!
//! An agent has no compiler. So the build tries the statements of the program's own functions in a machine that it then
//! throws away, and the text that they make a package compile ships. Each argument is 1 there, a hop does nothing,
//! and the other functions of `waypoint` raise. So many statements fail, and their parts are tried in their place.
//! A trial only adds to what ships.

use std::sync::Arc;

use ruff_python_ast::visitor::{self, Visitor};
use ruff_python_ast::{Expr, ExprContext, Parameter, Stmt, StmtFunctionDef};
use ruff_text_size::{Ranged, TextRange};
use waypoint_machine::bytecode::{Code, Constant, Op, Origin};

use crate::build::Builder;
use crate::diagnostic::Reporter;
use crate::load::Loader;
use crate::parse::parse;
use crate::unit::Compiled;

/// Begins the name of a module that is the text of one trial.
pub const PREFIX: &str = "<try>";

/// For all the trials of one build. One may use half of it, as a step may by default.
const FUEL: u64 = 300_000_000;
/// Each trial is compiled, so it counts as at least this.
const TRIAL_FUEL_MIN: u64 = 400_000;

/// Returns the texts and the modules that trials asked for, and that the finished builder lacked.
pub fn run(builder: Builder, loader: &mut Loader) -> Vec<Arc<Compiled>> {
    if !builder.added.iter().any(|it| may_compile(it)) {
        return Vec::new();
    }
    let (before, has_run_out) = (builder.added.clone(), loader.has_run_out);
    let mut bench = Bench { builder, loader, fuel: FUEL };
    let own = Vec::from_iter(before.iter().filter(|it| it.unit.is_own));
    for compiled in own.iter().filter(|_| before.iter().any(|it| it.unit.name == "waypoint")) {
        bench.succeeds("_stay_in_trials", &[&compiled.unit.name]);
    }
    own.iter().for_each(|it| try_functions(it, &mut bench));
    let mut found = bench.builder.added.split_off(before.len());
    found.retain(|it| !it.unit.name.starts_with(PREFIX));
    loader.has_run_out = has_run_out;
    found
}

struct Bench<'a, 'l> {
    builder: Builder,
    loader: &'a mut Loader<'l>,
    /// What is left for all trials.
    fuel: u64,
}

impl Bench<'_, '_> {
    fn succeeds(&mut self, function: &str, arguments: &[&str]) -> bool {
        let given = self.fuel.min(FUEL / 2);
        self.builder.machine.refuel(given);
        let outcome = self.builder.call(self.loader, function, arguments);
        let used = given.saturating_sub(self.builder.machine.fuel_left());
        self.fuel = self.fuel.saturating_sub(used.max(TRIAL_FUEL_MIN));
        matches!(outcome, Ok(Ok(())))
    }

    /// Whether there is no need to try the parts of this text: it ran to its end, or trials are over.
    fn settles(&mut self, text: impl Fn() -> String) -> bool {
        self.fuel == 0 || self.succeeds("_run_trial", &[&(PREFIX.to_owned() + &text())])
    }
}

/// Whether a function of this module may have text compiled that only a trial would find.
fn may_compile(compiled: &Compiled) -> bool {
    let unit = &compiled.unit;
    let is_compiler = |name: &str| matches!(name, "compile" | "eval" | "exec");
    let compiles = |code: &Code| {
        let as_global =
            |op: &Op| matches!(op, Op::LoadGlobal(it) if is_compiler(&unit.globals[*it as usize]));
        code.ops.iter().any(as_global)
            || code
                .constants
                .iter()
                .any(|it| matches!(it, Constant::Builtin(name) if is_compiler(name)))
    };
    unit.origin == Origin::Program
        && !unit.name.starts_with('<')
        // Many packages import this one, which compiles only for Python 2.
        && unit.name.rsplit('.').next() != Some("six")
        && (!unit.is_own && unit.codes.iter().skip(1).any(compiles)
            || compiled.words().any(|it| it == "get_type_hints"))
}

/// Tries each function of one of the program's own modules, and `main` first.
fn try_functions(compiled: &Compiled, bench: &mut Bench) {
    let unit = &compiled.unit;
    let Ok(module) = parse(&mut Reporter::new(&unit.file, &unit.source), true) else { return };
    let mut functions = Functions(Vec::new());
    functions.visit_body(&module.body);
    functions.0.sort_by_key(|it| it.name.as_str() != "main");
    for function in functions.0 {
        let mut locals = Locals(Vec::new());
        locals.visit_parameters(&function.parameters);
        locals.visit_body(&function.body);
        if bench.fuel > 0 && bench.succeeds("_enter_trial", &[&unit.name, &locals.0.join(" ")]) {
            Trial { source: &unit.source, bench }.visit_body(&function.body);
        }
    }
}

/// Those that are inside no other.
struct Functions<'t>(Vec<&'t StmtFunctionDef>);

impl<'t> Visitor<'t> for Functions<'t> {
    fn visit_stmt(&mut self, statement: &'t Stmt) {
        match statement {
            Stmt::FunctionDef(function) => self.0.push(function),
            _ => visitor::walk_stmt(self, statement),
        }
    }
}

struct Locals<'t>(Vec<&'t str>);

impl<'t> Visitor<'t> for Locals<'t> {
    fn visit_parameter(&mut self, parameter: &'t Parameter) {
        self.0.push(&parameter.name);
    }

    fn visit_expr(&mut self, expression: &'t Expr) {
        match expression {
            Expr::Name(name) if name.ctx == ExprContext::Store => self.0.push(&name.id),
            _ => visitor::walk_expr(self, expression),
        }
    }
}

struct Trial<'a, 'b, 'l> {
    source: &'a str,
    bench: &'a mut Bench<'b, 'l>,
}

impl Trial<'_, '_, '_> {
    fn settles_statement(&mut self, range: TextRange) -> bool {
        let source = self.source;
        self.bench.settles(|| {
            let before = source[..range.start().to_usize()].rsplit('\n').next().unwrap_or_default();
            match before.trim().is_empty() {
                true => format!("if 1:\n{before}{}", &source[range]),
                false => source[range].to_owned(),
            }
        })
    }
}

impl<'t> Visitor<'t> for Trial<'_, '_, '_> {
    fn visit_stmt(&mut self, statement: &'t Stmt) {
        let is_settled = match statement {
            Stmt::Assign(_)
            | Stmt::AnnAssign(_)
            | Stmt::ClassDef(_)
            | Stmt::For(_)
            | Stmt::Import(_)
            | Stmt::ImportFrom(_)
            | Stmt::With(_) => self.settles_statement(statement.range()),
            Stmt::FunctionDef(_) => {
                self.settles_statement(statement.range());
                false
            }
            // It has branches, of which a run would take only one, or it binds nothing.
            _ => false,
        };
        if !is_settled {
            visitor::walk_stmt(self, statement);
        }
    }

    fn visit_expr(&mut self, expression: &'t Expr) {
        let text = &self.source[expression.range()];
        if !(expression.is_call_expr() && self.bench.settles(|| format!("({text})"))) {
            visitor::walk_expr(self, expression);
        }
    }
}
