//! How blocks are compressed.

use std::cell::RefCell;

use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};

const ZSTD_LEVEL: i32 = 1;
/// A block stays plain unless compression saves this share of it.
const SAVING_DIVISOR: usize = 8;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Codec {
    Lz4,
    /// Rows take about a quarter less room, and several times as long to compress and to read.
    Zstd,
}

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = Compressor::new(ZSTD_LEVEL).expect("the level exists").into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

impl Codec {
    /// `None` if that is not worthwhile.
    pub fn compress(self, plain: &[u8]) -> Option<Vec<u8>> {
        let less = match self {
            Codec::Lz4 => lz4_flex::block::compress(plain),
            Codec::Zstd => COMPRESSOR.with_borrow_mut(|it| it.compress(plain)).ok()?,
        };
        (less.len() < plain.len() - plain.len() / SAVING_DIVISOR).then_some(less)
    }

    /// Returns whether it has filled `plain` exactly.
    pub fn decompress(self, stored: &[u8], plain: &mut [u8]) -> bool {
        let bytes = match self {
            Codec::Lz4 => lz4_flex::block::decompress_into(stored, plain).ok(),
            Codec::Zstd => {
                DECOMPRESSOR.with_borrow_mut(|it| it.decompress_to_buffer(stored, plain)).ok()
            }
        };
        bytes == Some(plain.len())
    }
}
