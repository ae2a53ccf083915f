//! An expression as CPython writes it out again, which is what a postponed annotation holds.

use ruff_python_ast::{self as ast, BoolOp, ConversionFlag, Expr, Number, Operator, UnaryOp};
use ruff_text_size::Ranged;
use waypoint_machine::bytecode::{Conversion, Op};

use super::Generator;

// How tightly each kind of expression binds.
const TUPLE: u8 = 0;
const TEST: u8 = 1;
const OR: u8 = 2;
const AND: u8 = 3;
const NOT: u8 = 4;
const COMPARISON: u8 = 5;
const BIT_OR: u8 = 6;
const FACTOR: u8 = 12;
const POWER: u8 = 13;
const ATOM: u8 = 15;

/// The machine has the one `repr` of strings and floats, so it writes those.
enum Piece<'a> {
    Text(String),
    ReprOfLiteral(&'a Expr),
    ReprOfText(Vec<Piece<'a>>),
}

#[derive(Default)]
struct Writer<'a> {
    pieces: Vec<Piece<'a>>,
    /// What Python allows in no postponed annotation.
    misplaced: Option<&'a Expr>,
}

impl<'a> Generator<'a, '_> {
    pub fn push_unparsed(&mut self, annotation: &'a Expr) {
        let mut writer = Writer::default();
        writer.expression(annotation, TEST);
        if let Some(it) = writer.misplaced {
            let message = "this expression cannot be used within an annotation";
            self.reporter.syntax_error(it.range(), message, "");
        }
        self.push_pieces(&writer.pieces);
    }

    fn push_pieces(&mut self, pieces: &[Piece<'a>]) {
        for piece in pieces {
            match piece {
                Piece::Text(text) => self.push_str(text),
                Piece::ReprOfLiteral(literal) => self.expression(literal),
                Piece::ReprOfText(inner) => self.push_pieces(inner),
            }
            if !matches!(piece, Piece::Text(_)) {
                self.push_str("");
                self.emit(Op::Format(Conversion::Repr));
            }
        }
        if pieces.len() != 1 {
            self.emit(Op::BuildString(pieces.len() as u32));
        }
    }
}

impl<'a> Writer<'a> {
    fn text(&mut self, text: &str) {
        match self.pieces.last_mut() {
            Some(Piece::Text(last)) => *last += text,
            _ => self.pieces.push(Piece::Text(text.to_owned())),
        }
    }

    fn before(&mut self, text: &str, node: &'a Expr, level: u8) {
        self.text(text);
        self.expression(node, level);
    }

    fn each<T>(
        &mut self,
        all: impl IntoIterator<Item = T>,
        between: &str,
        write: impl Fn(&mut Self, T),
    ) {
        for (nth, item) in all.into_iter().enumerate() {
            self.text(if nth > 0 { between } else { "" });
            write(self, item);
        }
    }

    fn list(&mut self, [open, close]: [&str; 2], items: &'a [Expr]) {
        self.text(open);
        self.each(items, ", ", |this, it| this.expression(it, TEST));
        self.text(close);
    }

    /// It is bracketed if it binds less tightly than `level`.
    fn expression(&mut self, node: &'a Expr, level: u8) {
        let own = binding(node);
        self.text(if own < level { "(" } else { "" });
        self.bare(node, own);
        self.text(if own < level { ")" } else { "" });
    }

    fn bare(&mut self, node: &'a Expr, own: u8) {
        match node {
            Expr::Name(it) => self.text(&it.id),
            Expr::BoolOp(it) => {
                let between = format!(" {} ", it.op);
                self.each(&it.values, &between, |this, it| this.expression(it, own + 1));
            }
            Expr::BinOp(it) => {
                let is_power = u8::from(it.op == Operator::Pow);
                self.expression(&it.left, own + is_power);
                self.before(&format!(" {} ", it.op), &it.right, own + 1 - is_power);
            }
            Expr::UnaryOp(it) if it.op == UnaryOp::Not => self.before("not ", &it.operand, own),
            Expr::UnaryOp(it) => self.before(it.op.as_str(), &it.operand, own),
            Expr::Compare(it) => {
                self.expression(&it.left, own + 1);
                for (operator, right) in it.ops.iter().zip(&it.comparators) {
                    self.before(&format!(" {operator} "), right, own + 1);
                }
            }
            Expr::If(it) => {
                self.expression(&it.body, own + 1);
                self.before(" if ", &it.test, own + 1);
                self.before(" else ", &it.orelse, own);
            }
            Expr::Lambda(it) => {
                self.text("lambda");
                it.parameters.iter().for_each(|it| self.parameters(it));
                self.before(": ", &it.body, TEST);
            }
            Expr::Tuple(it) if it.is_empty() => self.text("()"),
            Expr::Tuple(it) => self.list(["", if it.len() == 1 { "," } else { "" }], &it.elts),
            Expr::List(it) => self.list(["[", "]"], &it.elts),
            Expr::Set(it) => self.list(["{", "}"], &it.elts),
            Expr::Dict(it) => {
                self.text("{");
                self.each(&it.items, ", ", |this, it| this.entry(it.key.as_ref(), &it.value));
                self.text("}");
            }
            Expr::Generator(it) => self.comprehension(["(", ")"], &it.elt, &it.generators),
            Expr::ListComp(it) => self.comprehension(["[", "]"], &it.elt, &it.generators),
            Expr::SetComp(it) => self.comprehension(["{", "}"], &it.elt, &it.generators),
            Expr::DictComp(it) => {
                self.text("{");
                it.key.iter().for_each(|it| self.expression(it, TEST));
                self.comprehension([": ", "}"], &it.value, &it.generators);
            }
            Expr::Call(it) => self.call(it),
            Expr::Attribute(it) => {
                // In `1.real`, the dot would belong to the number.
                let is_int = it.value.as_number_literal_expr().is_some_and(|it| it.value.is_int());
                self.expression(&it.value, ATOM);
                self.text(&format!("{}.{}", if is_int { " " } else { "" }, it.attr));
            }
            Expr::Subscript(it) => {
                self.expression(&it.value, ATOM);
                self.before("[", &it.slice, TUPLE);
                self.text("]");
            }
            Expr::Slice(it) => {
                it.lower.iter().for_each(|it| self.expression(it, TEST));
                self.text(":");
                it.upper.iter().for_each(|it| self.expression(it, TEST));
                it.step.iter().for_each(|it| self.before(":", it, TEST));
            }
            Expr::Starred(it) => self.before("*", &it.value, BIT_OR),
            Expr::FString(it) => self.f_string(it),
            Expr::NoneLiteral(_) => self.text("None"),
            Expr::EllipsisLiteral(_) => self.text("..."),
            Expr::BooleanLiteral(it) => self.text(if it.value { "True" } else { "False" }),
            Expr::NumberLiteral(it) => match it.value {
                Number::Int(ref it) if let Some(it) = it.as_u64() => self.text(&it.to_string()),
                Number::Float(f64::INFINITY) => self.text("1e309"),
                Number::Complex { imag: f64::INFINITY, .. } => self.text("1e309j"),
                _ => self.pieces.push(Piece::ReprOfLiteral(node)),
            },
            Expr::StringLiteral(it) => {
                let has_prefix = it.value.is_unicode();
                self.text(if has_prefix { "u" } else { "" });
                self.pieces.push(Piece::ReprOfLiteral(node));
            }
            Expr::BytesLiteral(_) => self.pieces.push(Piece::ReprOfLiteral(node)),
            _ => self.misplaced = Some(node),
        }
    }

    fn entry(&mut self, key: Option<&'a Expr>, value: &'a Expr) {
        let Some(key) = key else { return self.before("**", value, BIT_OR) };
        self.expression(key, TEST);
        self.before(": ", value, TEST);
    }

    fn comprehension(
        &mut self,
        [open, close]: [&str; 2],
        item: &'a Expr,
        clauses: &'a [ast::Comprehension],
    ) {
        self.before(open, item, TEST);
        for clause in clauses {
            self.before(" for ", &clause.target, TUPLE);
            self.before(" in ", &clause.iter, TEST + 1);
            clause.ifs.iter().for_each(|it| self.before(" if ", it, TEST + 1));
        }
        self.text(close);
    }

    fn call(&mut self, call: &'a ast::ExprCall) {
        let ast::Arguments { args, keywords, .. } = &call.arguments;
        self.expression(&call.func, ATOM);
        if let ([only @ Expr::Generator(_)], []) = (&args[..], &keywords[..]) {
            return self.expression(only, TEST);
        }
        self.list(["(", if args.is_empty() || keywords.is_empty() { "" } else { ", " }], args);
        self.each(keywords, ", ", |this, it| {
            let label = it.arg.as_ref().map_or("**".to_owned(), |it| format!("{it}="));
            this.before(&label, &it.value, TEST);
        });
        self.text(")");
    }

    fn parameters(&mut self, all: &'a ast::Parameters) {
        let named = |it: &'a ast::ParameterWithDefault| (it.name().to_string(), it.default());
        let star = all.vararg.as_ref().map(|it| it.name.as_str());
        let star = star.or((!all.kwonlyargs.is_empty()).then_some(""));
        let parts = (all.posonlyargs.iter().map(named))
            .chain((!all.posonlyargs.is_empty()).then(|| ("/".to_owned(), None)))
            .chain(all.args.iter().map(named))
            .chain(star.map(|it| (format!("*{it}"), None)))
            .chain(all.kwonlyargs.iter().map(named))
            .chain(all.kwarg.as_ref().map(|it| (format!("**{}", it.name), None)));
        self.text(if all.posonlyargs.is_empty() && all.args.is_empty() { "" } else { " " });
        self.each(parts, ", ", |this, (name, default)| {
            this.text(&name);
            default.into_iter().for_each(|it| this.before("=", it, TEST));
        });
    }

    fn f_string(&mut self, string: &'a ast::ExprFString) {
        self.text("f");
        let outer = std::mem::take(&mut self.pieces);
        for part in &string.value {
            match part {
                ast::FStringPart::Literal(it) => self.literal_part(it),
                ast::FStringPart::FString(it) => self.fields(&it.elements),
            }
        }
        let inner = std::mem::replace(&mut self.pieces, outer);
        self.pieces.push(Piece::ReprOfText(inner));
    }

    fn literal_part(&mut self, text: &str) {
        self.text(&text.replace('{', "{{").replace('}', "}}"));
    }

    fn fields(&mut self, elements: &'a ast::InterpolatedStringElements) {
        for element in elements {
            let field = match element {
                ast::InterpolatedStringElement::Interpolation(field) => field,
                ast::InterpolatedStringElement::Literal(it) => {
                    self.literal_part(it);
                    continue;
                }
            };
            field.debug_text.iter().for_each(|it| self.literal_part(it.as_str()));
            let outer = std::mem::take(&mut self.pieces);
            self.expression(&field.expression, TEST + 1);
            let inner = std::mem::replace(&mut self.pieces, outer);
            let has_brace = matches!(inner.first(), Some(Piece::Text(it)) if it.starts_with('{'));
            self.text(if has_brace { "{ " } else { "{" });
            self.pieces.extend(inner);
            let is_shown = field.debug_text.is_some() && field.format_spec.is_none();
            let conversion = if is_shown && field.conversion == ConversionFlag::None {
                Some('r')
            } else {
                field.conversion.to_char()
            };
            conversion.into_iter().for_each(|it| self.text(&format!("!{it}")));
            if let Some(spec) = &field.format_spec {
                self.text(":");
                self.fields(&spec.elements);
            }
            self.text("}");
        }
    }
}

fn binding(node: &Expr) -> u8 {
    use Operator::*;
    match node {
        Expr::Tuple(it) if !it.is_empty() => TUPLE,
        Expr::If(_) | Expr::Lambda(_) => TEST,
        Expr::BoolOp(it) if it.op == BoolOp::Or => OR,
        Expr::BoolOp(_) => AND,
        Expr::UnaryOp(it) if it.op == UnaryOp::Not => NOT,
        Expr::UnaryOp(_) => FACTOR,
        Expr::Compare(_) => COMPARISON,
        Expr::BinOp(it) => match it.op {
            BitOr => BIT_OR,
            BitXor => BIT_OR + 1,
            BitAnd => BIT_OR + 2,
            LShift | RShift => BIT_OR + 3,
            Add | Sub => BIT_OR + 4,
            Mult | MatMult | Div | FloorDiv | Mod => BIT_OR + 5,
            Pow => POWER,
        },
        _ => ATOM,
    }
}
