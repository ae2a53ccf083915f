//! Reading a decimal `Context`, and setting its flags.
//!
//! The current context is at the end of a chain of seven objects, so the heap remembers what it says.

use super::arithmetic::{Loss, Precision, Rounding};
use super::{MAGNITUDE_MAX, attributes, shared};
use crate::heap::Heap;
use crate::library::shortcut::require;
use crate::value::Value;

#[derive(Clone, Copy)]
pub struct Context {
    /// `Decimal` itself.
    pub(super) class: Value,
    pub(super) precision: Precision,
    /// The least and the greatest exponent of a first digit.
    pub(super) limits: [i64; 2],
    /// A coefficient below this is within the precision and the limits, with any exponent that can be packed.
    pub(super) exact_below: u64,
    object: Value,
    /// The greatest loss that is known to be flagged already, and not trapped.
    recorded: Loss,
}

pub(super) fn rounding(name: &Value) -> Option<Rounding> {
    Some(match name.as_short_bytes()? {
        b"ROUND_HALF_EVEN" => Rounding::HalfEven,
        b"ROUND_HALF_UP" => Rounding::HalfUp,
        b"ROUND_HALF_DOWN" => Rounding::HalfDown,
        b"ROUND_DOWN" => Rounding::Down,
        b"ROUND_UP" => Rounding::Up,
        b"ROUND_CEILING" => Rounding::Ceiling,
        b"ROUND_FLOOR" => Rounding::Floor,
        b"ROUND_05UP" => Rounding::ZeroFiveUp,
        _ => return None,
    })
}

impl Context {
    /// `None` stands for the current context of this class of decimals, if that exists already.
    #[inline(always)]
    pub(super) fn of(heap: &mut Heap, context: Value, class: Value) -> Option<Context> {
        match heap.decimal_context.value {
            _ if !context.is_none() => Context::read(heap, context),
            Some(current) if current.class == class => Some(current),
            _ => Context::find_current(heap, class),
        }
    }

    #[cold]
    fn find_current(heap: &mut Heap, class: Value) -> Option<Context> {
        let &[.., current, variable] = shared(heap, class)?;
        let variables = *heap.items(current).ok()?.first()?;
        let values = heap.slot(variables, "_values")?;
        let context = Context::read(heap, heap.lookup_bits(heap.dict(values).ok()?, variable)?)?;
        let table = |instance| Some(heap.instance(instance).ok()??.attributes);
        let sources =
            [current, variables, table(variables)?, values, context.object, table(context.object)?];
        heap.decimal_context.forget();
        heap.decimal_context.depend_on(&sources);
        Some(*heap.decimal_context.value.insert(context))
    }

    fn read(heap: &Heap, object: Value) -> Option<Context> {
        use Value as V;
        let names = const {
            [
                V::name("prec"),
                V::name("rounding"),
                V::name("Emin"),
                V::name("Emax"),
                V::name("clamp"),
            ]
        };
        let ([digits, mode, lowest, highest, clamp], shared) = attributes(heap, object, names)?;
        let digits = digits.as_int().filter(|digits| (1..MAGNITUDE_MAX).contains(digits))?;
        let limits = [lowest.as_int()?, highest.as_int()?];
        let is_wide = limits[0] <= i8::MIN.into() && limits[1] > 2 * i64::from(i8::MAX);
        let exact_below = if is_wide { 10u64.pow(digits.min(19) as u32) } else { 0 };
        (clamp.as_int()? == 0).then_some(Context {
            class: shared[0],
            precision: Precision { digits, rounding: rounding(mode)? },
            limits,
            exact_below,
            object,
            recorded: Loss::Nothing,
        })
    }

    /// Sets the flags for a loss. It declines, having set none, if the loss is trapped.
    #[inline(always)]
    pub(super) fn signal(&self, heap: &mut Heap, loss: Loss) -> Option<()> {
        if loss <= self.recorded { Some(()) } else { record(heap, self.object, loss) }
    }
}

pub(super) fn copy_of_signals(heap: &mut Heap, args: &[Value]) -> Option<Value> {
    let model = *heap.instance(*args.first()?).ok()??;
    let table = heap.new_dict().ok()?;
    require(heap.copy_into_empty(table, model.payload).ok()?)?;
    heap.new_instance(model.class, table).ok()
}

#[cold]
fn record(heap: &mut Heap, context: Value, loss: Loss) -> Option<()> {
    let names = const { [Value::name("traps"), Value::name("flags")] };
    let ([&traps, &flags], &[_, inexact, rounded, ..]) = attributes(heap, context, names)?;
    let signals = if loss == Loss::Inexact { &[inexact, rounded][..] } else { &[rounded] };
    let (traps, flags) = (heap.plain(traps).ok()?, heap.plain(flags).ok()?);
    for signal in signals {
        require(heap.lookup_bits(heap.dict(traps).ok()?, *signal)? == Value::FALSE)?;
    }
    for signal in signals {
        // A flag that is set already is left alone, so that a restored context stays clean.
        if heap.lookup_bits(heap.dict(flags).ok()?, *signal) != Some(Value::TRUE) {
            heap.insert(flags, *signal, Value::TRUE).ok()?;
        }
    }
    if let Some(current) = heap.decimal_context.value.as_mut().filter(|it| it.object == context)
        && current.recorded < loss
    {
        current.recorded = loss;
        heap.decimal_context.depend_on(&[traps, flags]);
    }
    Some(())
}
