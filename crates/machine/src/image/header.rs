//! What comes before the arena: a magic number, a version, a checksum and the program's hash.
//!
//! The checksum is against accidents. Anyone can compute it, so nothing relies on it for safety.

use bytes::Bytes;
use twox_hash::XxHash3_64;

use super::{Arena, ImageError};
use crate::module::ProgramHash;
use crate::program::Program;

/// It changes with the encoding, and with how objects are counted against the memory budget.
const VERSION: u8 = 4;

const VERSION_AT: usize = 3;
const CHECKSUM_AT: usize = 4;
const PROGRAM_AT: usize = 12;
const HEADER_BYTES: usize = 44;

#[derive(Clone, Copy)]
pub enum Magic {
    Image,
    Parcel,
}

impl Magic {
    fn bytes(self) -> &'static [u8; VERSION_AT] {
        match self {
            Magic::Image => b"WPI",
            Magic::Parcel => b"WPP",
        }
    }
}

/// A header without its checksum, in a buffer with room for an arena of about `arena_bytes`.
pub fn begin(magic: Magic, program: &Program, arena_bytes: usize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(HEADER_BYTES + arena_bytes);
    bytes.extend_from_slice(magic.bytes());
    bytes.push(VERSION);
    bytes.resize(PROGRAM_AT, 0);
    bytes.extend_from_slice(&program.hash().0);
    bytes
}

pub fn seal(mut bytes: Vec<u8>) -> Bytes {
    let checksum = checksum(&bytes);
    bytes[CHECKSUM_AT..PROGRAM_AT].copy_from_slice(&checksum);
    // Images are kept for long, and by the thousand, so they do not keep much spare room.
    if bytes.capacity() - bytes.len() > bytes.len() / 4 {
        bytes.shrink_to_fit();
    }
    bytes.into()
}

/// Reads only the header.
fn program_hash(magic: Magic, bytes: &[u8]) -> Result<ProgramHash, ImageError> {
    let header = bytes.get(..HEADER_BYTES).filter(|header| header.starts_with(magic.bytes()));
    let header = header.ok_or(ImageError::NotAnImage)?;
    if header[VERSION_AT] != VERSION {
        return Err(ImageError::Version(header[VERSION_AT]));
    }
    header.last_chunk().copied().map(ProgramHash).ok_or(ImageError::NotAnImage)
}

/// The program that an image or a parcel belongs to. It reads only the header.
pub fn program_named_in(bytes: &[u8]) -> Option<ProgramHash> {
    program_hash(Magic::Parcel, bytes).or_else(|_| program_hash(Magic::Image, bytes)).ok()
}

pub fn open(magic: Magic, program: &Program, bytes: &Bytes) -> Result<Arena, ImageError> {
    let named = program_hash(magic, bytes)?;
    if bytes[CHECKSUM_AT..PROGRAM_AT] != checksum(bytes) {
        return Err(ImageError::Damaged);
    }
    if named != program.hash() {
        return Err(ImageError::OtherProgram(named));
    }
    Ok(Arena::open(bytes.slice(HEADER_BYTES..))?)
}

/// Of all that follows it, except for objects that have checksums of their own.
fn checksum(bytes: &[u8]) -> [u8; 8] {
    let (header, arena) = bytes.split_at(HEADER_BYTES);
    let checksum = match Arena::parted_bytes(arena) {
        0 => XxHash3_64::oneshot(&bytes[PROGRAM_AT..]),
        parted_bytes => {
            let seed = XxHash3_64::oneshot(&header[PROGRAM_AT..]);
            XxHash3_64::oneshot_with_seed(seed, &arena[parted_bytes..])
        }
    };
    checksum.to_le_bytes()
}
