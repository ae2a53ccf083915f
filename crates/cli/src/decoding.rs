//! Input as UTF-8, whether it was saved as that or as UTF-16.

use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;

use encoding_rs::{Decoder, DecoderResult, UTF_8};

const BUFFER_BYTES: usize = 64 << 10;
/// No UTF-8 has this byte.
const MALFORMED: u8 = 0xff;

/// A byte order mark is obeyed, and left out. What is malformed stays so, for the caller to refuse with its line. The usual
/// replacement character would instead make two keys into one.
pub fn decoded(bytes: impl Read + Send) -> impl Read + Send {
    let bytes = BufReader::with_capacity(BUFFER_BYTES, bytes);
    Decoding {
        bytes,
        decoder: Some(UTF_8.new_decoder()),
        text: vec![0; BUFFER_BYTES],
        unread: 0..0,
    }
}

struct Decoding<R> {
    bytes: BufReader<R>,
    /// `None` after the end of the input.
    decoder: Option<Decoder>,
    text: Vec<u8>,
    unread: Range<usize>,
}

impl<R: Read> Read for Decoding<R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        while self.unread.is_empty()
            && let Some(decoder) = &mut self.decoder
        {
            let (bytes, room) = (self.bytes.fill_buf()?, &mut self.text[..BUFFER_BYTES - 1]);
            let is_last = bytes.is_empty();
            let (result, read, written) =
                decoder.decode_to_utf8_without_replacement(bytes, room, is_last);
            self.bytes.consume(read);
            self.text[written] = MALFORMED;
            self.unread = 0..written + usize::from(matches!(result, DecoderResult::Malformed(..)));
            self.decoder.take_if(|_| is_last);
        }
        let count = (&self.text[self.unread.clone()]).read(into)?;
        self.unread.start += count;
        Ok(count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn utf16_is_decoded_exactly_or_is_no_text() {
        let text = "crate 📦\n".repeat(20_000);
        for order in [u16::to_le_bytes, u16::to_be_bytes] {
            let bytes = Vec::from_iter(format!("\u{feff}{text}").encode_utf16().flat_map(order));
            assert_eq!(io::read_to_string(decoded(&bytes[..])).unwrap(), text);
            let without_half_a_pair = [&bytes[..16], &bytes[18..]].concat();
            for bad in [&without_half_a_pair[..], &bytes[..16], &bytes[..5]] {
                assert!(io::read_to_string(decoded(bad)).is_err());
            }
        }
    }
}
