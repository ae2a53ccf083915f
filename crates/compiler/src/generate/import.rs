//! Import statements, which are calls of the prelude.

use ruff_python_ast as ast;
use waypoint_machine::bytecode::{Constant, Op};

use super::Generator;
use crate::imports::absolute_name;
use crate::scope::LOCALS;
use crate::unit::{Mode, package_of};

impl Generator<'_, '_> {
    pub fn import(&mut self, alias: &ast::Alias) {
        let (module, package) = (alias.name.as_str(), package_of(&alias.name));
        if module != package {
            self.push_module(module);
            self.emit(Op::Pop);
        }
        self.push_module(package);
        if alias.asname.is_some() {
            module.split('.').skip(1).for_each(|part| self.take_name(part));
        }
        self.store(alias.asname.as_deref().unwrap_or(package));
    }

    pub fn import_from(&mut self, import: &ast::StmtImportFrom) {
        let Some(module) = absolute_name(import, self.file.package()) else {
            // This call raises the `ImportError`.
            self.builtin("_absolute_name");
            self.push_str("");
            self.push_str(self.file.package());
            self.push(Constant::Int(import.level.into()));
            return self.emit_all([Op::Call(3), Op::Pop]);
        };
        self.push_module(&module);
        for alias in &import.names {
            self.emit(Op::Copy(0));
            if alias.name.as_str() == "*" {
                self.builtin("_import_all");
                self.emit(Op::Swap(1));
                match self.file.mode {
                    Mode::Module => self.push(Constant::None),
                    Mode::Exec | Mode::Eval => self.load_mapping(LOCALS),
                }
                self.emit_all([Op::Call(2), Op::Pop]);
            } else {
                self.take_name(&self.scope().mangle(&alias.name));
                self.store(alias.asname.as_ref().unwrap_or(&alias.name));
            }
        }
        self.emit(Op::Pop);
    }

    /// Replaces a module with one of its attributes or submodules.
    fn take_name(&mut self, name: &str) {
        self.builtin("_import_name");
        self.emit(Op::Swap(1));
        self.push_str(name);
        self.emit(Op::Call(2));
    }

    fn push_module(&mut self, module: &str) {
        self.replaceable_builtin("_import", "__import__");
        self.push_str(module);
        self.emit(Op::Call(1));
    }
}
