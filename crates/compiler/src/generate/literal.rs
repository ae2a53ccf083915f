//! Constants and f-strings.

use num_bigint::BigInt;
use ruff_python_ast::{self as ast, ConversionFlag, Expr, InterpolatedStringElement, Number};
use ruff_text_size::Ranged;
use waypoint_machine::bytecode::{Constant, Conversion, Op};

use super::Generator;

/// CPython's bound on a decimal literal, whose conversion takes quadratic time.
const DECIMAL_DIGITS_MAX: usize = 4300;

/// Whether it is a literal, a negative number, or a tuple of such.
pub fn is_constant(expression: &Expr) -> bool {
    match expression {
        Expr::UnaryOp(unary) => {
            unary.op == ast::UnaryOp::USub && unary.operand.is_number_literal_expr()
        }
        Expr::Tuple(tuple) => tuple.elts.iter().all(is_constant),
        _ => expression.is_literal_expr(),
    }
}

/// The pieces of an f-string that have been pushed, and the text that has yet to be.
#[derive(Default)]
struct Pieces {
    count: u32,
    text: String,
}

impl<'a> Generator<'a, '_> {
    /// The value of an expression that [`is_constant`].
    pub fn constant(&mut self, expression: &Expr) -> Constant {
        match expression {
            Expr::StringLiteral(text) => {
                Constant::Str(text.value.iter().map(|part| self.text_of(part)).collect())
            }
            Expr::BytesLiteral(bytes) => Constant::Bytes(bytes.value.bytes().collect()),
            Expr::BooleanLiteral(truth) => Constant::Bool(truth.value),
            Expr::EllipsisLiteral(_) => Constant::Ellipsis,
            Expr::NumberLiteral(number) => match number.value {
                Number::Float(value) => Constant::Float(value.to_bits()),
                Number::Int(_) => Constant::Int(self.integer(number)),
                Number::Complex { real, imag } => Constant::Complex([real, imag].map(f64::to_bits)),
            },
            Expr::UnaryOp(negative) => match self.constant(&negative.operand) {
                Constant::Int(value) => Constant::Int(-value),
                Constant::Float(bits) => Constant::Float((-f64::from_bits(bits)).to_bits()),
                Constant::Complex(parts) => {
                    Constant::Complex(parts.map(|bits| (-f64::from_bits(bits)).to_bits()))
                }
                other => other,
            },
            Expr::Tuple(tuple) => {
                let items = tuple.elts.iter().map(|item| {
                    let item = self.constant(item);
                    self.frame.code.constant(item)
                });
                Constant::Tuple(items.collect())
            }
            _ => Constant::None,
        }
    }

    fn text_of(&self, literal: &ast::StringLiteral) -> String {
        let pattern = crate::surrogates::as_pattern(literal, self.reporter.source);
        pattern.unwrap_or_else(|| literal.value.to_string())
    }

    fn integer(&mut self, literal: &ast::ExprNumberLiteral) -> BigInt {
        let text = self.reporter.source[literal.range()].replace('_', "").to_ascii_lowercase();
        let (radix, digits) = match text.split_at_checked(2) {
            Some(("0x", digits)) => (16, digits),
            Some(("0o", digits)) => (8, digits),
            Some(("0b", digits)) => (2, digits),
            _ => (10, text.as_str()),
        };
        if radix == 10 && digits.len() > DECIMAL_DIGITS_MAX {
            let message = format!("an integer literal has more than {DECIMAL_DIGITS_MAX} digits");
            self.reporter.syntax_error(literal, message, "write it in hexadecimal");
            return BigInt::ZERO;
        }
        BigInt::parse_bytes(digits.as_bytes(), radix).unwrap_or_else(|| {
            self.reporter.syntax_error(literal, "invalid integer literal", "");
            BigInt::ZERO
        })
    }

    pub fn f_string(&mut self, string: &'a ast::ExprFString) {
        let mut pieces = Pieces::default();
        for part in &string.value {
            match part {
                ast::FStringPart::Literal(literal) => pieces.text.push_str(&self.text_of(literal)),
                ast::FStringPart::FString(part) => self.elements(&part.elements, &mut pieces),
            }
        }
        self.join(pieces);
    }

    fn elements(&mut self, elements: &'a [InterpolatedStringElement], pieces: &mut Pieces) {
        for element in elements {
            match element {
                InterpolatedStringElement::Literal(literal) => pieces.text.push_str(&literal.value),
                InterpolatedStringElement::Interpolation(field) => {
                    pieces.text.extend(field.debug_text.as_ref().map(ast::DebugText::as_str));
                    self.flush(pieces);
                    self.field(field);
                    pieces.count += 1;
                }
            }
        }
    }

    fn field(&mut self, field: &'a ast::InterpolatedElement) {
        self.expression(&field.expression);
        let mut spec = Pieces::default();
        if let Some(format_spec) = &field.format_spec {
            self.elements(&format_spec.elements, &mut spec);
        }
        self.join(spec);
        let shows_repr = field.debug_text.is_some() && field.format_spec.is_none();
        self.emit(Op::Format(match field.conversion {
            ConversionFlag::None if shows_repr => Conversion::Repr,
            ConversionFlag::None => Conversion::None,
            ConversionFlag::Str => Conversion::Str,
            ConversionFlag::Repr => Conversion::Repr,
            ConversionFlag::Ascii => Conversion::Ascii,
        }));
    }

    fn flush(&mut self, pieces: &mut Pieces) {
        if !pieces.text.is_empty() {
            self.push(Constant::Str(std::mem::take(&mut pieces.text)));
            pieces.count += 1;
        }
    }

    fn join(&mut self, mut pieces: Pieces) {
        self.flush(&mut pieces);
        match pieces.count {
            0 => self.push_str(""),
            1 => {}
            count => self.emit(Op::BuildString(count)),
        }
    }
}
