//! Hash functions, each with its running state as `bytes`, so that a hash in progress hops like any other data.
//!
//! That state is what the RustCrypto crates serialize, less its trailing zeros. It is part of an image, so a
//! test pins it.

use sha2::Digest;
use sha2::digest::common::hazmat::{SerializableState, SerializedState};

use crate::error::{Result, fault, type_error};
use crate::heap::View;
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::value::Value;

const FUEL_PER_CALL: usize = 16;
const BYTES_PER_FUEL: usize = 4;

pub const NATIVES: &[Native] = &[Native::function("hashlib.advance", advance)];

/// `advance(name, state, data)`: the next state, or with `None` for the data, the digest. The first state is `None`.
fn advance(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [name, state, data] = args.exactly()?;
    let heap = &mut machine.heap;
    let state = (!state.is_none()).then(|| heap.buffer(state)).transpose()?;
    let data = match heap.plain_view(&data)? {
        View::None => None,
        View::Str(_) => return Err(type_error("Strings must be encoded before hashing")),
        _ => Some(heap.buffer(data)?),
    };
    let (run, slowness): (Run, usize) = match heap.str(&name)? {
        "md5" => (run::<md5::Md5, 16, 8>, 2),
        "sha1" => (run::<sha1::Sha1, 20, 8>, 1),
        "sha224" => (run::<sha2::Sha224, 32, 8>, 1),
        "sha256" => (run::<sha2::Sha256, 32, 8>, 1),
        "sha384" => (run::<sha2::Sha384, 64, 16>, 2),
        "sha512" => (run::<sha2::Sha512, 64, 16>, 2),
        "sha3_224" => (run::<sha3::Sha3_224, 0, 0>, 4),
        "sha3_256" => (run::<sha3::Sha3_256, 0, 0>, 4),
        "sha3_384" => (run::<sha3::Sha3_384, 0, 0>, 4),
        "sha3_512" => (run::<sha3::Sha3_512, 0, 0>, 4),
        _ => return Err(args.error("needs the name of a hash function")),
    };
    heap.charge(slowness * (FUEL_PER_CALL + data.map_or(0, <[u8]>::len) / BYTES_PER_FUEL))?;
    let bytes = run(state, data).ok_or_else(|| fault("the state of a hash was damaged"))?;
    heap.new_bytes(bytes)
}

type Run = fn(Option<&[u8]>, Option<&[u8]>) -> Option<Vec<u8>>;

/// The count of blocks so far is at `COUNT_AT` in the state, in `COUNT_BYTES` little-endian bytes.
fn run<H: Digest + SerializableState, const COUNT_AT: usize, const COUNT_BYTES: usize>(
    state: Option<&[u8]>,
    data: Option<&[u8]>,
) -> Option<Vec<u8>> {
    let mut hash = H::new();
    if let Some(state) = state {
        let mut whole = SerializedState::<H>::default();
        whole.get_mut(..state.len())?.copy_from_slice(state);
        // The crates' arithmetic would overflow on a count that no real hash reaches.
        whole[COUNT_AT..][..COUNT_BYTES].iter().skip(6).all(|byte| *byte == 0).then_some(())?;
        hash = H::deserialize(&whole).ok()?;
    }
    let Some(data) = data else { return Some(hash.finalize().to_vec()) };
    hash.update(data);
    let state = hash.serialize();
    Some(state[..state.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1)].to_vec())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_state_with_an_impossible_count_is_refused() {
        let state = [[0; 32].as_slice(), &[0xff; 8]].concat();
        assert_eq!(run::<sha2::Sha256, 32, 8>(Some(&state), None), None);
    }

    #[test]
    fn the_states_that_images_hold_are_as_pinned() {
        let all: [Run; 5] = [
            run::<md5::Md5, 16, 8>,
            run::<sha1::Sha1, 20, 8>,
            run::<sha2::Sha256, 32, 8>,
            run::<sha2::Sha512, 64, 16>,
            run::<sha3::Sha3_256, 0, 0>,
        ];
        let states = all.map(|run| run(None, Some(&[7; 300])).unwrap()).concat();
        assert_eq!(twox_hash::XxHash3_64::oneshot(&states), 10255416022270587286);
    }
}
