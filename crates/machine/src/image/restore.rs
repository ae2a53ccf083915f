//! Restoring a machine. The header, the frames and the stack are checked now; each object is checked
//! when it is first touched, and a bad one then fails the agent with a fault.

use std::sync::Arc;

use bytes::Bytes;

use super::codec::Decoder;
use super::header::{self, Magic};
use super::{History, ImageError, frames};
use crate::error;
use crate::heap::{Id, Identities, Identity, Maker, Name, Named, Position, Watch};
use crate::interpreter::Unwound;
use crate::machine::{Budget, Machine};

use crate::program::Program;
use crate::stack::Stack;

impl Machine {
    pub fn program(&self) -> &Arc<Program> {
        self.heap.program()
    }

    /// The machine that was saved, with a full tank of fuel. It keeps the image's buffer.
    pub fn restore(
        program: Arc<Program>,
        image: Bytes,
        budget: Budget,
    ) -> Result<Machine, ImageError> {
        let arena = header::open(Magic::Image, &program, &image)?;
        let mut machine = Machine::new(program, budget);
        machine.heap.check_live(arena.size_bytes())?;
        let room_bytes = usize::try_from(budget.memory_bytes).unwrap_or(usize::MAX);
        let mut roots = arena.roots(machine.heap.restored_context(), room_bytes);
        let flags = roots.input.choice(&[0, 1, 2, 3])?;
        machine.is_waiting = flags & 1 != 0;
        machine.frames = frames::read(&mut roots)?;
        machine.stack = Stack::of(&roots.sequence()?);
        let changes = roots.sequence()?;
        if flags & 2 != 0 {
            machine.unwound = Unwound::read(&mut roots)?;
        }
        let marks = read_marks(&mut roots)?;
        let history = History { traced_bytes: roots.input.size()?, credit: roots.input.size()? };
        let identities = read_identities(&mut roots)?;
        roots.input.finish()?;
        *machine.heap.identities.get_mut() = identities;
        machine.heap.marked_to_move.extend(marks);
        machine.heap.restore(arena, history);
        if !changes.is_empty() {
            machine.heap.adopt_changes(&changes)?;
        }
        machine.check_frames()?;
        Ok(machine)
    }

    /// Makes at once every check that [`Machine::restore`] leaves until an object is touched.
    pub fn verify_image(
        program: Arc<Program>,
        image: Bytes,
        budget: Budget,
    ) -> Result<(), ImageError> {
        let heap = Machine::restore(program, image, budget)?.heap;
        Ok(heap.restored().arena().decode_all(heap.restored_context(), drop)?)
    }
}

pub(super) fn read_marks(roots: &mut Decoder) -> error::Result<Vec<Id>> {
    (0..roots.input.count()?).map(|_| roots.local()).collect()
}

/// Reads what [`Machine::write_identities`] wrote, which is the last of the roots.
pub(crate) fn read_identities(roots: &mut Decoder) -> error::Result<Identities> {
    let mut identities = Identities::default();
    if roots.input.rest.is_empty() {
        return Ok(identities);
    }
    identities.last_id = roots.input.unsigned()?;
    for _ in 0..roots.input.count()? {
        let object = roots.local()?;
        let id = identities.last_id.wrapping_sub(roots.input.unsigned()?);
        let hash = roots.input.unsigned()? ^ Identity::with_id(id).hash;
        identities.of_objects.insert(object, Identity { id, hash });
    }
    if roots.input.rest.is_empty() {
        return Ok(identities);
    }
    for _ in 0..roots.input.count()? {
        identities.generators.insert(roots.local()?, roots.input.choice(&Watch::ALL)?);
    }
    if roots.input.flag()? {
        let (routine, pc) = (roots.routine()?, roots.input.index()?);
        identities.generators.dropped = Some(Position { routine, pc });
    }
    for _ in 0..roots.input.count()? {
        identities.versions.forks.push(roots.input.unsigned()?);
    }
    for _ in 0..roots.input.count()? {
        let (name, digest) = (roots.input.unsigned()?, roots.input.unsigned()?);
        identities.versions.stamped.insert(name, (digest, roots.input.unsigned()?));
    }
    while !roots.input.rest.is_empty() {
        let object = roots.local()?;
        let maker = match roots.input.index()? {
            0 => Maker::Agent,
            1 => Maker::Build,
            module => Maker::Module(roots.module(module - 2)?.0),
        };
        let name = Name { maker, number: roots.input.unsigned()? };
        let (is_own, is_data) = (roots.input.flag()?, roots.input.flag()?);
        let version = roots.input.unsigned()?;
        identities.names.insert(object, Named { name, is_own, is_data, version });
        identities.originals.extend(roots.value()?.as_object().map(|original| (object, original)));
    }
    Ok(identities)
}
