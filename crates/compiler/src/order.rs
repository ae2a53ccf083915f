//! Refuses a program whose module state could depend on the order in which its top levels run.
//!
//! Python runs a module's top level when an `import` first reaches it. A build runs it before the
//! importer's top level begins. That can only matter if a top level changes the state of another
//! module. Even then the two orders agree as long as each import is among the *leading imports* of its
//! file, which are those that come before any other code. A module that is first reached through any
//! other import is called *late* here.

use ruff_python_ast::Stmt;
use waypoint_machine::{Failure, Module, ModuleChange};

use crate::build::dependencies;
use crate::unit::{Compiled, is_for_type_checkers, is_import, package_of};

/// One module of a leading import, and the names that the statement takes from it.
pub struct LeadingImport {
    module: String,
    names: Vec<String>,
}

pub fn leading_imports(body: &[Stmt]) -> Vec<LeadingImport> {
    let mut leading = Vec::new();
    for statement in body {
        match statement {
            Stmt::Import(import) => {
                let modules = import.names.iter().flat_map(|it| [package_of(&it.name), &it.name]);
                let import = |module: &str| LeadingImport { module: module.into(), names: vec![] };
                leading.extend(modules.map(import));
            }
            Stmt::ImportFrom(import) => leading.push(LeadingImport {
                module: import.module.as_ref().map(ToString::to_string).unwrap_or_default(),
                names: import.names.iter().map(|alias| alias.name.to_string()).collect(),
            }),
            // These cannot read or change the state of another module.
            Stmt::Expr(docstring) if docstring.value.is_literal_expr() => {}
            Stmt::Assign(assign)
                if assign.value.is_literal_expr()
                    && assign.targets.iter().all(|target| target.is_name_expr()) => {}
            Stmt::If(choice)
                if is_for_type_checkers(choice)
                    && choice.elif_else_clauses.is_empty()
                    && choice.body.iter().all(is_import) => {}
            _ => break,
        }
    }
    leading
}

/// `modules` are those that have been built.
pub fn check(main: &Compiled, modules: &[Module]) -> Result<(), Box<Failure>> {
    let mut walk = Walk { modules, seen: Vec::new(), late: Vec::new(), copied: Vec::new() };
    walk.visit(main, false).map_err(|(message, help)| {
        let (kind, traceback) = ("Unsupported".into(), format!("Unsupported: {message}\n"));
        Box::new(Failure { kind, message, traceback, help: Some(help), ..Failure::default() })
    })
}

/// What is wrong, and what to do about it.
type Problem = (String, String);

/// Visits the modules in the order in which they were built.
struct Walk<'a> {
    modules: &'a [Module],
    seen: Vec<&'a str>,
    /// The late modules so far, other than the library's.
    late: Vec<&'a Compiled>,
    /// The globals that the importers of the current module have already taken with `from`.
    copied: Vec<&'a LeadingImport>,
}

impl<'a> Walk<'a> {
    fn visit(&mut self, compiled: &'a Compiled, is_late: bool) -> Result<(), Problem> {
        if self.seen.contains(&compiled.unit.name.as_str()) {
            return Ok(());
        }
        self.seen.push(&compiled.unit.name);
        let copied_before = self.copied.len();
        for import in &compiled.imports {
            let leading = &compiled.leading_imports;
            let position = leading.iter().position(|each| each.module == import.unit.name);
            self.copied.extend(&leading[..position.unwrap_or(0)]);
            self.visit(import, is_late || position.is_none())?;
            self.copied.truncate(copied_before);
        }
        let module = self.modules.iter().find(|module| module.name() == compiled.unit.name);
        for change in module.map(Module::changes).unwrap_or_default() {
            self.check_change(compiled, is_late, change)?;
        }
        if is_late && !compiled.unit.is_library {
            self.late.push(compiled);
        }
        Ok(())
    }

    fn check_change(
        &self,
        by: &Compiled,
        is_late: bool,
        change: ModuleChange,
    ) -> Result<(), Problem> {
        let (name, changed) = (&by.unit.name, change.module);
        let what = format!("the top level of `{name}` changes the state of `{changed}`");
        let move_import = |late: &str| {
            format!(
                "import `{late}` at the start of its importer, before any other code, and do the same for each import that leads to it"
            )
        };
        if by.unit.is_library {
            // A process builds each of these once, without the changes that other modules have made.
            return Err((what, format!("do without `{name}`")));
        }
        if is_late {
            return Err((
                format!("{what}, and it is imported after other code"),
                move_import(name),
            ));
        }
        let can_read =
            |late: &&&Compiled| dependencies(late).iter().any(|it| it.unit.name == changed);
        if let Some(late) = self.late.iter().find(can_read).map(|late| &late.unit.name) {
            let message =
                format!("{what}, which `{late}` uses, and `{late}` is imported after other code");
            return Err((message, move_import(late)));
        }
        if let Some(global) = change.global
            && let mut imports = self.copied.iter().filter(|import| import.module == changed)
            && imports.any(|import| import.names.iter().any(|it| it == global || it == "*"))
        {
            let message = format!(
                "the top level of `{name}` assigns `{changed}.{global}`, which was imported earlier with `from`"
            );
            return Err((message, format!("import `{name}` first, or write `import {changed}`")));
        }
        Ok(())
    }
}
