use super::*;
impl Payload for Bytes {
    fn size_bytes(&self) -> usize {
        self.len()
    }

    fn encode_into(&self, buffer: &mut Vec<u8>) {
        buffer.extend_from_slice(self);
    }

    fn decode(bytes: Bytes) -> io::Result<Bytes> {
        if bytes == "malformed" { Err(io::Error::other("malformed")) } else { Ok(bytes) }
    }
}
