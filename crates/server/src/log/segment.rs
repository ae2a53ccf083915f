//! A segment, which is one file of the log. The file has no header: its number and its salt are in
//! its name. Frames are checksummed with the salt, so renaming the file in effect empties it.

use super::frame::Sequence;

pub struct Segment {
    /// Frames lie in the order of their segments' numbers.
    pub number: u64,
    pub salt: u64,
    pub name: String,
    pub size_bytes: usize,
    /// The offset at which the segment's next frame would begin.
    pub used_bytes: usize,
    /// The sequence number that follows that of the segment's last frame.
    pub end: Sequence,
}

impl Segment {
    pub fn new(number: u64, salt: u64, size_bytes: usize) -> Segment {
        let name = format!("{number:012}-{salt:016x}.segment");
        Segment { number, salt, name, size_bytes, used_bytes: 0, end: Sequence::default() }
    }

    /// Parses a file's name. Returns `None` if the file is not a segment.
    pub fn named(name: &str) -> Option<Segment> {
        let (number, salt) = name.strip_suffix(".segment")?.split_once('-')?;
        let segment = Segment::new(number.parse().ok()?, u64::from_str_radix(salt, 16).ok()?, 0);
        (segment.name == name).then_some(segment)
    }
}
