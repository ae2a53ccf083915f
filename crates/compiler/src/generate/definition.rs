//! Functions and classes: the things that have a code of their own.

use ruff_python_ast::{self as ast, Decorator, Stmt};
use waypoint_machine::bytecode::{Code, Constant, Op, Parameters};

use super::{Frame, Generator};
use crate::scope::{CLASS_CELL, GLOBALS, ScopeId, Variable};
use crate::unit::Mode;

pub fn docstring(body: &[Stmt]) -> Option<String> {
    Some(body.first()?.as_expr_stmt()?.value.as_string_literal_expr()?.value.to_string())
}

fn shape(parameters: &ast::Parameters) -> Parameters {
    Parameters {
        positional_only: parameters.posonlyargs.len() as u32,
        positional: (parameters.posonlyargs.len() + parameters.args.len()) as u32,
        keyword_only: parameters.kwonlyargs.len() as u32,
        has_star_args: parameters.vararg.is_some(),
        has_star_keywords: parameters.kwarg.is_some(),
    }
}

impl<'a> Generator<'a, '_> {
    pub fn function(&mut self, def: &'a ast::StmtFunctionDef) {
        self.decorated(&def.decorator_list, &def.name, |this| {
            let (scope, doc) = (this.scopes.of(def), docstring(&def.body));
            this.defaults(&def.parameters);
            this.make_function(scope, shape(&def.parameters), doc, |this| {
                if def.is_async {
                    let is_generator = this.scope().is_generator;
                    this.builtin(if is_generator { "_AsyncGenerator" } else { "_Coroutine" });
                    return this.emit_all([Op::Call(0), Op::Return]);
                }
                this.body(&def.body);
                this.return_none();
            });
            this.annotate_function(def);
        });
    }

    pub fn lambda(&mut self, lambda: &'a ast::ExprLambda) {
        match &lambda.parameters {
            Some(parameters) => self.defaults(parameters),
            None => self.no_defaults(),
        }
        let parameters = lambda.parameters.as_deref().map(shape).unwrap_or_default();
        self.make_function(self.scopes.of(lambda), parameters, None, |this| {
            this.expression(&lambda.body);
            this.emit(Op::Return);
        });
    }

    /// `_build_class(body, name, *bases, **keywords)`
    pub fn class(&mut self, class: &'a ast::StmtClassDef) {
        self.decorated(&class.decorator_list, &class.name, |this| {
            let scope = this.scopes.of(class);
            let parameters = Parameters { positional: 1, ..Parameters::default() };
            this.replaceable_builtin("_build_class", "__build_class__");
            this.no_defaults();
            this.make_function(scope, parameters, None, |this| this.class_body(&class.body));
            this.push_str(&class.name);
            match &class.arguments {
                Some(arguments) => this.arguments(2, &arguments.args, &arguments.keywords),
                None => this.emit(Op::Call(2)),
            }
        });
    }

    /// It fills the namespace, and returns the cell that its methods will find the class in.
    fn class_body(&mut self, body: &'a [Stmt]) {
        self.load_global("__name__");
        self.store("__module__");
        self.push_str(&self.scope().qualified_name);
        self.store("__qualname__");
        self.begin_annotations();
        if let Some(doc) = docstring(body) {
            self.push(Constant::Str(doc));
            self.store("__doc__");
        }
        self.body(body);
        let cell = Variable { scope: self.frame.scope, name: CLASS_CELL.to_owned() };
        match self.frame.slots.get(&cell) {
            Some(slot) => self.emit_all([Op::LoadLocal(*slot), Op::Return]),
            None => self.return_none(),
        }
    }

    fn decorated(
        &mut self,
        decorators: &'a [Decorator],
        name: &ast::Identifier,
        define: impl FnOnce(&mut Self),
    ) {
        decorators.iter().for_each(|decorator| self.expression(&decorator.expression));
        self.at(name, define);
        for decorator in decorators.iter().rev() {
            self.at(decorator, |this| this.emit(Op::Call(1)));
        }
        self.store(name);
    }

    pub fn no_defaults(&mut self) {
        self.push(Constant::None);
        self.push(Constant::None);
    }

    fn defaults(&mut self, parameters: &'a ast::Parameters) {
        let before = self.depth();
        let positional = parameters.posonlyargs.iter().chain(&parameters.args);
        positional.filter_map(|each| each.default()).for_each(|value| self.expression(value));
        match self.depth() - before {
            0 => self.push(Constant::None),
            count => self.emit(Op::BuildTuple(count)),
        }
        let before = self.depth();
        for parameter in &parameters.kwonlyargs {
            if let Some(value) = parameter.default() {
                self.push_str(&self.scope().mangle(parameter.name()));
                self.expression(value);
            }
        }
        match self.depth() - before {
            0 => self.push(Constant::None),
            count => self.emit(Op::BuildDict(count / 2)),
        }
    }

    /// Turns the two operands that hold its defaults into a function.
    pub fn make_function(
        &mut self,
        scope: ScopeId,
        parameters: Parameters,
        doc: Option<String>,
        body: impl FnOnce(&mut Self),
    ) {
        if !self.code_indices.contains_key(&scope) {
            let code = Code { doc, ..self.code(scope, parameters, body) };
            self.code_indices.insert(scope, self.unit.codes.len() as u32);
            self.unit.codes.push(code);
        }
        self.emit(Op::MakeFunction(self.code_indices[&scope]));
        if self.file.mode != Mode::Module {
            self.builtin("_in_module");
            self.emit(Op::Swap(1));
            self.load_mapping(GLOBALS);
            self.emit(Op::Call(2));
        }
    }

    fn code(
        &mut self,
        scope: ScopeId,
        parameters: Parameters,
        body: impl FnOnce(&mut Self),
    ) -> Code {
        let mut frame = Frame::new(self.scopes, scope, self.frame.code.line);
        frame.has_positional_parameter = parameters.positional > 0;
        let outer = std::mem::replace(&mut self.frame, frame);
        if self.file.origin != waypoint_machine::bytecode::Origin::Program
            && waypoint_machine::has_shortcut(self.file.module, &self.scope().qualified_name)
        {
            let declined = self.label();
            self.jump(Op::Shortcut, declined);
            self.emit(Op::Return);
            self.bind(declined);
        }
        self.make_cells();
        let is_read_at_once = self.read_at_once == Some(scope);
        if self.scope().is_generator && !self.scope().is_async && !is_read_at_once {
            self.emit_all([Op::MakeGenerator, Op::Pop]);
        }
        body(self);
        let frame = std::mem::replace(&mut self.frame, outer);
        let captures = self.scopes[scope].captures.iter().map(|each| self.frame.slots[each]);
        Code { parameters, captures: captures.collect(), ..frame.finish(self.scopes) }
    }

    pub fn make_cells(&mut self) {
        for variable in self.scopes.variables(self.frame.scope) {
            if self.scopes.is_cell(&variable) {
                self.emit(Op::MakeCell(self.frame.slots[&variable]));
            }
        }
    }
}
