//! Not sending the parts of large frames that the receiving node has had lately, from anyone.
//!
//! The sender cuts each large frame into chunks, at points that depend on the bytes, and first sends
//! a *question*: their BLAKE3 hashes. The receiver takes hold of those that it has, and answers with
//! a byte for each. The frames then follow without them. A miss is thus no error, and nothing is
//! remembered about a peer; the price is a round trip, during which the lane waits.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;

const FRAME_BYTES_MIN: usize = 32 << 10;
/// Larger frames are snapshots, which would only flush the cache.
const FRAME_BYTES_MAX: usize = 16 << 20;
const CACHE_BYTES_MAX: usize = 128 << 20;
const CHUNK_BYTES_MIN: usize = 4 << 10;
const CHUNK_BYTES_MAX: usize = 64 << 10;

/// In place of a frame's length, it says that the next frame is a question.
pub(super) const QUESTION_MARK: u32 = u32::MAX - 1;

type Hash = [u8; blake3::OUT_LEN];

pub(super) fn is_chunked(frame_bytes: usize) -> bool {
    (FRAME_BYTES_MIN..=FRAME_BYTES_MAX).contains(&frame_bytes)
}

/// The frame's chunks. About one position in 8,192 can end one.
pub(super) fn cut(mut frame: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let reach = &frame[..frame.len().min(CHUNK_BYTES_MAX)];
        let end = reach.get(CHUNK_BYTES_MIN..).and_then(first_boundary);
        let length = end.map_or(reach.len(), |end| CHUNK_BYTES_MIN + end);
        frame.split_off(..length).filter(|chunk| !chunk.is_empty())
    })
}

fn first_boundary(bytes: &[u8]) -> Option<usize> {
    const RUN: usize = 256;
    const SCORE_MIN: i16 = i16::MAX - 7;
    let score = |first: [u8; 2], second: [u8; 2]| {
        let mixed = i16::from_le_bytes(first).wrapping_mul(0x6f4b) ^ i16::from_le_bytes(second);
        mixed.wrapping_mul(0x2c95)
    };
    let highest = |run: &[u8]| {
        let words = &run.as_chunks::<2>().0[..=RUN / 2];
        words.iter().zip(&words[1..]).map(|(a, b)| score(*a, *b)).fold(i16::MIN, i16::max)
    };
    let mut runs = bytes.windows(RUN + 3).step_by(RUN);
    let start = RUN * runs.position(|run| highest(run).max(highest(&run[1..])) >= SCORE_MIN)?;
    let is_boundary = |at: &[u8]| score([at[0], at[1]], [at[2], at[3]]) >= SCORE_MIN;
    Some(start + bytes[start..].windows(4).position(is_boundary)?)
}

/// With its mark and its length.
pub(super) fn question(chunks: &[&[u8]]) -> Vec<u8> {
    let names = chunks.iter().map(|chunk| (*blake3::hash(chunk).as_bytes(), chunk.len()));
    let body = postcard::to_stdvec(&names.collect::<Vec<_>>()).expect("it is plain data");
    [&QUESTION_MARK.to_le_bytes()[..], &(body.len() as u32).to_le_bytes(), &body].concat()
}

/// A chunk that has been asked about, and is yet to be put in its frame.
pub(super) struct Expected {
    pub hash: Hash,
    pub size_bytes: usize,
    pub held: Option<Bytes>,
}

/// The large frames that a node has received last.
#[derive(Default)]
pub(super) struct Cache(Mutex<Contents>);

#[derive(Default)]
struct Contents {
    chunks: HashMap<Hash, (u64, Bytes)>,
    frames: VecDeque<(usize, Vec<Hash>)>,
    frames_dropped: u64,
    size_bytes: usize,
}

pub(super) type Layout = Vec<(Hash, Range<usize>)>;

impl Cache {
    pub fn look_up(&self, question: &[u8]) -> io::Result<VecDeque<Expected>> {
        let names: Vec<(Hash, usize)> = postcard::from_bytes(question).map_err(io::Error::other)?;
        let contents = self.0.lock();
        let expect = |(hash, size_bytes)| {
            let held = contents.chunks.get(&hash).map(|(_, chunk)| chunk.clone());
            Expected { hash, size_bytes, held: held.filter(|chunk| chunk.len() == size_bytes) }
        };
        Ok(names.into_iter().map(expect).collect())
    }

    /// Peers are trusted to have hashed what they sent.
    pub fn insert(&self, frame: &Bytes, layout: Layout) {
        let contents = &mut *self.0.lock();
        let number = contents.frames_dropped + contents.frames.len() as u64;
        contents.frames.push_back((frame.len(), layout.iter().map(|(hash, _)| *hash).collect()));
        contents.size_bytes += frame.len();
        for (hash, range) in layout {
            contents.chunks.insert(hash, (number, frame.slice(range)));
        }
        while contents.size_bytes > CACHE_BYTES_MAX
            && let Some((size_bytes, hashes)) = contents.frames.pop_front()
        {
            for hash in hashes {
                if contents.chunks.get(&hash).is_some_and(|it| it.0 == contents.frames_dropped) {
                    contents.chunks.remove(&hash);
                }
            }
            contents.size_bytes -= size_bytes;
            contents.frames_dropped += 1;
        }
    }
}
