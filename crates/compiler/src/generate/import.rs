//! Import statements. Their modules were found and compiled before this file was.

use ruff_python_ast::{self as ast, Identifier};
use waypoint_machine::bytecode::Op;
use waypoint_machine::cpython_module_lacks;

use super::Generator;
use crate::unit::{Compiled, is_import, package_of};

impl<'a> Generator<'a, '_> {
    pub fn import(&mut self, alias: &ast::Alias) {
        let module = alias.name.as_str();
        let package = package_of(module);
        let (module, name) = match &alias.asname {
            Some(name) => (module, name.as_str()),
            None => (package, package),
        };
        if self.imports.contains_key(module) {
            self.push_module(module);
            self.store(name);
        }
    }

    pub fn import_from(&mut self, import: &ast::StmtImportFrom) {
        let name = import.module.as_ref().map_or("", Identifier::as_str);
        let Some(module) = self.imports.get(name) else { return };
        for alias in &import.names {
            if alias.name.as_str() == "*" {
                self.import_all(module, alias);
                continue;
            }
            if module.unit.is_library
                && !module.defines.contains(alias.name.as_str())
                && !cpython_module_lacks(name, &alias.name)
            {
                let exports = module.exports.as_deref().unwrap_or_default().join(", ");
                let remedy = format!("`{name}` has: {exports}");
                self.reporter.unsupported(alias, format!("`{name}.{}`", alias.name), &remedy);
            }
            self.push_imported(name, &self.scope().mangle(&alias.name));
            self.store(alias.asname.as_ref().unwrap_or(&alias.name));
        }
    }

    /// The body of `if TYPE_CHECKING:`, whose modules were not looked for, as it should never run.
    pub fn body_for_type_checkers(&mut self, body: &'a [ast::Stmt]) {
        for statement in body {
            if is_import(statement) {
                self.builtin("_unsupported");
                self.push_str("an import under a `TYPE_CHECKING` that is true");
                self.emit_all([Op::Call(1), Op::Pop]);
            } else {
                self.body(std::slice::from_ref(statement));
            }
        }
    }

    fn import_all(&mut self, module: &Compiled, star: &ast::Alias) {
        let Some(exports) = &module.exports else {
            let construct = "`import *` from a module that computes its `__all__`";
            return self.reporter.unsupported(star, construct, "import the names that you need");
        };
        // Even a module that exports nothing has its output placed here.
        self.push_module(&module.unit.name);
        self.emit(Op::Pop);
        let are_promised = module.unit.is_library || module.defines.contains("__all__");
        for name in exports {
            let unbound = self.label();
            if !are_promised {
                self.builtin("hasattr");
                self.push_module(&module.unit.name);
                self.push_str(name);
                self.emit(Op::Call(2));
                self.jump(Op::JumpIfFalse, unbound);
            }
            self.push_module(&module.unit.name);
            let attribute = self.attribute_name(name);
            self.emit(Op::GetAttr(attribute));
            self.store(name);
            self.bind(unbound);
        }
    }

    fn push_imported(&mut self, module: &str, name: &str) {
        self.builtin("_import_name");
        self.push_module(module);
        self.push_str(name);
        self.emit(Op::Call(2));
    }

    fn push_module(&mut self, module: &str) {
        let imports = &mut self.unit.imports;
        let index = imports.iter().position(|each| each == module).unwrap_or_else(|| {
            imports.push(module.to_owned());
            imports.len() - 1
        });
        self.emit(Op::Import(index as u32));
    }
}
