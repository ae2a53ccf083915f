//! `format`, which is also one field of an f-string.

use super::subclass::is_handed_on;
use crate::bytecode::Conversion;
use crate::error::{Result, type_error, value_error};
use crate::heap::{Heap, Object, View};
use crate::library::number::spec::{Align, Spec};
use crate::library::{Native, number};
use crate::machine::Machine;
use crate::value::Value;

/// Reading a spec, and laying a value out by it.
const SPEC_FUEL: usize = 10;

pub const NATIVES: &[Native] = &[Native::function("format", |machine, args| {
    let ([value], [spec]) = args.bind([""], [""])?;
    let spec = spec.map_or_else(|| machine.heap.new_str(""), Ok)?;
    machine.heap.str(&spec)?;
    machine.format(value, Conversion::None, spec)
})];

impl Machine {
    /// One field of an f-string. May ask.
    #[inline]
    pub(crate) fn format(
        &mut self,
        value: Value,
        conversion: Conversion,
        spec: Value,
    ) -> Result<Value> {
        let value = self.convert(value, conversion)?;
        if value.as_object().is_none() && spec.as_short_bytes().is_some_and(<[u8]>::is_empty) {
            return self.str(value);
        }
        match self.ask_special(value, "__format__", &[spec])? {
            Some(text) => self.expect_text(text, "__format__"),
            None => builtin_format(self, value, spec),
        }
    }

    /// Whether the text of a value can change, as it can if it has parts.
    pub(super) fn has_changing_text(&self, value: Value) -> Result<bool> {
        let is_flat =
            matches!(self.heap.view(&value)?, View::Str(_) | View::Bytes(_) | View::BigInt(_));
        Ok(value.as_object().is_some() && (!is_flat || self.heap.is_byte_array(value)))
    }

    /// A conversion, by asking if `asks` and the text can change. See `with_stable_reads`.
    pub(super) fn convert_stably(
        &mut self,
        value: Value,
        conversion: Conversion,
        asks: bool,
    ) -> Result<Value> {
        let helper = match conversion {
            Conversion::Str if asks && self.has_changing_text(value)? => "_format_str",
            Conversion::Repr if asks && self.has_changing_text(value)? => "_format_repr",
            Conversion::Ascii if asks && self.has_changing_text(value)? => "_format_ascii",
            _ => return self.convert(value, conversion),
        };
        self.ask(helper, &[value])
    }

    /// What a field's `!s`, `!r` or `!a` does. May ask.
    #[inline]
    pub(super) fn convert(&mut self, value: Value, conversion: Conversion) -> Result<Value> {
        match conversion {
            Conversion::None => Ok(value),
            Conversion::Str => self.str(value),
            Conversion::Repr => self.repr(value),
            Conversion::Ascii => self.ascii(value),
        }
    }
}

/// `format(value, spec)` as its built-in ancestor gives it, ignoring its own `__format__`. May ask.
pub fn builtin_format(machine: &mut Machine, mut value: Value, spec: Value) -> Result<Value> {
    let heap = &machine.heap;
    let Some(kind) = super::kind::raw::<str>(heap, &spec)?.last() else {
        return machine.str(value);
    };
    // An integer is converted first, which a subclass may do in its own way.
    if value.as_object().is_some()
        && b"eEfFgG%".contains(kind)
        && matches!(heap.plain_view(&value)?, View::Int(_) | View::BigInt(_))
    {
        let real = machine.real(value)?;
        value = machine.heap.new_float(real)?;
    }
    let heap = &machine.heap;
    let spec = heap.str(&spec)?;
    heap.charge(SPEC_FUEL + spec.len())?;
    let text = match heap.plain_view(&value)? {
        View::Str(text) => match format_str(heap, text, Spec::parse(spec)?)? {
            text if is_handed_on(heap, value, text.as_bytes()) => return Ok(value),
            text => text,
        },
        View::Bool(_) | View::Int(_) | View::BigInt(_) | View::Float(_) => {
            number::format(machine, heap.plain(value)?, spec)?
        }
        View::Other(Object::Complex(number)) => {
            number::complex::format(heap, *number, &Spec::parse(spec)?)?
        }
        _ => {
            let class = heap.type_name(value);
            return Err(type_error(format!(
                "unsupported format string passed to {class}.__format__"
            )));
        }
    };
    machine.heap.new_str(text)
}

fn format_str(heap: &Heap, text: &str, spec: Spec) -> Result<String> {
    let problem = match spec {
        Spec { kind: Some(kind), .. } if kind != 's' => {
            return Err(value_error(format!(
                "Unknown format code '{kind}' for object of type 'str'"
            )));
        }
        Spec { grouping: Some(grouping), .. } => {
            return Err(value_error(format!("Cannot specify '{grouping}' with 's'.")));
        }
        Spec { sign: Some(_), .. } => "Sign",
        Spec { no_negative_zero: true, .. } => "Negative zero coercion (z)",
        Spec { alternate: true, .. } => "Alternate form (#)",
        Spec { align: Some(Align::AfterSign), .. } => "'=' alignment",
        _ => {
            let cut = spec.precision.and_then(|precision| text.char_indices().nth(precision));
            return spec.pad(heap, Align::Left, "", cut.map_or(text, |(end, _)| &text[..end]));
        }
    };
    Err(value_error(format!("{problem} not allowed in string format specifier")))
}
