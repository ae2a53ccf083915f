//! The codings in which a service may have compressed a response's body (RFC 9110, section 8.4).

use std::io::Read;

use flate2::bufread::{DeflateDecoder, MultiGzDecoder, ZlibDecoder};
use hyper::HeaderMap;
use hyper::header::{CONTENT_ENCODING, TRANSFER_ENCODING};

/// Each may give as much as a response may have, so their number bounds the work.
pub const CODINGS_MAX: usize = 4;
/// It bounds a decoder's own memory. RFC 9659 allows zstd half as much.
const WINDOW_BITS_MAX: u32 = 24;
/// How a stream begins that asks for a larger window than Brotli's RFC 7932 allows.
const LARGE_WINDOW: u8 = 0x11;

/// In the order in which they were applied. hyper has undone `chunked`.
pub fn codings_of(headers: &HeaderMap) -> Vec<String> {
    let values = headers.get_all(CONTENT_ENCODING).iter().chain(headers.get_all(TRANSFER_ENCODING));
    let names = values.flat_map(|it| it.as_bytes().split(|byte| *byte == b','));
    let names = names.map(|it| String::from_utf8_lossy(it.trim_ascii()).to_ascii_lowercase());
    // Some services put their charset here.
    let is_coding = |name: &String| {
        !matches!(&**name, "" | "identity" | "none" | "binary" | "chunked")
            && encoding_rs::Encoding::for_label(name.as_bytes()).is_none()
    };
    names.filter(is_coding).collect()
}

/// It takes what it reads from the front of `bytes`.
pub fn decoder<'a>(coding: &str, bytes: &'a mut &[u8]) -> Option<Box<dyn Read + Send + 'a>> {
    Some(match (coding, *bytes) {
        // As in a 204 or a 304.
        (_, []) => Box::new(bytes),
        ("gzip" | "x-gzip", _) => Box::new(MultiGzDecoder::new(bytes)),
        ("deflate", &[first, second, ..])
            if first & 0xf == 8 && u16::from_be_bytes([first, second]) % 31 == 0 =>
        {
            Box::new(ZlibDecoder::new(bytes))
        }
        // The RFC warns that some services leave zlib's header out.
        ("deflate", _) => Box::new(DeflateDecoder::new(bytes)),
        ("br", [first, ..]) if first & 0x7f != LARGE_WINDOW => {
            Box::new(brotli_decompressor::Decompressor::new(bytes, 0))
        }
        ("zstd", _) => {
            let mut decoder = zstd::Decoder::with_buffer(bytes).ok()?;
            decoder.window_log_max(WINDOW_BITS_MAX).ok()?;
            Box::new(decoder)
        }
        _ => return None,
    })
}
