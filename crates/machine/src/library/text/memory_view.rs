//! `memoryview`, of one dimension. `heap/buffer.rs` checks each view against what it views.

use crate::error::{Result, raise, type_error, unsupported, value_error};
use crate::heap::{Heap, MemoryView, Object, VALUE_BYTES};
use crate::library::container::slice::Selection;
use crate::library::number::packed::{Packing, native_size};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::constructor("memoryview()", |machine, args| {
        let view = view_of(&machine.heap, args.bind(["object"], [])?.0[0])?;
        machine.heap.new_view(view)
    }),
    Native::method("memoryview.__enter__", |m, args| receiver(m, args).map(|_| args.positional[0])),
    Native::method("memoryview.__exit__", |m, args| release(&mut m.heap, args.positional[0])),
    Native::method("memoryview.release", |m, args| release(&mut m.heap, args.exactly::<1>()?[0])),
    Native::method("memoryview.cast", cast),
    Native::method("memoryview.tobytes", to_bytes),
    Native::method("memoryview.tolist", to_list),
    Native::method("memoryview.toreadonly", |m, args| {
        m.heap.new_view(MemoryView { is_readonly: true, ..receiver(m, args)? })
    }),
    Native::getter("memoryview.obj", |m, args| Ok(receiver(m, args)?.owner)),
    Native::getter("memoryview.format", |m, args| {
        m.heap.new_str(char::from(receiver(m, args)?.format).to_string())
    }),
    Native::getter("memoryview.itemsize", |m, args| {
        Ok(Value::count(receiver(m, args)?.item_bytes()))
    }),
    Native::getter("memoryview.nbytes", |m, args| {
        Ok(Value::count(receiver(m, args)?.total_bytes()))
    }),
    Native::getter("memoryview.ndim", |m, args| receiver(m, args).map(|_| Value::int(1))),
    Native::getter("memoryview.readonly", |m, args| {
        Ok(Value::bool(receiver(m, args)?.is_readonly))
    }),
    Native::getter("memoryview.shape", |m, args| {
        m.heap.new_tuple([Value::int(receiver(m, args)?.count.into())])
    }),
    Native::getter("memoryview.strides", |m, args| {
        m.heap.new_tuple([Value::int(receiver(m, args)?.stride)])
    }),
    Native::getter("memoryview.suboffsets", |m, args| {
        receiver(m, args).and_then(|_| m.heap.new_tuple([]))
    }),
    Native::getter("memoryview.contiguous", is_contiguous),
    Native::getter("memoryview.c_contiguous", is_contiguous),
    Native::getter("memoryview.f_contiguous", is_contiguous),
];

/// A view of all of a buffer. It has been checked, so its items can be read and written.
fn view_of(heap: &Heap, buffer: Value) -> Result<MemoryView> {
    if let Some(Object::MemoryView(view)) = heap.object(buffer)? {
        return heap.viewed_bytes(view).map(|_| *view);
    }
    let Some(((storage, format), (bytes, version))) =
        heap.storage_of(buffer)?.zip(heap.owned_bytes(buffer)?)
    else {
        let class = heap.type_name(buffer);
        return Err(type_error(format!(
            "memoryview: a bytes-like object is required, not '{class}'"
        )));
    };
    let size = native_size(format).unwrap_or(1);
    let count =
        u32::try_from(bytes.len() / size).map_err(|_| unsupported("a view of over 4 GiB"))?;
    let is_readonly = !heap.is_byte_array(storage);
    Ok(MemoryView {
        owner: buffer,
        start: 0,
        stride: size as i64,
        count,
        version,
        format,
        is_readonly,
    })
}

fn receiver(machine: &Machine, args: Args<'_>) -> Result<MemoryView> {
    view_of(&machine.heap, args.exactly::<1>()?[0])
}

fn is_contiguous(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    Ok(Value::bool(receiver(machine, args)?.is_contiguous()))
}

fn release(heap: &mut Heap, view: Value) -> Result<Value> {
    // This is the last chance to notice that the owner was resized.
    if let Err(error) = view_of(heap, view)
        && error.is_fatal()
    {
        return Err(error);
    }
    view.as_object().map(|id| heap.release_view(id)).transpose()?;
    Ok(Value::NONE)
}

fn to_bytes(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([view], [order]) = args.bind([""], ["order"])?;
    let heap = &mut machine.heap;
    if let Some(order) = order.filter(|order| !order.is_none())
        && !matches!(heap.str(&order)?, "C" | "F" | "A")
    {
        return Err(value_error("order must be 'C', 'F' or 'A'"));
    }
    heap.new_bytes(heap.copy_of_bytes(view)?.unwrap_or_default())
}

fn to_list(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let view = receiver(machine, args)?;
    let (heap, count) = (&mut machine.heap, view.count as usize);
    heap.reserve(count * VALUE_BYTES)?;
    heap.charge(2 * count)?;
    let items = (0..count).map(|index| item(heap, &view, index)).collect::<Result<_>>()?;
    heap.new_list(items)
}

fn cast(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([view, format], [shape]) = args.bind(["", "format"], ["shape"])?;
    let heap = &mut machine.heap;
    let view = view_of(heap, view)?;
    let is_byte = |format| matches!(format, b'B' | b'b' | b'c');
    let (format, size) = match heap.str(&format)?.as_bytes() {
        [b'@', _] => return Err(unsupported("a view whose format starts with '@'")),
        &[format] if format != b'e' => native_size(format).map(|size| (format, size)),
        _ => None,
    }
    .ok_or_else(|| {
        value_error("memoryview: destination format must be a native single character format")
    })?;
    let count = view.total_bytes() / size;
    let problem = match shape.map(|shape| heap.items(shape)).transpose()? {
        _ if !view.is_contiguous() => "casts are restricted to C-contiguous views",
        _ if !is_byte(format) && !is_byte(view.format) => {
            "cannot cast between two non-byte formats"
        }
        _ if count * size != view.total_bytes() => "length is not a multiple of itemsize",
        Some(shape) if shape != [Value::count(count)] || count == 0 => {
            return Err(unsupported("a `memoryview` with other than one dimension"));
        }
        _ => {
            let count = u32::try_from(count).map_err(|_| unsupported("a view of over 4 GiB"))?;
            return heap.new_view(MemoryView { format, count, stride: size as i64, ..view });
        }
    };
    Err(type_error(format!("memoryview: {problem}")))
}

fn packing(view: &MemoryView) -> Result<Packing> {
    Packing::native(view.format).ok_or_else(|| {
        let format = char::from(view.format);
        raise(Type::NotImplementedError, format!("memoryview: format {format} not supported"))
    })
}

fn item(heap: &mut Heap, view: &MemoryView, index: usize) -> Result<Value> {
    let packing = packing(view)?;
    packing.unpack(packing.read(&heap.viewed_bytes(view)?[view.item_range(index)]), heap)
}

/// The item that an iterator has reached, if there is one.
pub fn item_at(heap: &mut Heap, view: Value, index: i64) -> Result<Option<Value>> {
    let view = view_of(heap, view)?;
    let index = usize::try_from(index).ok().filter(|index| *index < view.count as usize);
    index.map(|index| item(heap, &view, index)).transpose()
}

/// The view of some items, or else the index of one. May ask.
fn select(
    machine: &mut Machine,
    view: &MemoryView,
    key: Value,
) -> Result<std::result::Result<MemoryView, usize>> {
    if matches!(machine.heap.builtin_type_of(key)?, Type::Tuple | Type::Ellipsis) {
        return Err(unsupported("a `memoryview` with other than one dimension"));
    }
    Ok(match machine.select(key, view.count as usize)? {
        Selection::One(index) => Err(index),
        Selection::Slice(span) => Ok(MemoryView {
            start: view.start.wrapping_add(span.start.wrapping_mul(view.stride)),
            stride: view.stride.wrapping_mul(span.step),
            count: span.count as u32,
            ..*view
        }),
    })
}

/// `view[key]`. May ask.
pub fn get_item(machine: &mut Machine, view: Value, key: Value) -> Result<Value> {
    let view = view_of(&machine.heap, view)?;
    match select(machine, &view, key)? {
        Ok(part) => machine.heap.new_view(part),
        Err(index) => item(&mut machine.heap, &view, index),
    }
}

/// `view[key] = value`. May ask.
pub fn set_item(machine: &mut Machine, view: Value, key: Value, value: Value) -> Result<()> {
    let view = view_of(&machine.heap, view)?;
    if view.is_readonly {
        return Err(type_error("cannot modify read-only memory"));
    }
    let (target, new) = match select(machine, &view, key)? {
        Ok(part) => {
            let source = view_of(&machine.heap, value)?;
            if (source.format, source.count) != (part.format, part.count) {
                return Err(value_error(
                    "memoryview assignment: lvalue and rvalue have different structures",
                ));
            }
            (part, machine.heap.copy_of_bytes(value)?.unwrap_or_default())
        }
        Err(index) => {
            let packing = packing(&view)?;
            let bits = packing.pack(machine, value)?.ok_or_else(|| {
                value_error(format!(
                    "memoryview: invalid value for format '{}'",
                    char::from(view.format)
                ))
            })?;
            let start = view.item_range(index).start as i64;
            (MemoryView { start, count: 1, ..view }, packing.write(bits).to_vec())
        }
    };
    let heap = &mut machine.heap;
    if !target.is_contiguous() {
        heap.charge(target.count as usize)?;
    }
    let storage = heap.storage_of(view.owner)?.map_or(Value::NONE, |(storage, _)| storage);
    let bytes = &mut heap.byte_array_mut(storage)?.bytes;
    if target.is_contiguous() {
        bytes[target.range()].copy_from_slice(&new);
    } else {
        for (index, item) in new.chunks(target.item_bytes()).enumerate() {
            bytes[target.item_range(index)].copy_from_slice(item);
        }
    }
    Ok(())
}
