//! One flush: what replicas give to it, how the host runs it, and what each replica gets back.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use waypoint_map::Position;
use waypoint_place::{Base, Malformed, VersionedState, store_pairs};

use crate::disk::store::{Generation, Opened, Space, SpaceSetter, Store};

/// What one replica gives to a flush.
pub struct Part {
    pub generation: Generation,
    pub content: Content,
}

pub enum Content {
    /// What has changed in this copy of the replica's state, which is about `size_bytes`.
    State { position: Position, state: Box<VersionedState>, size_bytes: usize },
    /// Keys for a generation that is not in use yet. The last of them come with the position of the whole state.
    Keys { keys: Vec<(Bytes, Bytes)>, completes: Option<Position> },
}

/// The answer to a [`Part`].
pub struct Flushed {
    pub generation: Generation,
    pub outcome: Outcome,
}

pub enum Outcome {
    /// This part has not been stored. Later ones may be.
    DiskFull,
    /// The keys so far.
    Staged(Arc<dyn Base>),
    /// It is `None` if the keys are no state.
    Completed(Option<Box<Opened>>),
    /// The copy that was flushed, and the base that now has all of it.
    Checkpointed(Box<Opened>, Arc<dyn Base>),
}

/// Work for the host's store. A space without content is to be forgotten.
pub struct Flush {
    pub(super) parts: Vec<(Space, Option<Content>)>,
    /// The size of all the node's states. A store that is much larger holds garbage.
    pub live_bytes: u64,
}

/// A space without an outcome could not be forgotten yet.
pub struct FlushDone(pub(crate) Vec<(Space, Option<Outcome>)>);

impl Opened {
    pub(crate) fn read(base: &Arc<dyn Base>, position: Position) -> Result<Box<Opened>, Malformed> {
        let (state, header_bytes) = VersionedState::open(base)?;
        Ok(Box::new(Opened { position, programs: state.programs(), state, header_bytes }))
    }
}

impl Content {
    pub(super) fn size_bytes(&self) -> usize {
        match self {
            Content::State { size_bytes, .. } => *size_bytes,
            Content::Keys { keys, .. } => keys.iter().map(|(key, it)| key.len() + it.len()).sum(),
        }
    }

    fn position(&self) -> Option<Position> {
        match self {
            Content::State { position, .. } => Some(*position),
            Content::Keys { completes, .. } => *completes,
        }
    }

    fn cleared_prefixes(&self) -> Vec<Vec<u8>> {
        if let Content::State { state, .. } = self { state.cleared_prefixes() } else { Vec::new() }
    }

    /// Returns the size of a state's header.
    fn give(&self, space: Space, old: &dyn Base, set: &mut SpaceSetter<'_>) -> usize {
        match self {
            Content::State { state, .. } => state.flush(old, &mut |key, it| set(space, key, it)),
            Content::Keys { keys, .. } => {
                store_pairs(keys, old, &mut |key, it| set(space, key, it));
                0
            }
        }
    }

    fn into_outcome(self, base: Arc<dyn Base>, header_bytes: usize) -> Outcome {
        match self {
            Content::State { position, state, .. } => {
                let (programs, state) = (state.programs(), *state);
                let copy = Opened { position, state, programs, header_bytes };
                Outcome::Checkpointed(Box::new(copy), base)
            }
            Content::Keys { completes: None, .. } => Outcome::Staged(base),
            Content::Keys { completes: Some(position), .. } => {
                Outcome::Completed(Opened::read(&base, position).ok())
            }
        }
    }
}

impl Flush {
    #[cfg(test)]
    pub(crate) fn of(group: crate::disk::GroupId, Part { generation, content }: Part) -> Flush {
        Flush { parts: vec![(Space { group, generation }, Some(content))], live_bytes: 0 }
    }

    /// This waits for the disk, so the host runs it on a thread of its own.
    pub fn run(self, store: &mut dyn Store) -> FlushDone {
        let old_bases: Vec<_> = self.parts.iter().map(|(space, _)| store.base(*space)).collect();
        let mut header_sizes = Vec::new();
        let cleared = self.parts.iter().flat_map(|(space, content)| {
            content.iter().flat_map(Content::cleared_prefixes).map(|prefix| (*space, prefix))
        });
        let written = store.write(&Vec::from_iter(cleared), &mut |set| {
            for ((space, content), old) in self.parts.iter().zip(&old_bases) {
                space.set_position(content.as_ref().and_then(Content::position), set);
                header_sizes.push(content.as_ref().map_or(0, |it| it.give(*space, &**old, set)));
            }
        });
        if written.is_err() {
            return self.refuse();
        }
        let mut outcomes = Vec::new();
        for ((space, content), header_bytes) in self.parts.into_iter().zip(header_sizes) {
            match content.map(|it| it.into_outcome(store.base(space), header_bytes)) {
                None => store.forget(space),
                outcome => outcomes.push((space, outcome)),
            }
        }
        FlushDone(outcomes)
    }

    /// The result if the disk has no room.
    pub fn refuse(self) -> FlushDone {
        let refuse = |(space, it): (_, Option<_>)| (space, it.map(|_| Outcome::DiskFull));
        FlushDone(self.parts.into_iter().map(refuse).collect())
    }

    pub fn forgets(&self) -> bool {
        self.parts.iter().any(|(_, content)| content.is_none())
    }

    /// The spaces that will hold a whole state afterwards, each with its position.
    pub fn positions(&self) -> Vec<(Space, Position)> {
        let all = self.parts.iter().map(|(space, it)| (*space, it.as_ref()));
        let last = std::collections::BTreeMap::from_iter(all).into_iter();
        last.filter_map(|(space, content)| Some((space, content?.position()?))).collect()
    }
}

impl fmt::Debug for Flush {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Flush({:?})", self.positions())
    }
}
