use super::Generator;
impl<'a> Generator<'a, '_> {
    pub fn match_statement(&mut self, choice: &'a ruff_python_ast::StmtMatch) {
        self.reporter.unsupported(choice, "`match`", "use `if` and `elif`");
    }
}
