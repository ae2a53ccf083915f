//! Lists the modules that a file's `import` statements name, wherever they stand.

use std::collections::BTreeSet;

use ruff_python_ast::statement_visitor::{self, StatementVisitor};
use ruff_python_ast::visitor::{self, Visitor};
use ruff_python_ast::{Alias, ExceptHandler, Expr, Stmt, StmtImportFrom};
use ruff_text_size::{Ranged, TextRange};

#[derive(Clone, Debug)]
pub struct Import {
    /// Its absolute name.
    pub module: String,
    pub at: TextRange,
    /// It is the `a.b` of `from a import b`, which need not be a module.
    pub may_be_attribute: bool,
    /// The outermost function around it, or for a special method, its class.
    pub function: Option<String>,
    /// It is in the body of a `try`.
    pub is_guarded: bool,
    /// It is in an `if`.
    pub is_conditional: bool,
    /// It is in an `except`.
    pub is_fallback: bool,
}

/// `package` is the one that relative imports start from.
pub fn list(body: &[Stmt], package: &str) -> Vec<Import> {
    let mut finder = Finder {
        package,
        found: Vec::new(),
        class: None,
        function: None,
        is_guarded: false,
        is_conditional: false,
        is_fallback: false,
    };
    finder.visit_body(body);
    finder.found
}

/// The modules that are spelled out in calls of `import_module`. They count only if they are installed.
pub fn by_calls(body: &[Stmt]) -> Vec<Import> {
    struct Finder(Vec<Import>);
    impl<'t> Visitor<'t> for Finder {
        fn visit_expr(&mut self, expression: &'t Expr) {
            if let Expr::Call(call) = expression
                && last_name(&call.func) == Some("import_module")
                && let [Expr::StringLiteral(name)] = &*call.arguments.args
            {
                self.0.push(Import {
                    module: name.value.to_string(),
                    at: name.range,
                    may_be_attribute: true,
                    function: Some("import_module".to_owned()),
                    is_guarded: false,
                    is_conditional: true,
                    is_fallback: false,
                });
            }
            visitor::walk_expr(self, expression);
        }
    }
    let mut finder = Finder(Vec::new());
    finder.visit_body(body);
    finder.0
}

/// The absolute name of the module after `from`, or `None` if there are too many dots.
pub fn absolute_name(import: &StmtImportFrom, package: &str) -> Option<String> {
    let name = import.module.as_deref();
    if import.level == 0 {
        return name.map(str::to_owned);
    }
    let base = package.rsplitn(import.level as usize, '.').nth(import.level as usize - 1);
    let base = base.filter(|base| !base.is_empty())?;
    Some(name.map_or(base.to_owned(), |name| format!("{base}.{name}")))
}

struct Finder<'t> {
    package: &'t str,
    found: Vec<Import>,
    class: Option<&'t str>,
    function: Option<&'t str>,
    is_guarded: bool,
    is_conditional: bool,
    is_fallback: bool,
}

impl Finder<'_> {
    fn add(&mut self, module: String, at: impl Ranged, may_be_attribute: bool) {
        let (function, is_guarded) = (self.function.map(str::to_owned), self.is_guarded);
        self.found.push(Import {
            module,
            at: at.range(),
            may_be_attribute,
            function,
            is_guarded,
            is_conditional: self.is_conditional,
            is_fallback: self.is_fallback,
        });
    }
}

impl<'t> StatementVisitor<'t> for Finder<'t> {
    fn visit_except_handler(&mut self, handler: &'t ExceptHandler) {
        let outer = std::mem::replace(&mut self.is_fallback, true);
        statement_visitor::walk_except_handler(self, handler);
        self.is_fallback = outer;
    }

    fn visit_stmt(&mut self, statement: &'t Stmt) {
        let outer = (self.class, self.function, self.is_guarded, self.is_conditional);
        match statement {
            Stmt::Import(import) => {
                import
                    .names
                    .iter()
                    .for_each(|alias| self.add(alias.name.to_string(), alias, false));
            }
            Stmt::ImportFrom(import) => {
                let Some(module) = absolute_name(import, self.package) else { return };
                self.add(
                    module.clone(),
                    import.module.as_ref().map_or(import.range, Ranged::range),
                    false,
                );
                import
                    .names
                    .iter()
                    .for_each(|it| self.add(format!("{module}.{}", it.name), it, true));
            }
            Stmt::If(choice) if last_name(&choice.test) == Some("TYPE_CHECKING") => {
                return choice.elif_else_clauses.iter().for_each(|it| self.visit_body(&it.body));
            }
            Stmt::If(_) => self.is_conditional = true,
            Stmt::ClassDef(class) => self.class = Some(&class.name),
            Stmt::FunctionDef(def) if def.is_async => return,
            Stmt::FunctionDef(def) => {
                let class = self.class.filter(|_| def.name.starts_with("__"));
                self.function = self.function.or(class).or(Some(&def.name));
                self.is_guarded = false;
            }
            Stmt::Try(attempt) => self.is_guarded |= !attempt.handlers.is_empty(),
            _ => {}
        }
        statement_visitor::walk_stmt(self, statement);
        (self.class, self.function, self.is_guarded, self.is_conditional) = outer;
    }
}

/// The strings in each function or class that uses `sys.path`, and in the globals that it reads, if there is such a function or class.
pub fn search_paths(body: &[Stmt]) -> Option<BTreeSet<String>> {
    let mut paths = None::<BTreeSet<_>>;
    for definition in body.iter().filter(|it| it.is_function_def_stmt() || it.is_class_def_stmt()) {
        let mut found = PathFinder::default();
        found.visit_stmt(definition);
        if found.uses_search_path {
            for assignment in body.iter().rev().filter_map(Stmt::as_assign_stmt) {
                if last_name(&assignment.targets[0]).is_some_and(|it| found.names.contains(it)) {
                    found.visit_expr(&assignment.value);
                }
            }
            found
                .strings
                .retain(|it| (1..200).contains(&it.len()) && !it.contains(char::is_control));
            paths.get_or_insert_default().extend(found.strings);
        }
    }
    paths
}

#[derive(Default)]
struct PathFinder<'t> {
    uses_search_path: bool,
    names: BTreeSet<&'t str>,
    strings: Vec<String>,
}

impl<'t> Visitor<'t> for PathFinder<'t> {
    fn visit_expr(&mut self, expression: &'t Expr) {
        let first = self.strings.len();
        visitor::walk_expr(self, expression);
        match expression {
            Expr::Name(name) => drop(self.names.insert(name.id.as_str())),
            Expr::StringLiteral(literal) => self.strings.push(literal.value.to_str().to_owned()),
            Expr::Attribute(it) if it.attr.as_str() == "path" => {
                self.uses_search_path |= last_name(&it.value) == Some("sys");
            }
            Expr::Call(call)
                if last_name(&call.func) == Some("join") && self.strings.len() - first < 8 =>
            {
                self.strings.push(self.strings[first..].join("/"));
            }
            _ => {}
        }
    }
}

/// Whether it calls `rebind` or `resource`, under any name that it imports them by, with more than a name.
pub fn passes_decimals(body: &[Stmt]) -> bool {
    struct Finder<'t> {
        names: Vec<&'t str>,
        is_found: bool,
    }
    impl<'t> Visitor<'t> for Finder<'t> {
        fn visit_alias(&mut self, alias: &'t Alias) {
            if self.names.contains(&alias.name.as_str()) {
                self.names.extend(alias.asname.as_deref());
            }
        }

        fn visit_expr(&mut self, expression: &'t Expr) {
            self.is_found |= expression.as_call_expr().is_some_and(|call| {
                last_name(&call.func).is_some_and(|it| self.names.contains(&it))
                    && matches!(*call.arguments.args, [_, _] | [Expr::Starred(_)])
            });
            visitor::walk_expr(self, expression);
        }
    }
    let mut finder = Finder { names: vec!["rebind", "resource"], is_found: false };
    finder.visit_body(body);
    finder.is_found
}

/// Whether the file has `from __future__ import annotations`, so that none of its annotations is evaluated.
pub fn postpones_annotations(body: &[Stmt]) -> bool {
    let is_future = |import: &&StmtImportFrom| {
        import.level == 0 && import.module.as_deref() == Some("__future__")
    };
    let imports = body.iter().filter_map(Stmt::as_import_from_stmt).filter(is_future);
    imports.flat_map(|import| &import.names).any(|alias| alias.name.as_str() == "annotations")
}

/// The `b` of `b` and of `a.b`.
pub fn last_name(expression: &Expr) -> Option<&str> {
    match expression {
        Expr::Name(name) => Some(name.id.as_str()),
        Expr::Attribute(attribute) => Some(attribute.attr.as_str()),
        _ => None,
    }
}
