//! Which variable each name means, and where each variable lives.
//!
//! A *scope* is a region of the source in which names are bound. A *frame* is what the machine
//! makes for a call. They differ for list, set and dict comprehensions, which are scopes but run in
//! the frame around them: that saves a call, and a closure for every variable that they use. So a
//! variable is named by its scope and its name, and a frame has a slot for the variables of all
//! its scopes.
//!
//! [`collect`] notes what each scope binds and uses. Then every use is resolved: a variable that is
//! used from another frame becomes a cell, which each frame in between captures.

mod collect;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::{Index, IndexMut};

use ruff_python_ast::{Expr, Identifier, Pattern, Stmt};
use ruff_text_size::{Ranged, TextRange};

use crate::diagnostic::Reporter;
use crate::unit::{File, Mode};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ScopeId(usize);

pub const MODULE: ScopeId = ScopeId(0);

/// The variable through which methods find the class that they were written in.
pub const CLASS_CELL: &str = "__class__";

/// The two parameters of code for `eval` or `exec`. No pattern can capture a keyword, and so take their slots.
pub const GLOBALS: &str = ".global";
pub const LOCALS: &str = ".nonlocal";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScopeKind {
    Module,
    Class,
    Function,
    GeneratorExpression,
    /// It has no frame of its own.
    Comprehension,
}

/// What a name is known to hold, as far as the rule against a bare `go` cares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holds {
    Go,
    WaypointModule,
    Anything,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Variable {
    pub scope: ScopeId,
    pub name: String,
}

pub struct Scope {
    pub kind: ScopeKind,
    pub parent: ScopeId,
    /// The scope whose frame it runs in: its own, unless it is a comprehension.
    pub frame: ScopeId,
    pub name: String,
    pub qualified_name: String,
    pub is_generator: bool,
    pub is_async: bool,
    pub has_annotations: bool,
    /// A module's are its globals, and a class's are the keys of its namespace.
    pub bound: BTreeMap<String, Holds>,
    /// Those of its variables that have slots, parameters first.
    pub variables: Vec<String>,
    /// Those of its variables that another frame uses.
    pub cells: BTreeSet<String>,
    /// The variables of other frames that this frame needs.
    pub captures: BTreeSet<Variable>,
    /// The comprehensions that run in this frame.
    pub inlined: Vec<ScopeId>,
    /// The innermost class around it, which its private names belong to.
    class_name: Option<String>,
    used: BTreeSet<String>,
    nonlocal: BTreeMap<String, TextRange>,
    pub global: BTreeSet<String>,
}

impl Scope {
    /// Inside `class C`, the name `__x` means `_C__x`.
    pub fn mangle<'n>(&self, name: &'n str) -> Cow<'n, str> {
        let class = self.class_name.as_deref().unwrap_or("").trim_start_matches('_');
        if class.is_empty() || !name.starts_with("__") || name.ends_with("__") {
            return name.into();
        }
        format!("_{class}{name}").into()
    }
}

/// Where the value of a name is kept.
pub enum Home {
    Variable(Variable),
    /// The namespace of the class whose body is running.
    Namespace,
    /// The module's globals, or else the builtins.
    Global,
}

#[derive(Default)]
pub struct Scopes {
    /// Whether the file may get globals that it does not name, by `import *` or through `globals()`.
    pub shadows_builtins: bool,
    /// The names that the top level assigns, in the order of the source.
    pub assigned_globals: Vec<String>,
    all: Vec<Scope>,
    by_node: HashMap<TextRange, ScopeId>,
}

pub fn analyse(body: &[Stmt], file: &File, reporter: &mut Reporter) -> Scopes {
    let mut scopes = collect::collect(body, file, reporter);
    if file.mode != Mode::Module {
        scopes[MODULE].variables.splice(..0, [GLOBALS.to_owned(), LOCALS.to_owned()]);
    }
    for id in (0..scopes.all.len()).map(ScopeId) {
        if file.mode != Mode::Module {
            scopes.reach(id, Variable { scope: MODULE, name: GLOBALS.to_owned() });
        }
        for (name, at) in &scopes[id].nonlocal {
            if !matches!(scopes.home(id, name), Home::Variable(_)) {
                let remedy = "`nonlocal` names a variable of a function around this one";
                reporter.syntax_error(
                    at,
                    format!("no binding for nonlocal '{name}' found"),
                    remedy,
                );
            }
        }
        let names = scopes[id].used.iter().chain(scopes[id].nonlocal.keys());
        let homes: Vec<Home> = names.map(|name| scopes.home(id, name)).collect();
        for home in homes {
            if let Home::Variable(variable) = home {
                scopes.reach(id, variable);
            }
        }
    }
    scopes
}

/// The name of a slot that the compiler has invented, which no name of the program can mean.
pub fn hidden_name(name: &str) -> String {
    format!(".{name}")
}

/// The name that a pattern binds itself, rather than through its parts.
pub fn captured_name(pattern: &Pattern) -> Option<&Identifier> {
    match pattern {
        Pattern::MatchAs(pattern) => pattern.name.as_ref(),
        Pattern::MatchStar(pattern) => pattern.name.as_ref(),
        Pattern::MatchMapping(pattern) => pattern.rest.as_ref(),
        _ => None,
    }
}

impl Scopes {
    /// In text for `exec`, a function's `global` holds for the top level too.
    pub fn declares_global(&self, name: &str) -> bool {
        self.all.iter().any(|it| it.global.contains(name))
    }

    /// The scope that a `def`, a `class`, a `lambda` or a comprehension opens.
    pub fn of(&self, node: impl Ranged) -> ScopeId {
        self.by_node[&node.range()]
    }

    /// The name must have been mangled.
    pub fn home(&self, from: ScopeId, name: &str) -> Home {
        let mut id = from;
        while id != MODULE {
            let scope = &self[id];
            let variable = || Home::Variable(Variable { scope: id, name: name.to_owned() });
            match scope.kind {
                ScopeKind::Class if id != from && name == CLASS_CELL => return variable(),
                // The scopes inside a class do not see its namespace.
                ScopeKind::Class if id != from => {}
                _ if scope.global.contains(name) => break,
                ScopeKind::Class if scope.bound.contains_key(name) => return Home::Namespace,
                _ if scope.bound.contains_key(name) => return variable(),
                _ => {}
            }
            id = scope.parent;
        }
        Home::Global
    }

    pub fn expression_holds(&self, from: ScopeId, expression: &Expr) -> Holds {
        match expression {
            Expr::Name(name) => {
                let name = self[from].mangle(&name.id);
                let owner = match self.home(from, &name) {
                    Home::Variable(variable) => variable.scope,
                    Home::Namespace => from,
                    Home::Global => MODULE,
                };
                self[owner].bound.get(&*name).copied().unwrap_or(Holds::Anything)
            }
            Expr::Attribute(attribute)
                if attribute.attr.as_str() == "go"
                    && self.expression_holds(from, &attribute.value) == Holds::WaypointModule =>
            {
                Holds::Go
            }
            _ => Holds::Anything,
        }
    }

    pub fn is_cell(&self, variable: &Variable) -> bool {
        self[variable.scope].cells.contains(&variable.name)
    }

    /// What each slot of a frame holds.
    pub fn slots(&self, frame: ScopeId) -> Vec<Variable> {
        let scopes = std::iter::once(frame).chain(self[frame].inlined.iter().copied());
        let own = scopes.flat_map(|scope| self.variables(scope));
        own.chain(self[frame].captures.iter().cloned()).collect()
    }

    pub fn variables(&self, scope: ScopeId) -> impl Iterator<Item = Variable> {
        self[scope].variables.iter().map(move |name| Variable { scope, name: name.clone() })
    }

    /// Makes a variable available to a scope that uses it.
    fn reach(&mut self, from: ScopeId, variable: Variable) {
        let owner = &mut self[variable.scope];
        let owner_frame = owner.frame;
        if owner.kind == ScopeKind::Class && owner.cells.insert(CLASS_CELL.to_owned()) {
            owner.variables.push(CLASS_CELL.to_owned());
        }
        let mut frame = self[from].frame;
        if frame != owner_frame {
            self[variable.scope].cells.insert(variable.name.clone());
        }
        while frame != owner_frame && self[frame].captures.insert(variable.clone()) {
            frame = self[self[frame].parent].frame;
        }
    }
}

impl Index<ScopeId> for Scopes {
    type Output = Scope;

    fn index(&self, id: ScopeId) -> &Scope {
        &self.all[id.0]
    }
}

impl IndexMut<ScopeId> for Scopes {
    fn index_mut(&mut self, id: ScopeId) -> &mut Scope {
        &mut self.all[id.0]
    }
}
