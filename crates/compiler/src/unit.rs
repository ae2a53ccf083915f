//! Compiles one file.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ruff_python_ast::statement_visitor::{self, StatementVisitor};
use ruff_python_ast::{Expr, Stmt, StmtIf};
use ruff_text_size::{Ranged, TextRange};
use waypoint_machine::bytecode::Unit;

use crate::diagnostic::Reporter;
use crate::{BuildError, generate, markers, order, parse, scope, subset};

/// The prelude's `__name__`.
pub const PRELUDE_NAME: &str = "builtins";
/// Its imports are directions to the compiler, and none of them changes anything here.
pub const FUTURE: &str = "__future__";

pub struct Compiled {
    pub unit: Unit,
    /// The globals that it assigns.
    pub defines: BTreeSet<String>,
    /// What `from … import *` takes; `None` if only running the module could tell.
    pub exports: Option<Vec<String>>,
    /// The modules of `unit.imports`.
    pub imports: Vec<Arc<Compiled>>,
    pub leading_imports: Vec<order::LeadingImport>,
}

pub struct File<'a> {
    pub module: &'a str,
    pub name: &'a str,
    pub source: &'a str,
    pub is_library: bool,
    /// `None` for the prelude itself.
    pub prelude: Option<&'a Compiled>,
}

pub enum ImportError {
    /// The import is at fault.
    Unsupported { construct: String, remedy: &'static str },
    /// The imported file is.
    Broken(BuildError),
}

/// The modules that a file imports, by name. Those that it cannot import have been reported.
pub type Imports = BTreeMap<String, Arc<Compiled>>;

type Importer<'a> = &'a mut dyn FnMut(&str) -> Result<Arc<Compiled>, ImportError>;

pub fn compile(file: &File, import: Importer) -> Result<Compiled, BuildError> {
    if !file.is_library {
        parse::check_size(file.name, file.source)?;
    }
    let source = parse::normalize(file.source);
    let mut reporter = Reporter::new(file.name, &source);
    let body = parse::parse(&mut reporter)?.body;
    subset::check(&body, &mut reporter);
    if !file.is_library {
        markers::check(&body, &mut reporter);
    }
    let imports = resolve_imports(&body, import, &mut reporter)?;
    let scopes = scope::analyse(&body, file, &imports, &mut reporter);
    let unit = generate::unit(&body, file, &scopes, &imports, &mut reporter);
    reporter.verdict()?;

    let defines: BTreeSet<String> = scopes[scope::MODULE].bound.keys().cloned().collect();
    let exports = match defines.contains("__all__") {
        true => literal_exports(&body).filter(|_| !scopes[scope::MODULE].uses_name("__all__")),
        false => Some(defines.iter().filter(|name| !name.starts_with('_')).cloned().collect()),
    };
    let imports = unit.imports.iter().map(|name| imports[name].clone()).collect();
    Ok(Compiled { unit, defines, exports, imports, leading_imports: order::leading_imports(&body) })
}

fn resolve_imports(
    body: &[Stmt],
    import: Importer,
    reporter: &mut Reporter,
) -> Result<Imports, BuildError> {
    let mut wanted = Wanted { modules: Vec::new(), reporter };
    wanted.visit_body(body);
    let mut imports = Imports::new();
    for (name, at) in wanted.modules {
        match import(name) {
            Ok(module) => _ = imports.insert(name.to_owned(), module),
            Err(ImportError::Unsupported { construct, remedy }) => {
                reporter.unsupported(at, construct, remedy);
            }
            Err(ImportError::Broken(error)) => return Err(error),
        }
    }
    Ok(imports)
}

/// Finds the imports at every depth.
struct Wanted<'t, 'r, 'a> {
    modules: Vec<(&'t str, TextRange)>,
    reporter: &'r mut Reporter<'a>,
}

impl<'t> StatementVisitor<'t> for Wanted<'t, '_, '_> {
    fn visit_stmt(&mut self, statement: &'t Stmt) {
        match statement {
            Stmt::Import(import) => {
                for alias in &import.names {
                    let module = alias.name.as_str();
                    self.modules.push((module, alias.range()));
                    // `import a.b` binds `a`.
                    if alias.asname.is_none() && package_of(module) != module {
                        self.modules.push((package_of(module), alias.range()));
                    }
                }
            }
            Stmt::ImportFrom(import) => match &import.module {
                Some(module) if import.level == 0 && module.as_str() == FUTURE => {}
                Some(module) if import.level == 0 => {
                    self.modules.push((module.as_str(), module.range()));
                }
                _ => {
                    let remedy = "import a file of the same directory by its name alone";
                    self.reporter.unsupported(import, "a relative import", remedy);
                }
            },
            Stmt::If(choice) if is_for_type_checkers(choice) => {
                for inner in choice.body.iter().filter(|inner| !is_import(inner)) {
                    self.visit_stmt(inner);
                }
                choice.elif_else_clauses.iter().for_each(|clause| self.visit_body(&clause.body));
            }
            _ => statement_visitor::walk_stmt(self, statement),
        }
    }
}

/// The `a` of `a.b`.
pub fn package_of(module: &str) -> &str {
    module.split_once('.').map_or(module, |(package, _)| package)
}

pub fn is_import(statement: &Stmt) -> bool {
    matches!(statement, Stmt::Import(_) | Stmt::ImportFrom(_))
}

pub fn is_for_type_checkers(choice: &StmtIf) -> bool {
    markers::last_name(&choice.test) == Some("TYPE_CHECKING")
}

/// The names of a top-level `__all__ = ["a", "b"]`.
fn literal_exports(body: &[Stmt]) -> Option<Vec<String>> {
    let is_all = |target: &Expr| target.as_name_expr().is_some_and(|name| name.id == "__all__");
    let mut assignments = body.iter().filter_map(Stmt::as_assign_stmt);
    let items = match &*assignments.rfind(|assign| assign.targets.iter().any(is_all))?.value {
        Expr::List(list) => &list.elts,
        Expr::Tuple(tuple) => &tuple.elts,
        _ => return None,
    };
    items.iter().map(|item| Some(item.as_string_literal_expr()?.value.to_string())).collect()
}
