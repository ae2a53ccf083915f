//! Loading, storing and deleting names, wherever they live.

use ruff_python_ast::ExprName;
use waypoint_machine::bytecode::{Constant, Op, Origin};
use waypoint_machine::{is_builtin, is_public};

use super::Generator;
use crate::builtins;
use crate::scope::{self, Home, ScopeKind, Variable};
use crate::unit::Mode;

/// The slot of a class body's frame that holds its namespace.
const NAMESPACE: u32 = 0;

impl Generator<'_, '_> {
    pub fn load(&mut self, node: &ExprName) {
        let name = self.scope().mangle(&node.id);
        let home = self.scopes.home(self.frame.scope, &name);
        // A metaclass may have put any name into the namespace, so a class body always looks there first.
        let is_in_class = self.scope().kind == ScopeKind::Class;
        let done = is_in_class.then(|| {
            let (absent, done) = (self.label(), self.label());
            self.is_in_namespace(&name);
            self.jump(Op::JumpIfFalse, absent);
            self.namespace_item(&name, Op::GetItem);
            self.jump(Op::Jump, done);
            self.bind(absent);
            done
        });
        match home {
            Home::Variable(variable) => self.variable(&variable, Op::LoadLocal, Op::LoadCell),
            Home::Namespace => self.load_global(&name),
            Home::Global if name == "__spec__" && !self.defines(&name) => {
                self.builtin("_spec_of");
                self.emit(Op::Call(0));
            }
            Home::Global if name == "__builtins__" && !self.file.is_own && !self.defines(&name) => {
                self.builtin("_builtins_dict");
                self.emit(Op::Call(0));
            }
            Home::Global if self.is_missing_builtin(node) => {
                self.unsupported(&format!("the builtin `{name}`"))
            }
            Home::Global => self.load_global(&name),
        }
        if let Some(done) = done {
            self.bind(done);
        }
    }

    pub fn store(&mut self, name: &str) {
        let name = self.scope().mangle(name);
        match self.scopes.home(self.frame.scope, &name) {
            Home::Variable(variable) => self.variable(&variable, Op::StoreLocal, Op::StoreCell),
            Home::Namespace => self.namespace_item(&name, Op::SetItem),
            Home::Global => self.global(&name, Op::StoreGlobal),
        }
    }

    pub fn delete(&mut self, name: &str) {
        let name = self.scope().mangle(name);
        match self.scopes.home(self.frame.scope, &name) {
            Home::Variable(variable) => {
                self.variable(&variable, Op::LoadLocal, Op::LoadCell);
                self.emit(Op::Pop);
                self.variable(&variable, Op::ClearLocal, Op::ClearCell);
            }
            Home::Namespace => {
                self.builtin("_delete_class_variable");
                self.emit(Op::LoadLocal(NAMESPACE));
                self.push_str(&name);
                self.emit_all([Op::Call(2), Op::Pop]);
            }
            Home::Global => self.global(&name, Op::DeleteGlobal),
        }
    }

    /// Deletes a name that may be unbound already.
    pub fn unbind(&mut self, name: &str) {
        match self.scopes.home(self.frame.scope, &self.scope().mangle(name)) {
            Home::Variable(variable) => self.variable(&variable, Op::ClearLocal, Op::ClearCell),
            Home::Namespace | Home::Global => {
                self.push(Constant::None);
                self.store(name);
                self.delete(name);
            }
        }
    }

    pub fn variable(&mut self, variable: &Variable, plain: fn(u32) -> Op, cell: fn(u32) -> Op) {
        let op = if self.scopes.is_cell(variable) { cell } else { plain };
        self.emit(op(self.frame.slots[variable]));
    }

    /// Pushes a builtin, whatever the program has given its name to.
    pub fn builtin(&mut self, name: &str) {
        if self.file.prelude.is_none() && self.defines(name) {
            // The prelude's own globals do not exist until it has run.
            self.global(name, Op::LoadGlobal);
        } else {
            self.push(Constant::Builtin(name.to_owned()));
        }
    }

    /// The same for one that CPython finds as `public` in the `__builtins__` that `exec` was given.
    pub fn replaceable_builtin(&mut self, name: &str, public: &str) {
        if self.file.mode != Mode::Module {
            self.builtin("_check_builtin");
            self.load_mapping(scope::GLOBALS);
            self.push_str(public);
            self.emit_all([Op::Call(2), Op::Pop]);
        }
        self.builtin(name);
    }

    /// Whether nothing in the file can give this name a meaning of its own here.
    pub fn is_unshadowed(&self, name: &str) -> bool {
        matches!(self.scopes.home(self.frame.scope, name), Home::Global) && !self.defines(name)
    }

    /// The constant that names an attribute.
    pub fn attribute_name(&mut self, name: &str) -> u32 {
        let name = self.scope().mangle(name).into_owned();
        self.frame.code.constant(Constant::Str(name))
    }

    pub fn namespace_item(&mut self, name: &str, op: Op) {
        self.emit(Op::LoadLocal(NAMESPACE));
        self.push_str(name);
        self.emit(op);
    }

    fn is_in_namespace(&mut self, name: &str) {
        self.push_str(name);
        self.emit_all([Op::LoadLocal(NAMESPACE), Op::Contains(false)]);
    }

    pub fn load_global(&mut self, name: &str) {
        if name == "__debug__" {
            self.push(Constant::Bool(true));
        } else if self.file.mode == Mode::Module
            && !self.defines(name)
            && self.is_builtin(name)
            && !(self.scopes.shadows_builtins && is_public(name) && self.file.prelude.is_some())
        {
            self.push(Constant::Builtin(name.to_owned()));
        } else {
            self.global(name, Op::LoadGlobal);
        }
    }

    fn global(&mut self, name: &str, op: fn(u32) -> Op) {
        if self.file.mode != Mode::Module {
            return self.in_mapping(name, op(0));
        }
        let slot = self.global_slot(name);
        self.emit(op(slot));
    }

    pub fn global_slot(&mut self, name: &str) -> u32 {
        *self.global_slots.entry(name.to_owned()).or_insert_with(|| {
            self.unit.globals.push(name.to_owned());
            self.unit.globals.len() as u32 - 1
        })
    }

    /// What an op on a global does in code for `eval` or `exec`.
    fn in_mapping(&mut self, name: &str, op: Op) {
        let is_local = self.frame.scope == scope::MODULE && !self.scopes.declares_global(name);
        let mapping = if is_local { scope::LOCALS } else { scope::GLOBALS };
        match op {
            Op::LoadGlobal(_) if !is_local && self.scope().kind != ScopeKind::Class => {
                self.builtin("_load_global");
                self.load_mapping(scope::GLOBALS);
                self.push_str(name);
                self.emit(Op::Call(2));
            }
            Op::LoadGlobal(_) => {
                self.builtin("_load_name");
                self.load_mapping(scope::GLOBALS);
                if is_local {
                    self.load_mapping(mapping)
                } else {
                    self.push(Constant::None)
                }
                self.push_str(name);
                self.emit(Op::Call(3));
            }
            _ => {
                self.load_mapping(mapping);
                self.push_str(name);
                self.emit(if matches!(op, Op::StoreGlobal(_)) {
                    Op::SetItem
                } else {
                    Op::DeleteItem
                });
            }
        }
    }

    pub fn load_mapping(&mut self, name: &str) {
        let variable = Variable { scope: scope::MODULE, name: name.to_owned() };
        self.variable(&variable, Op::LoadLocal, Op::LoadCell);
    }

    fn defines(&self, name: &str) -> bool {
        self.scopes[scope::MODULE].bound.contains_key(name)
    }

    fn is_builtin(&self, name: &str) -> bool {
        let in_library = self.file.origin == Origin::Library;
        let in_prelude = self.file.prelude.is_some_and(|prelude| prelude.contains(name));
        (in_prelude && (in_library || is_public(name))) || is_builtin(name, in_library)
    }

    /// Whether CPython has this builtin and we do not. It also warns of one that cannot be called.
    fn is_missing_builtin(&mut self, node: &ExprName) -> bool {
        let name = node.id.as_str();
        if self.defines(name) || self.is_builtin(name) && !builtins::is_refused(name) {
            return false;
        }
        let Some(remedy) = builtins::remedy_for_missing(name) else { return false };
        self.reporter.warn(node, format!("the builtin `{name}`"), remedy);
        !self.is_builtin(name)
    }
}
