//! How a header lies in the store. It is cut into pieces, because the host copies a value several times
//! whenever it writes, reads or moves one.

use std::ops::ControlFlow;

use super::base::{Base, Setter};
use super::keys::HEADER;

const PIECE_BYTES: usize = 1 << 20;

fn key(piece: usize) -> Vec<u8> {
    match piece {
        0 => HEADER.to_vec(),
        _ => [HEADER, &(piece as u32).to_be_bytes()].concat(),
    }
}

/// Gives the changes that replace the header of `old` by this one.
pub fn write(header: &[u8], old: &dyn Base, set: &mut Setter<'_>) {
    let pieces = header.chunks(PIECE_BYTES);
    let surplus = (pieces.len()..).map(key).take_while(|key| old.get(key).is_some());
    pieces.enumerate().for_each(|(number, piece)| set(&key(number), Some(piece)));
    surplus.for_each(|key| set(&key, None));
}

pub fn read(base: &dyn Base) -> Option<Vec<u8>> {
    let mut header = Vec::new();
    base.scan(HEADER, HEADER, &mut |_, piece| {
        header.extend_from_slice(piece);
        ControlFlow::Continue(())
    });
    (!header.is_empty()).then_some(header)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::base::MemoryBase;

    #[test]
    fn a_header_reads_back_after_a_longer_or_a_shorter_one() {
        let mut base = MemoryBase::default();
        assert_eq!(read(&base), None);
        for length in [5, 3 * PIECE_BYTES + 1, PIECE_BYTES, 2 * PIECE_BYTES, 1] {
            let header: Vec<u8> = (0..length).map(|it| (it % 251) as u8).collect();
            write(&header, &base.clone(), &mut |key, value| base.set(key, value));
            assert!(read(&base) == Some(header));
        }
    }
}
