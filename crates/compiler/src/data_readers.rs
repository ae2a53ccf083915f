//! Lists the packages whose data files a module asks `importlib.resources` or `pkgutil` for.

use std::collections::{BTreeMap, BTreeSet};

use ruff_python_ast::visitor::{self, Visitor};
use ruff_python_ast::{self as ast, Expr, Stmt};

use crate::imports::last_name;
use crate::unit::package_of;

/// The first argument of each is a package, or its name.
const READERS: [&str; 9] = [
    "contents",
    "files",
    "get_data",
    "is_resource",
    "open_binary",
    "open_text",
    "path",
    "read_binary",
    "read_text",
];
const READER_MODULES: [&str; 3] = ["importlib.resources", "importlib_resources", "pkgutil"];

/// The outermost packages that those first arguments spell out or import, also by way of the module's variables and parameters.
pub fn asked_packages(body: &[Stmt]) -> BTreeSet<String> {
    let mut flows = Flows::default();
    flows.visit_body(body);
    let mut arguments = Sources::default();
    for call in &flows.calls {
        let by_keyword = || call.arguments.find_keyword("package").map(|it| &it.value);
        if flows.is_reader(&call.func) {
            call.arguments
                .args
                .first()
                .or_else(by_keyword)
                .into_iter()
                .for_each(|it| arguments.visit_expr(it));
        }
    }
    let mut followed = BTreeSet::new();
    while let Some(name) = arguments.names.pop() {
        if followed.insert(name) {
            flows.values_of(name).for_each(|it| arguments.visit_expr(it));
            arguments
                .texts
                .extend(flows.imported.get(name).into_iter().flatten().map(String::as_str));
        }
    }
    arguments.texts.into_iter().map(|it| package_of(it).to_owned()).collect()
}

/// What each name may hold. Scopes are not told apart, and an attribute counts as a variable of its name.
#[derive(Default)]
struct Flows<'t> {
    assigned: BTreeMap<&'t str, Vec<&'t Expr>>,
    imported: BTreeMap<&'t str, Vec<String>>,
    functions: Vec<&'t ast::StmtFunctionDef>,
    calls: Vec<&'t ast::ExprCall>,
}

impl<'t> Flows<'t> {
    fn is_reader(&self, callee: &Expr) -> bool {
        let is_function = |path: &str| {
            path.rsplit_once('.')
                .is_some_and(|it| READER_MODULES.contains(&it.0) && READERS.contains(&it.1))
        };
        self.paths_of(callee).iter().any(|it| is_function(it))
    }

    /// Such as `importlib.resources.files`.
    fn paths_of(&self, expression: &Expr) -> Vec<String> {
        match expression {
            Expr::Name(it) => self.imported.get(it.id.as_str()).cloned().unwrap_or_default(),
            Expr::Attribute(it) => {
                self.paths_of(&it.value).iter().map(|path| format!("{path}.{}", it.attr)).collect()
            }
            _ => Vec::new(),
        }
    }

    fn values_of(&self, name: &'t str) -> impl Iterator<Item = &'t Expr> {
        let passed = self.functions.iter().flat_map(move |function| {
            let at = function.parameters.iter().position(|it| it.name().as_str() == name);
            let calls = self.calls.iter().filter(|it| last_name(&it.func) == Some(&function.name));
            calls.filter_map(move |call| {
                let is_method =
                    function.parameters.includes("self") || function.parameters.includes("cls");
                call.arguments.find_argument_value(name, at?.checked_sub(is_method.into())?)
            })
        });
        self.assigned.get(name).into_iter().flatten().copied().chain(passed)
    }

    fn assign(&mut self, target: &'t Expr, value: &'t Expr) {
        last_name(target)
            .into_iter()
            .for_each(|it| self.assigned.entry(it).or_default().push(value));
    }
}

impl<'t> Visitor<'t> for Flows<'t> {
    fn visit_stmt(&mut self, statement: &'t Stmt) {
        match statement {
            Stmt::Assign(it) => it.targets.iter().for_each(|target| self.assign(target, &it.value)),
            Stmt::AnnAssign(it) => it.value.iter().for_each(|value| self.assign(&it.target, value)),
            Stmt::For(it) => self.assign(&it.target, &it.iter),
            Stmt::FunctionDef(it) => {
                self.functions.push(it);
                for parameter in it.parameters.iter() {
                    self.assigned.entry(parameter.name()).or_default().extend(parameter.default());
                }
            }
            Stmt::Import(it) => {
                for alias in &it.names {
                    let module =
                        if alias.asname.is_some() { &alias.name } else { package_of(&alias.name) };
                    let name = alias.asname.as_deref().unwrap_or(module);
                    self.imported.entry(name).or_default().push(module.to_owned());
                }
            }
            Stmt::ImportFrom(ast::StmtImportFrom {
                module: Some(module), names, level: 0, ..
            }) => {
                for alias in names {
                    let name = alias.asname.as_ref().unwrap_or(&alias.name);
                    self.imported.entry(name).or_default().push(format!("{module}.{}", alias.name));
                }
            }
            _ => {}
        }
        visitor::walk_stmt(self, statement);
    }

    fn visit_comprehension(&mut self, clause: &'t ast::Comprehension) {
        self.assign(&clause.target, &clause.iter);
        visitor::walk_comprehension(self, clause);
    }

    fn visit_expr(&mut self, expression: &'t Expr) {
        self.calls.extend(expression.as_call_expr());
        visitor::walk_expr(self, expression);
    }
}

/// What the name of a package may begin with.
#[derive(Default)]
struct Sources<'t> {
    texts: Vec<&'t str>,
    names: Vec<&'t str>,
}

impl<'t> Visitor<'t> for Sources<'t> {
    fn visit_expr(&mut self, expression: &'t Expr) {
        self.names.extend(last_name(expression));
        match expression {
            Expr::StringLiteral(it) => self.texts.push(it.value.to_str()),
            Expr::FString(it) => match it.value.elements().next() {
                Some(ast::InterpolatedStringElement::Literal(first)) => {
                    self.texts.push(&first.value)
                }
                Some(ast::InterpolatedStringElement::Interpolation(first)) => {
                    self.visit_expr(&first.expression)
                }
                None => {}
            },
            Expr::BinOp(it) => self.visit_expr(&it.left),
            Expr::Subscript(it) => self.visit_expr(&it.value),
            Expr::If(it) => [&it.body, &it.orelse].into_iter().for_each(|it| self.visit_expr(it)),
            Expr::Dict(it) => it.iter_values().for_each(|it| self.visit_expr(it)),
            _ => visitor::walk_expr(self, expression),
        }
    }
}
