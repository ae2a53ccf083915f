//! One file of the log. Its name is all the header that it has, so renaming it empties it.

use super::frame::Sequence;

pub struct Segment {
    /// Frames lie in the order of their segments' numbers.
    pub number: u64,
    pub salt: u64,
    pub name: String,
    pub size_bytes: usize,
    /// Where its next frame would begin.
    pub used_bytes: usize,
    /// The sequence that follows its last frame.
    pub end: Sequence,
}

impl Segment {
    pub fn new(number: u64, salt: u64, size_bytes: usize) -> Segment {
        let name = format!("{number:012}-{salt:016x}.segment");
        Segment { number, salt, name, size_bytes, used_bytes: 0, end: Sequence::default() }
    }

    /// `None` for a file that is no segment.
    pub fn named(name: &str) -> Option<Segment> {
        let (number, salt) = name.strip_suffix(".segment")?.split_once('-')?;
        let segment = Segment::new(number.parse().ok()?, u64::from_str_radix(salt, 16).ok()?, 0);
        (segment.name == name).then_some(segment)
    }
}
