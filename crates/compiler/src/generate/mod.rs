//! Writes the bytecode of one file, in a single walk of its tree.
//!
//! All state that a statement needs while it runs (an iterator, an `__exit__`, an exception, a
//! value about to be returned) is an operand, and is popped when the statement is left. Whatever
//! an agent can still reach when it moves is therefore just what its source says. Rare constructs
//! are not ops, but calls of helpers in the prelude, whose names start with an underscore.

mod annotation;
mod assembler;
mod block;
mod call;
mod comprehension;
mod condition;
mod constant_sets;
mod definition;
mod display;
mod dropping;
mod expression;
mod import;
mod literal;
mod name;
mod pattern;
mod reading;
mod statement;
mod target;
mod unparse;

use std::collections::HashMap;

use ruff_python_ast::Stmt;
use ruff_text_size::{Ranged, TextRange};
use waypoint_machine::bytecode::{Code, Constant, OTHER_GLOBALS, Op, Origin, Parameters, Unit};

use crate::diagnostic::Reporter;
use crate::scope::{self, Scope, ScopeId, Scopes, Variable};
use crate::subset::Gaps;
use crate::unit::{File, Mode};
use assembler::{Assembler, Label};
use block::Block;
use constant_sets::ConstantSets;

/// Bounds a file's code, which nested `finally` blocks can make grow exponentially.
const OPS_MAX: usize = 1 << 20;

pub fn unit<'a>(
    body: &'a [Stmt],
    file: &'a File,
    scopes: &'a Scopes,
    gaps: &'a Gaps,
    reporter: &mut Reporter<'a>,
) -> Unit {
    let unit = Unit {
        name: file.module.to_owned(),
        file: file.name.to_owned(),
        source: if file.origin == Origin::Program { reporter.source } else { "" }.to_owned(),
        origin: file.origin,
        is_own: file.is_own,
        shadows_builtins: scopes.shadows_builtins,
        codes: vec![Code::default()],
        ..Unit::default()
    };
    let mut generator = Generator {
        read_at_once: None,
        file,
        scopes,
        gaps,
        postpones_annotations: crate::imports::postpones_annotations(body),
        reporter,
        unit,
        global_slots: HashMap::new(),
        code_indices: HashMap::new(),
        constant_sets: ConstantSets::of(if file.origin == Origin::Program { body } else { &[] }),
        work: 0,
        is_too_large: false,
        frame: Frame::new(scopes, scope::MODULE, 1),
    };
    let positional = if file.mode == Mode::Module { 0 } else { 2 };
    if file.mode == Mode::Module {
        generator.top_level(body)
    } else {
        generator.evaluated(body)
    }
    let parameters = Parameters { positional, ..Parameters::default() };
    generator.unit.codes[0] = Code { parameters, ..generator.frame.finish(scopes) };
    generator.unit.globals.push(OTHER_GLOBALS.to_owned());
    generator.unit
}

struct Generator<'a, 'r> {
    file: &'a File<'a>,
    scopes: &'a Scopes,
    gaps: &'a Gaps,
    reporter: &'r mut Reporter<'a>,
    postpones_annotations: bool,
    unit: Unit,
    global_slots: HashMap<String, u32>,
    /// A function in a `finally` block is compiled once, however often the block is.
    code_indices: HashMap<ScopeId, u32>,
    constant_sets: ConstantSets<'a>,
    /// Ops and statements so far, the unreachable included.
    work: usize,
    is_too_large: bool,
    frame: Frame<'a>,
    /// The latest of the generator expressions that `reading.rs` has written.
    read_at_once: Option<ScopeId>,
}

/// The code that is being written.
struct Frame<'a> {
    code: Assembler,
    /// The frame's own scope, or that of a comprehension in it.
    scope: ScopeId,
    slots: HashMap<Variable, u32>,
    has_positional_parameter: bool,
    blocks: Vec<Block<'a>>,
    /// The calls still to be written whose values only the loop or call that reads them will hold.
    temporaries: Vec<ruff_text_size::TextRange>,
}

impl Frame<'_> {
    fn new(scopes: &Scopes, scope: ScopeId, line: u32) -> Self {
        let mut code = Assembler::default();
        code.line = line;
        let slots = scopes.slots(scope).into_iter().zip(0..).collect();
        Frame {
            code,
            scope,
            slots,
            has_positional_parameter: false,
            blocks: Vec::new(),
            temporaries: Vec::new(),
        }
    }

    fn finish(self, scopes: &Scopes) -> Code {
        let scope = &scopes[self.scope];
        Code {
            name: scope.name.clone(),
            qualified_name: scope.qualified_name.clone(),
            locals: scopes.slots(self.scope).into_iter().map(|variable| variable.name).collect(),
            ..self.code.finish()
        }
    }
}

impl<'a> Generator<'a, '_> {
    fn top_level(&mut self, body: &'a [Stmt]) {
        self.push_str(self.file.own_name);
        self.store("__name__");
        self.push(definition::docstring(body).map_or(Constant::None, Constant::Str));
        self.store("__doc__");
        self.push_str(self.file.package());
        self.store("__package__");
        self.push_str(self.file.name);
        self.store("__file__");
        if self.file.is_package {
            self.push_str(&self.file.module.replace('.', "/"));
            self.emit(Op::BuildList(1));
            self.store("__path__");
        }
        self.begin_annotations();
        // `globals()` follows the order of the slots, which a function's mention of a later name must not upset.
        for name in &self.scopes.assigned_globals {
            self.global_slot(name);
        }
        self.body(body);
        self.return_none();
    }

    /// The top level of code for `eval` or `exec`.
    fn evaluated(&mut self, body: &'a [Stmt]) {
        self.make_cells();
        match (self.file.mode, body) {
            (Mode::Eval, [Stmt::Expr(only)]) if self.gaps.is_empty() => {
                self.expression(&only.value);
                return self.emit(Op::Return);
            }
            (Mode::Eval, _) if self.gaps.is_empty() => {
                self.reporter.syntax_error(TextRange::default(), "invalid syntax", "")
            }
            _ => {
                self.begin_annotations();
                if let Some(doc) = definition::docstring(body) {
                    self.push(Constant::Str(doc));
                    self.store("__doc__");
                }
                self.body(body);
            }
        }
        self.return_none();
    }

    /// An expression that stops the program.
    fn unsupported(&mut self, construct: &str) {
        self.builtin("_unsupported");
        self.push_str(construct);
        self.emit(Op::Call(1));
    }

    fn scope(&self) -> &'a Scope {
        &self.scopes[self.frame.scope]
    }

    fn emit(&mut self, op: Op) {
        self.work += 1;
        self.frame.code.emit(op);
    }

    fn emit_all<const N: usize>(&mut self, ops: [Op; N]) {
        ops.into_iter().for_each(|op| self.emit(op));
    }

    fn label(&mut self) -> Label {
        self.frame.code.label()
    }

    fn jump(&mut self, kind: fn(u32) -> Op, label: Label) {
        self.frame.code.jump(kind, label);
    }

    fn bind(&mut self, label: Label) {
        self.frame.code.bind(label);
    }

    fn depth(&self) -> u32 {
        self.frame.code.depth
    }

    fn push(&mut self, constant: Constant) {
        let index = self.frame.code.constant(constant);
        self.emit(Op::Const(index));
    }

    fn push_str(&mut self, text: &str) {
        self.push(Constant::Str(text.to_owned()));
    }

    /// Pushes a tuple of names.
    fn push_names<'n>(&mut self, names: impl Iterator<Item = &'n str>) {
        let names = names.map(|name| self.frame.code.constant(Constant::Str(name.to_owned())));
        let tuple = Constant::Tuple(names.collect());
        self.push(tuple);
    }

    fn return_none(&mut self) {
        self.push(Constant::None);
        self.emit_return();
    }

    /// Credits the ops that `generate` emits to the line on which `node` starts.
    fn at(&mut self, node: impl Ranged, generate: impl FnOnce(&mut Self)) {
        let outer = std::mem::replace(&mut self.frame.code.line, self.reporter.line(node.start()));
        generate(self);
        self.frame.code.line = outer;
    }
}
