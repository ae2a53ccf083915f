//! Saving a machine.
//!
//! An *incremental* save is a minor collection: it copies the restored objects, dead or alive,
//! encoding only the dirty ones afresh, and adds the young ones that are reachable. An *exact* save
//! traces everything and renumbers it, and so sheds garbage. It is due when its cost has been paid
//! for: by allocation since the last one, or by a credit that each save earns from the bytes that
//! it copies. An image of a few large objects therefore sheds its garbage at every save, and one of
//! many small ones every few dozen saves.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::header::{self, Magic};
use super::{Encoder, ImageError, frames};
use crate::error::{Cause, Resource, Result};
use crate::heap::{Heap, Id, Identity, Maker, Named, Object, Region, VALUE_BYTES, Versions, Watch};
use crate::interpreter::{Unwinding, Unwound};
use crate::machine::Machine;
use crate::stack::Frame;
use crate::value::Value;

/// Each save earns the tracing of one object for every so many bytes of the image, and a few more.
const BYTES_PER_CREDIT: usize = 2048;
const CREDIT_PER_SAVE: usize = 6;

/// A step's garbage is often larger than such a state, so the memory in use does not show whether the state has grown.
/// The incremental save finds that out as it goes.
const SMALL_BYTES_MAX: usize = 64 << 10;

/// A guess that spares a first save most regrowths of its buffer. Records shrink about this much.
const SIZE_PER_ENCODED_BYTE: usize = 4;
const ARENA_BYTES_GUESS_MIN: usize = 256;

/// A larger image leaves out what exceptions have unwound, so that this never causes a hop to be refused.
const WITH_UNWOUND_BYTES_MAX: usize = 8 << 20;

/// What an image remembers of the time since its objects were last traced.
#[derive(Clone, Copy, Debug)]
pub struct History {
    /// Their size then.
    pub traced_bytes: usize,
    /// How many objects' tracing has been earned since.
    pub credit: usize,
}

/// The roots of an image.
struct Continuation<'a> {
    pub frames: &'a [Frame],
    /// Where `stack` begins in the machine's.
    pub stack_start: u32,
    pub stack: &'a [Value],
    /// What has been unwound by the exceptions that the frames are handling.
    pub unwound: Vec<&'a Unwinding>,
}

/// The size at which allocation has paid for another exact save.
fn grown(traced_bytes: usize) -> usize {
    traced_bytes.saturating_add(traced_bytes / 2)
}

impl Machine {
    /// The machine as bytes. It may only be between instructions, and its output is not included.
    pub fn save(&self) -> std::result::Result<Bytes, ImageError> {
        let Some(history) = self.history_if_incremental() else {
            return self.save_traced(Encoder::compacting);
        };
        let encoded_bytes = self.heap.restored().arena().encoded_bytes();
        let room_bytes = encoded_bytes + encoded_bytes / 16 + ARENA_BYTES_GUESS_MIN;
        let header = header::begin(Magic::Image, self.program(), room_bytes);
        let mut encoder = Encoder::incremental(&self.heap, header, grown(history.traced_bytes))?;
        match self.write_image(&mut encoder, &self.continuation(0)?, Some(history)) {
            Ok(_) => Ok(header::seal(encoder.finish().0)),
            Err(error) if matches!(*error.0, Cause::Exhausted(_)) => self.save_exact(),
            Err(error) => Err(error.into()),
        }
    }

    /// The smallest image: one with no garbage. It costs a trace of every live object.
    pub fn save_exact(&self) -> std::result::Result<Bytes, ImageError> {
        self.save_traced(Encoder::exact)
    }

    fn save_traced<'a>(
        &'a self,
        encoder: fn(&'a Heap, Vec<u8>) -> Encoder<'a>,
    ) -> std::result::Result<Bytes, ImageError> {
        let restored = self.heap.restored();
        let changed_bytes = self.heap.used_bytes().saturating_sub(restored.clean_bytes());
        let (old_bytes, new_bytes) =
            (restored.arena().encoded_bytes(), changed_bytes / SIZE_PER_ENCODED_BYTE);
        // After the first step, most of what is new is garbage.
        let new_bytes = if old_bytes == 0 { new_bytes } else { new_bytes.min(old_bytes / 8) };
        let guess_bytes = old_bytes + new_bytes + ARENA_BYTES_GUESS_MIN;
        let header = || header::begin(Magic::Image, self.program(), guess_bytes);
        let (encoder, _) = self.trace_image(0, || encoder(&self.heap, header()))?;
        Ok(header::seal(encoder.finish().0))
    }

    /// Writes an image of the frames from `first_frame` up, with what has been unwound if that fits.
    pub(super) fn trace_image<'a>(
        &'a self,
        first_frame: usize,
        new_encoder: impl Fn() -> Encoder<'a>,
    ) -> Result<(Encoder<'a>, u32)> {
        let mut roots = self.continuation(first_frame)?;
        loop {
            let mut encoder = new_encoder();
            match self.write_image(&mut encoder, &roots, None) {
                Err(_) if !roots.unwound.is_empty() => roots.unwound.clear(),
                reached => return Ok((encoder, reached?)),
            }
        }
    }

    /// The history of the next image, unless an exact save is due.
    fn history_if_incremental(&self) -> Option<History> {
        let History { traced_bytes, credit } = self.heap.restored().history()?;
        let arena = self.heap.restored().arena();
        let earned = arena.encoded_bytes() / BYTES_PER_CREDIT + CREDIT_PER_SAVE;
        let credit = credit.saturating_add(earned);
        let has_grown =
            traced_bytes > SMALL_BYTES_MAX && self.heap.used_bytes() > grown(traced_bytes);
        (credit < arena.count() && !has_grown).then_some(History { traced_bytes, credit })
    }

    fn continuation(&self, first_frame: usize) -> Result<Continuation<'_>> {
        let frames = &self.frames[first_frame..];
        let stack_start = if first_frame == 0 { 0 } else { frames[0].base - 1 };
        let (stack, unwound) =
            (&self.stack[stack_start as usize..], self.unwindings_handled_by(frames)?);
        Ok(Continuation { frames, stack_start, stack, unwound })
    }

    /// Returns how many objects the frames reach without going through the module state.
    fn write_image(
        &self,
        encoder: &mut Encoder,
        roots: &Continuation,
        history: Option<History>,
    ) -> Result<u32> {
        let has_unwound = !roots.unwound.is_empty();
        encoder.output.byte(u8::from(self.is_waiting) + 2 * u8::from(has_unwound));
        frames::write(encoder, roots.frames, roots.stack_start);
        encoder.sequence(roots.stack);
        encoder.trace()?;
        let reached = encoder.numbering.count();
        let changes = self.heap.changes_as_values();
        encoder.sequence(&changes);
        if !changes.is_empty() {
            encoder.trace()?;
        }
        if has_unwound {
            Unwound::write(&roots.unwound, encoder, roots.stack_start as usize);
            encoder.trace()?;
            if encoder.size_bytes() > WITH_UNWOUND_BYTES_MAX {
                return Err(Cause::Exhausted(Resource::Memory).into());
            }
        }
        self.heap.check_live(encoder.size_bytes() + roots.stack.len() * VALUE_BYTES)?;
        self.write_marks(encoder);
        let history = history.unwrap_or(History { traced_bytes: encoder.size_bytes(), credit: 0 });
        encoder.output.count(history.traced_bytes);
        encoder.output.count(history.credit);
        if roots.stack_start == 0 {
            let is_kept = |id: &Id| encoder.numbering.get(*id).is_some();
            encoder.dropped_generator = self.heap.first_dropped_generator(is_kept);
        } else {
            self.note_staying_streams(encoder, self.frames.len() - roots.frames.len(), reached)?;
        }
        self.write_identities(encoder);
        Ok(reached)
    }

    /// The ids and hashes of the objects that were written, unless nothing ever had one. A message has
    /// only their hashes, because its receiver gives them new ids.
    pub(crate) fn write_identities(&self, encoder: &mut Encoder) {
        let (identities, is_message) = (self.heap.identities.borrow(), encoder.copies_frozen_data);
        let numbered =
            |(id, identity): (&Id, &Identity)| Some((encoder.numbering.get(*id)?, *identity));
        let known = &identities.of_objects;
        let mut written: Vec<_> = match encoder.numbering.all_if_fewer(known.capacity()) {
            Some(all) => all.filter_map(|id| numbered((&id, known.get(&id)?))).collect(),
            None => known.iter().filter_map(numbered).collect(),
        };
        if is_message {
            let copied = encoder.numbering.queue().iter().filter(|id| {
                id.region() == Region::Frozen && self.heap.may_be_hashed_by_identity(**id)
            });
            written.extend(copied.filter_map(|id| numbered((id, &self.heap.known_identity(*id)?))));
        }
        // Neither a message nor a module hands on the counter.
        let last_id = if is_message || encoder.share.is_some() { 0 } else { identities.last_id };
        let names = self.names_written_by(encoder);
        let generators = self.generators_written_by(encoder);
        let has_generators = !generators.is_empty() || encoder.dropped_generator.is_some();
        let none = Versions::default();
        let Versions { forks, stamped } = if is_message { &none } else { &identities.versions };
        let has_more = has_generators || !names.is_empty() || !forks.is_empty();
        if written.is_empty() && last_id == 0 && !has_more {
            return;
        }
        written.sort_unstable_by_key(|(number, _)| *number);
        encoder.output.unsigned(last_id);
        encoder.output.count(written.len());
        for (number, Identity { id, hash }) in written {
            let id = if is_message { 0 } else { id };
            encoder.output.unsigned(number.into());
            // As differences, both are usually short.
            encoder.output.unsigned(last_id.wrapping_sub(id));
            encoder.output.unsigned(hash ^ Identity::with_id(id).hash);
        }
        if !has_more {
            return;
        }
        encoder.output.count(generators.len());
        for (number, watch) in generators {
            encoder.output.unsigned(number.into());
            encoder.choice(&Watch::ALL, watch);
        }
        encoder.output.byte(encoder.dropped_generator.is_some().into());
        if let Some(position) = encoder.dropped_generator {
            encoder.routine(position.routine);
            encoder.output.unsigned(position.pc.into());
        }
        encoder.output.count(forks.len());
        forks.iter().for_each(|stamp| encoder.output.unsigned(*stamp));
        encoder.output.count(stamped.len());
        for (name, (digest, stamp)) in BTreeMap::from_iter(stamped) {
            [name, digest, stamp].into_iter().for_each(|it| encoder.output.unsigned(*it));
        }
        for (number, id, Named { name, is_own, is_data, version }) in names {
            let maker = match name.maker {
                Maker::Agent => 0,
                Maker::Build => 1,
                Maker::Module(module) => 2 + u64::from(module),
            };
            for field in [number.into(), maker, name.number] {
                encoder.output.unsigned(field);
            }
            encoder.output.slice(&[(is_own && !is_message).into(), is_data.into()]);
            let sent = || encoder.versions.get(&id).copied().unwrap_or(0);
            encoder.output.unsigned(if is_message { sent() } else { version });
            let is_held =
                |it: &Id| it.region() == Region::Frozen || encoder.numbering.get(*it).is_some();
            let original =
                identities.originals.get(&id).copied().filter(|it| !is_message && is_held(it));
            encoder.value(original.map_or(Value::NONE, Value::object));
        }
    }

    /// The watched generators that were written, by number. A module's stay open for good.
    fn generators_written_by(&self, encoder: &Encoder) -> Vec<(u32, Watch)> {
        let identities = self.heap.identities.borrow();
        let watched = identities.generators.all();
        let numbered = |id: Id| {
            Some((encoder.numbering.get(id)?, *watched.get(&id)?))
                .filter(|_| !encoder.staying_streams.contains(&id))
        };
        let mut written: Vec<_> = match encoder.numbering.all_if_fewer(watched.capacity()) {
            _ if encoder.share.is_some() => Vec::new(),
            Some(all) => all.filter_map(numbered).collect(),
            None => watched.keys().copied().filter_map(numbered).collect(),
        };
        written.sort_unstable();
        written
    }

    /// The lasting names of the objects that were written, with the objects' numbers.
    fn names_written_by(&self, encoder: &Encoder) -> Vec<(u32, Id, Named)> {
        let (names, queue) = (&self.heap.identities.borrow().names, encoder.numbering.queue());
        let numbered = |id: &Id| Some((encoder.numbering.get(*id)?, *id, self.heap.named(*id)?));
        let has_name = |id: &&Id| match id.region() {
            Region::Frozen => {
                let object = self.heap.peek(Value::object(**id));
                matches!(object, Some(Object::Instance(it)) if !self.heap.is_container(it))
            }
            _ => !names.is_empty(),
        };
        // A small parcel must not pay for a large table. Only an incremental save has objects that are not in the queue.
        let is_queue_whole = queue.len() == encoder.numbering.count() as usize;
        let mut written: Vec<_> = match is_queue_whole {
            true => queue.iter().filter(has_name).filter_map(numbered).collect(),
            false => names.keys().filter_map(numbered).collect(),
        };
        written.sort_unstable_by_key(|(number, ..)| *number);
        written
    }

    /// The objects that `move` has marked, of those that were written. A small message takes little
    /// time, however many others are marked.
    pub(super) fn marked_among(&self, encoder: &Encoder) -> Vec<Id> {
        let (marked, numbering) = (&self.heap.marked_to_move, &encoder.numbering);
        match numbering.all_if_fewer(marked.capacity()) {
            Some(all) => all.filter(|id| marked.contains(id)).collect(),
            None => marked.iter().copied().filter(|id| numbering.get(*id).is_some()).collect(),
        }
    }

    pub(super) fn write_marks(&self, encoder: &mut Encoder) {
        let marked = self.marked_among(encoder).into_iter();
        let mut numbers: Vec<u32> = marked.filter_map(|id| encoder.numbering.get(id)).collect();
        numbers.sort_unstable();
        encoder.output.count(numbers.len());
        numbers.into_iter().for_each(|number| encoder.output.unsigned(number.into()));
    }
}
