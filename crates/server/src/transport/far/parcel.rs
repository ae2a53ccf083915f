//! What parcels and chunks look like on the wire. Each is a *block*: two lengths, and bytes that Zstandard has compressed.

use std::cell::RefCell;
use std::io;

use bytes::Bytes;
use fastcdc::v2020::FastCDC;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};
use zstd::bulk::{Compressor, Decompressor};

use crate::transport::frame::as_bytes;

const CHUNK_BYTES_MIN: u32 = 4 << 10;
const CHUNK_BYTES_MEAN: u32 = 16 << 10;
pub const CHUNK_BYTES_MAX: u32 = 64 << 10;
const COMPRESSION_LEVEL: i32 = 1;
const BLOCK_HEADER_BYTES: usize = 8;

pub type ChunkHash = [u8; blake3::OUT_LEN];

/// One frame of a packet. A parcel is a list of these, and an empty one only tests the connection.
#[derive(Serialize, Deserialize)]
pub enum Part<'a> {
    Whole(#[serde(serialize_with = "as_bytes")] &'a [u8]),
    Listed(Vec<ChunkHash>),
}

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(COMPRESSION_LEVEL).expect("the level exists"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub fn hash(chunk: &[u8]) -> ChunkHash {
    blake3::hash(chunk).into()
}

pub fn cut(frame: &Bytes) -> Vec<(ChunkHash, Bytes)> {
    let cuts = FastCDC::new(frame, CHUNK_BYTES_MIN, CHUNK_BYTES_MEAN, CHUNK_BYTES_MAX);
    let chunks = cuts.map(|it| frame.slice(it.offset..it.offset + it.length));
    chunks.map(|chunk| (hash(&chunk), chunk)).collect()
}

pub fn block(bytes: &[u8]) -> io::Result<Vec<u8>> {
    let compressed = COMPRESSOR.with_borrow_mut(|it| it.compress(bytes))?;
    let lengths = [compressed.len(), bytes.len()].map(|length| (length as u32).to_le_bytes());
    Ok([lengths.as_flattened(), &compressed].concat())
}

/// `note_read` is told of the bytes as they arrive.
pub async fn read_block(
    stream: &mut (impl AsyncRead + Unpin),
    bytes_max: usize,
    mut note_read: impl FnMut(usize),
) -> io::Result<Vec<u8>> {
    let compressed_bytes = stream.read_u32_le().await?;
    let bytes = stream.read_u32_le().await? as usize;
    if bytes > bytes_max || compressed_bytes as usize > zstd::zstd_safe::compress_bound(bytes) {
        return Err(io::Error::other(format!("a block of {bytes} bytes is too long")));
    }
    note_read(BLOCK_HEADER_BYTES);
    let mut compressed = Vec::with_capacity(compressed_bytes.min(CHUNK_BYTES_MAX) as usize);
    let mut rest = stream.take(compressed_bytes.into());
    while rest.limit() > 0 {
        match rest.read_buf(&mut compressed).await? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            read => note_read(read),
        }
    }
    DECOMPRESSOR.with_borrow_mut(|it| it.decompress(&compressed, bytes))
}
