//! One walk of the tree that finds the scopes, and the names that each binds and uses.

use ruff_python_ast::visitor::{self, Visitor};
use ruff_python_ast::{self as ast, Expr, ExprContext, Pattern, Stmt};
use ruff_text_size::{Ranged, TextRange};

use waypoint_machine::bytecode::{CAUGHT, Origin, SNAPSHOT};

use super::{CLASS_CELL, Holds, MODULE, Scope, ScopeId, ScopeKind, Scopes};
use crate::diagnostic::Reporter;
use crate::subset;
use crate::unit::{File, package_of};

pub fn collect(body: &[Stmt], file: &File, reporter: &mut Reporter) -> Scopes {
    let scopes = Scopes::default();
    let mut collector = Collector {
        scopes,
        current: MODULE,
        origin: file.origin,
        postpones_annotations: crate::imports::postpones_annotations(body),
        reporter,
    };
    collector.open(ScopeKind::Module, "<module>");
    let path = file.is_package.then_some("__path__");
    for name in ["__name__", "__doc__", "__package__", "__file__"].into_iter().chain(path) {
        collector.bind(name, TextRange::default());
    }
    collector.visit_body(body);
    collector.scopes
}

struct Collector<'r, 'a> {
    scopes: Scopes,
    current: ScopeId,
    origin: Origin,
    postpones_annotations: bool,
    reporter: &'r mut Reporter<'a>,
}

impl Collector<'_, '_> {
    fn scope(&mut self) -> &mut Scope {
        &mut self.scopes[self.current]
    }

    fn open(&mut self, kind: ScopeKind, name: &str) {
        let id = ScopeId(self.scopes.all.len());
        let parent = self.scopes.all.get(self.current.0).filter(|_| self.current != MODULE);
        let qualified_name = match parent {
            None => name.to_owned(),
            Some(parent) if parent.global.contains(&*parent.mangle(name)) => name.to_owned(),
            Some(parent) if parent.kind == ScopeKind::Function => {
                format!("{}.<locals>.{name}", parent.qualified_name)
            }
            Some(parent) => format!("{}.{name}", parent.qualified_name),
        };
        let class_name = match kind {
            ScopeKind::Class => Some(name.to_owned()),
            _ => parent.and_then(|parent| parent.class_name.clone()),
        };
        let mut frame = id;
        if kind == ScopeKind::Comprehension {
            frame = self.scope().frame;
            self.scopes[frame].inlined.push(id);
        }
        self.scopes.all.push(Scope {
            kind,
            parent: self.current,
            frame,
            name: name.to_owned(),
            qualified_name,
            is_generator: kind == ScopeKind::GeneratorExpression,
            is_async: false,
            has_annotations: false,
            bound: Default::default(),
            variables: Vec::new(),
            cells: Default::default(),
            captures: Default::default(),
            inlined: Vec::new(),
            class_name,
            used: Default::default(),
            nonlocal: Default::default(),
            global: Default::default(),
        });
        self.current = id;
    }

    fn within(&mut self, node: TextRange, kind: ScopeKind, name: &str, walk: impl Fn(&mut Self)) {
        self.open(kind, name);
        self.scopes.by_node.insert(node, self.current);
        walk(self);
        self.current = self.scope().parent;
    }

    fn bind(&mut self, name: &str, at: TextRange) {
        self.bind_in(self.current, name, at, Holds::Anything);
    }

    fn bind_in(&mut self, scope: ScopeId, name: &str, at: TextRange, holds: Holds) {
        let name = self.scopes[scope].mangle(name).into_owned();
        let is_global = self.scopes[scope].global.contains(&name);
        if scope == MODULE {
            self.scopes.assigned_globals.push(name.clone());
        }
        let scope = &mut self.scopes[if is_global { MODULE } else { scope }];
        if scope.nonlocal.contains_key(&name) {
            return;
        }
        if scope.kind == ScopeKind::Class
            && self.origin == Origin::Program
            && let Some(remedy) = subset::forbidden_in_class(&name)
        {
            self.reporter.warn(at, format!("defining `{name}`"), remedy);
        }
        match scope.bound.get_mut(&name) {
            Some(earlier) if *earlier == holds => {}
            Some(earlier) => *earlier = Holds::Anything,
            None => {
                if !matches!(scope.kind, ScopeKind::Module | ScopeKind::Class) {
                    scope.variables.push(name.clone());
                }
                scope.bound.insert(name, holds);
            }
        }
    }

    fn bind_identifier(&mut self, name: &ast::Identifier) {
        self.bind(name.as_str(), name.range());
    }

    fn hidden(&mut self, name: &str) {
        let name = super::hidden_name(name);
        if !self.scope().variables.contains(&name) {
            self.scope().variables.push(name);
        }
    }

    fn note_use(&mut self, name: &str) {
        self.scopes.shadows_builtins |= name == "globals";
        let scope = self.scope();
        if name == "super" && scope.kind != ScopeKind::Class {
            scope.used.insert(CLASS_CELL.to_owned());
        }
        scope.used.insert(scope.mangle(name).into_owned());
    }

    fn function(
        &mut self,
        node: TextRange,
        name: &str,
        parameters: Option<&ast::Parameters>,
        body: impl Fn(&mut Self),
    ) {
        let named = || parameters.into_iter().flat_map(ast::Parameters::iter_non_variadic_params);
        named().filter_map(|each| each.default()).for_each(|value| self.visit_expr(value));
        let starred = parameters.into_iter().flat_map(|all| all.vararg.iter().chain(&all.kwarg));
        let mut names: Vec<_> = named().map(|each| each.name()).collect();
        names.extend(starred.map(|each| &each.name));
        self.within(node, ScopeKind::Function, name, |this| {
            for (index, name) in names.iter().enumerate() {
                this.bind_identifier(name);
                // Two names that differ in the source can be the same once they are mangled.
                if this.scope().variables.len() == index {
                    this.reporter.syntax_error(*name, format!("duplicate argument '{name}'"), "");
                }
            }
            body(this);
        });
    }

    fn class(&mut self, class: &ast::StmtClassDef) {
        class.decorator_list.iter().for_each(|each| self.visit_decorator(each));
        class.arguments.iter().for_each(|each| self.visit_arguments(each));
        self.within(class.range(), ScopeKind::Class, class.name.as_str(), |this| {
            // It holds the namespace. No pattern can capture a keyword, and so take its slot.
            this.hidden("class");
            this.bind("__module__", class.range());
            this.bind("__qualname__", class.range());
            this.bind("__doc__", class.range());
            this.visit_body(&class.body);
        });
        self.bind_identifier(&class.name);
    }

    fn comprehension(&mut self, node: &Expr, clauses: &[ast::Comprehension], results: &[&Expr]) {
        let (kind, name) = match node {
            Expr::Generator(_) => (ScopeKind::GeneratorExpression, "<genexpr>"),
            Expr::ListComp(_) => (ScopeKind::Comprehension, "<listcomp>"),
            Expr::SetComp(_) => (ScopeKind::Comprehension, "<setcomp>"),
            _ => (ScopeKind::Comprehension, "<dictcomp>"),
        };
        // The first iterable is evaluated outside.
        clauses.iter().take(1).for_each(|first| self.visit_expr(&first.iter));
        self.within(node.range(), kind, name, |this| {
            if kind == ScopeKind::GeneratorExpression {
                this.hidden("0");
            }
            for (index, clause) in clauses.iter().enumerate() {
                if index > 0 {
                    this.visit_expr(&clause.iter);
                }
                this.visit_expr(&clause.target);
                clause.ifs.iter().for_each(|test| this.visit_expr(test));
            }
            results.iter().for_each(|result| this.visit_expr(result));
        });
    }

    /// `:=` binds outside the comprehensions that it stands in.
    fn walrus(&mut self, named: &ast::ExprNamed) {
        self.visit_expr(&named.value);
        let Expr::Name(target) = &*named.target else { return };
        let mut owner = self.current;
        while let ScopeKind::Comprehension | ScopeKind::GeneratorExpression =
            self.scopes[owner].kind
        {
            owner = self.scopes[owner].parent;
        }
        if owner != self.current && self.scopes[owner].kind == ScopeKind::Class {
            let message = "`:=` within a comprehension cannot be used in a class body";
            self.reporter.syntax_error(named, message, "move it into a function");
        }
        self.bind_in(owner, &target.id, target.range(), Holds::Anything);
        self.note_use(&target.id);
    }

    fn nonlocal(&mut self, identifier: &ast::Identifier) {
        let scope = &mut self.scopes[self.current];
        let name = scope.mangle(identifier.as_str()).into_owned();
        if scope.kind == ScopeKind::Module {
            let message = "nonlocal declaration not allowed at module level";
            self.reporter.syntax_error(identifier, message, "remove it");
        } else if scope.global.contains(&name) {
            let message = format!("name '{name}' is nonlocal and global");
            self.reporter.syntax_error(identifier, message, "remove one of the declarations");
        } else if scope.bound.contains_key(&name) || scope.used.contains(&name) {
            let message = format!("name '{name}' is used or bound before its nonlocal declaration");
            self.reporter.syntax_error(identifier, message, "declare it first in the function");
        } else {
            scope.nonlocal.insert(name, identifier.range());
        }
    }

    fn global(&mut self, identifier: &ast::Identifier) {
        let scope = &mut self.scopes[self.current];
        let name = scope.mangle(identifier.as_str()).into_owned();
        if scope.kind == ScopeKind::Module {
            // Every name here is global already, except in code for `exec`.
            scope.global.insert(name);
        } else if scope.nonlocal.contains_key(&name) {
            let message = format!("name '{name}' is nonlocal and global");
            self.reporter.syntax_error(identifier, message, "remove one of the declarations");
        } else if scope.bound.contains_key(&name) || scope.used.contains(&name) {
            let message = format!("name '{name}' is used or bound before its global declaration");
            self.reporter.syntax_error(identifier, message, "declare it first in the function");
        } else {
            scope.global.insert(name);
        }
    }

    fn annotated(&mut self, assign: &ast::StmtAnnAssign) {
        let scope = &mut self.scopes[self.current];
        if let Expr::Name(name) = &*assign.target
            && scope.nonlocal.contains_key(&*scope.mangle(&name.id))
        {
            let message = format!("annotated name '{}' can't be nonlocal", name.id);
            self.reporter.syntax_error(name, message, "annotate it where it is first bound");
        }
        if let Expr::Name(name) = &*assign.target
            && scope.kind != ScopeKind::Module
            && scope.global.contains(&*scope.mangle(&name.id))
        {
            let message = format!("annotated name '{}' can't be global", name.id);
            self.reporter.syntax_error(name, message, "annotate it at the top level");
        }
        let is_kept = matches!(scope.kind, ScopeKind::Class | ScopeKind::Module);
        if is_kept {
            scope.has_annotations = true;
            self.bind("__annotations__", assign.range());
        }
        if assign.simple || assign.value.is_some() || !assign.target.is_name_expr() {
            self.visit_expr(&assign.target);
        }
        assign.value.iter().for_each(|value| self.visit_expr(value));
        if is_kept && !self.postpones_annotations {
            self.visit_expr(&assign.annotation);
        }
    }

    fn import(&mut self, alias: &ast::Alias) {
        let module = alias.name.as_str();
        let package = package_of(module);
        let name = alias.asname.as_ref().map_or(package, ast::Identifier::as_str);
        let holds = if module == "waypoint" { Holds::WaypointModule } else { Holds::Anything };
        self.bind_in(self.current, name, alias.range(), holds);
    }

    fn import_from(&mut self, module: &str, alias: &ast::Alias) {
        let holds = |name: &str| match (module, name) {
            ("waypoint", "go") => Holds::Go,
            _ => Holds::Anything,
        };
        if alias.name.as_str() != "*" {
            let name = alias.asname.as_ref().unwrap_or(&alias.name);
            return self.bind_in(self.current, name, alias.range(), holds(&alias.name));
        }
        if self.current != MODULE {
            let remedy = "import the names that you need";
            self.reporter.syntax_error(alias, "import * only allowed at module level", remedy);
        }
        self.scopes.shadows_builtins = true;
        if module == "waypoint" {
            self.bind_in(self.current, "go", alias.range(), Holds::Go);
        }
    }

    fn yields(&mut self, at: TextRange) {
        let message = match self.scope().kind {
            ScopeKind::Function => {
                self.scope().is_generator = true;
                return;
            }
            ScopeKind::Module | ScopeKind::Class => "'yield' outside function",
            _ => "'yield' inside a comprehension or a generator expression",
        };
        self.reporter.syntax_error(at, message, "write a generator with `def` and a loop");
    }
}

impl<'t> Visitor<'t> for Collector<'_, '_> {
    fn visit_stmt(&mut self, statement: &'t Stmt) {
        if matches!(statement, Stmt::Try(_) | Stmt::With(_))
            && self.origin == Origin::Program
            && self.scope().kind == ScopeKind::Function
        {
            self.hidden(CAUGHT.trim_start_matches('.'));
        }
        match statement {
            Stmt::FunctionDef(def) => {
                def.decorator_list.iter().for_each(|each| self.visit_decorator(each));
                if !self.postpones_annotations {
                    let annotations = def.parameters.iter().filter_map(|each| each.annotation());
                    annotations.chain(def.returns.as_deref()).for_each(|it| self.visit_expr(it));
                }
                let body = |this: &mut Self| {
                    this.scope().is_async = def.is_async;
                    this.visit_body(&def.body);
                };
                self.function(def.range(), def.name.as_str(), Some(&def.parameters), body);
                self.bind_identifier(&def.name);
            }
            Stmt::ClassDef(class) => self.class(class),
            Stmt::Global(global) => global.names.iter().for_each(|name| self.global(name)),
            Stmt::Nonlocal(nonlocal) => nonlocal.names.iter().for_each(|name| self.nonlocal(name)),
            Stmt::Assign(assign) => {
                self.visit_expr(&assign.value);
                let holds = self.scopes.expression_holds(self.current, &assign.value);
                for target in &assign.targets {
                    match target {
                        Expr::Name(name) => {
                            self.bind_in(self.current, &name.id, name.range(), holds);
                        }
                        _ => self.visit_expr(target),
                    }
                }
            }
            Stmt::AugAssign(assign) => {
                if let Expr::Name(name) = &*assign.target {
                    self.note_use(&name.id);
                }
                visitor::walk_stmt(self, statement);
            }
            Stmt::AnnAssign(assign) => self.annotated(assign),
            Stmt::Import(import) => import.names.iter().for_each(|alias| self.import(alias)),
            Stmt::ImportFrom(import) => {
                let module = import.module.as_ref().map_or("", ast::Identifier::as_str);
                import.names.iter().for_each(|alias| self.import_from(module, alias));
            }
            _ => visitor::walk_stmt(self, statement),
        }
    }

    fn visit_expr(&mut self, node: &'t Expr) {
        match node {
            Expr::Name(name) if name.ctx == ExprContext::Load => {
                if matches!(name.id.as_str(), "locals" | "vars" | "eval" | "exec")
                    && self.origin == Origin::Program
                    && self.scope().kind == ScopeKind::Function
                {
                    self.hidden(SNAPSHOT.trim_start_matches('.'));
                }
                self.note_use(&name.id)
            }
            Expr::Name(name) => self.bind(&name.id, name.range()),
            Expr::Named(named) => self.walrus(named),
            Expr::Lambda(lambda) => {
                let body = |this: &mut Self| this.visit_expr(&lambda.body);
                self.function(node.range(), "<lambda>", lambda.parameters.as_deref(), body);
            }
            Expr::ListComp(list) => self.comprehension(node, &list.generators, &[&list.elt]),
            Expr::SetComp(set) => self.comprehension(node, &set.generators, &[&set.elt]),
            Expr::Generator(each) => self.comprehension(node, &each.generators, &[&each.elt]),
            Expr::DictComp(dict) => {
                let mut results = Vec::from_iter(dict.key.as_deref());
                results.push(&dict.value);
                self.comprehension(node, &dict.generators, &results);
            }
            Expr::Yield(_) | Expr::YieldFrom(_) => {
                self.yields(node.range());
                visitor::walk_expr(self, node);
            }
            _ => visitor::walk_expr(self, node),
        }
    }

    fn visit_except_handler(&mut self, handler: &'t ast::ExceptHandler) {
        let ast::ExceptHandler::ExceptHandler(clause) = handler;
        clause.name.iter().for_each(|name| self.bind_identifier(name));
        visitor::walk_except_handler(self, handler);
    }

    fn visit_pattern(&mut self, pattern: &'t Pattern) {
        if let Some(name) = super::captured_name(pattern) {
            self.bind_identifier(name);
            self.hidden(name);
        }
        visitor::walk_pattern(self, pattern);
    }
}
