//! The natives of `zlib`. They use zlib itself, built into the binary, so the bytes are CPython's at every place.
//!
//! zlib's state cannot be saved, so each call handles a whole stream from its start.

use flate2::{Compress, Compression, Decompress, FlushCompress, FlushDecompress, Status};

use super::module_error;
use crate::error::{Result, fault};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::value::Value;

pub const NATIVES: &[Native] =
    &[Native::function("zlib.deflate", deflate), Native::function("zlib.inflate", inflate)];

/// Setting up a stream clears tables of some hundreds of kilobytes.
const DEFLATE_FUEL: usize = 8000;
const FLUSH_FUEL: usize = 500;
/// By zlib's numbers.
const FLUSHES: [FlushCompress; 5] = [
    FlushCompress::None,
    FlushCompress::Partial,
    FlushCompress::Sync,
    FlushCompress::Full,
    FlushCompress::Finish,
];
const INFLATE_FUEL: usize = 500;
/// By level. The higher ones search much further for a match, on the worst input.
const DEFLATE_FUEL_PER_BYTE: [usize; 10] = [1, 4, 4, 6, 6, 8, 16, 24, 64, 160];
const OUTPUT_STEP_BYTES: usize = 16 << 10;

enum Wrapper {
    None,
    Zlib,
    Gzip,
}

fn window(args: Args<'_>, bits: Value) -> Result<(Wrapper, u8)> {
    match bits.as_int() {
        Some(bits @ -15..=-9) => Ok((Wrapper::None, -bits as u8)),
        Some(bits @ 9..=15) => Ok((Wrapper::Zlib, bits as u8)),
        Some(bits @ 25..=31) => Ok((Wrapper::Gzip, bits as u8 - 16)),
        _ => Err(args.error("needs the size of a window")),
    }
}

/// `deflate(data, level, wbits, flushes=(len(data), Z_FINISH))`. Each flush is a position in the data, and then a mode.
fn deflate(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([data, level, bits], [flushes]) = args.bind([""; 3], [""])?;
    let Some(level @ 0..=9) = level.as_int() else { return Err(args.error("needs a level")) };
    let heap = &mut machine.heap;
    let bytes = heap.buffer(data)?;
    heap.charge(DEFLATE_FUEL + bytes.len() * DEFLATE_FUEL_PER_BYTE[level as usize])?;
    let finish = [Value::count(bytes.len()), Value::count(FLUSHES.len() - 1)];
    let flushes = flushes.map_or(Ok(&finish[..]), |it| heap.items(it))?.as_chunks().0;
    heap.charge(flushes.len().saturating_sub(1) * FLUSH_FUEL)?;
    let room = bytes.len() + bytes.len() / 4 + 64 * flushes.len();
    heap.reserve_scratch(room)?;
    let level = Compression::new(level as u32);
    let mut stream = match window(args, bits)? {
        (Wrapper::Gzip, bits) => Compress::new_gzip(level, bits),
        (wrapper, bits) => {
            Compress::new_with_window_bits(level, matches!(wrapper, Wrapper::Zlib), bits)
        }
    };
    let mut out = Vec::with_capacity(room);
    for [end, mode] in flushes {
        let part = end.as_int().and_then(|it| bytes.get(stream.total_in() as usize..it as usize));
        let Some((part, mode)) = part.zip(mode.as_int().and_then(|it| FLUSHES.get(it as usize)))
        else {
            return Err(args.error("needs flushes in order"));
        };
        if stream.compress_vec(part, &mut out, *mode).is_err() || out.len() == out.capacity() {
            return Err(fault("zlib could not compress"));
        }
    }
    heap.new_bytes(out.into_boxed_slice())
}

/// `inflate(error, data, wbits, limit=None)`: the output so far, and how much input the stream took, or `None` if it
/// has not ended. If it has stopped because the output is at its limit, that is the complement of the input taken.
fn inflate(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let ([error, data, bits], [limit]) = args.bind([""; 3], [""])?;
    let limit = limit.and_then(Value::as_int).map_or(usize::MAX, |it| it as usize);
    let heap = &machine.heap;
    let bytes = heap.buffer(data)?;
    heap.charge(INFLATE_FUEL + bytes.len() * 2)?;
    let mut stream = match window(args, bits)? {
        (Wrapper::Gzip, bits) => Decompress::new_gzip(bits),
        (wrapper, bits) => Decompress::new_with_window_bits(matches!(wrapper, Wrapper::Zlib), bits),
    };
    let (mut out, mut step) = (Vec::new(), vec![0; OUTPUT_STEP_BYTES]);
    let taken = loop {
        step.truncate(limit - out.len());
        let status = stream.decompress(
            &bytes[stream.total_in() as usize..],
            &mut step,
            FlushDecompress::None,
        );
        let made = stream.total_out() as usize - out.len();
        heap.reserve(out.len() + made)?;
        heap.charge(made / 4)?;
        out.extend_from_slice(&step[..made]);
        match status {
            Ok(Status::StreamEnd) => break Value::count(stream.total_in() as usize),
            Ok(_) if out.len() == limit => break Value::int(!stream.total_in() as i64),
            Ok(_) if made < step.len() => break Value::NONE,
            Ok(_) => {}
            Err(problem) => {
                let problem = format!(
                    "Error -3 while decompressing data: {}",
                    problem.message().unwrap_or("invalid input data")
                );
                return Err(module_error(machine, error, &problem));
            }
        }
    };
    let out = machine.heap.new_bytes(out.into_boxed_slice())?;
    machine.heap.new_tuple([out, taken])
}
