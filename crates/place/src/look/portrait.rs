//! Reading an agent's frames and variables out of its image. The machine is restored, and never run.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::{Budget, Extent, FrameReport, Machine, MemoryReport, Program};

use super::View;
use crate::backstop::unmetered_time;
use crate::ids::LaunchKey;

const PORTRAITS_MAX: usize = 8;
/// No more images are taken on once they come to this.
const IMAGES_BYTES_MAX: usize = 32 << 20;
/// Of images, and of the sources in which their lines are sought. More is too much for the place's own thread.
const QUICK_BYTES_MAX: usize = 64 << 10;
/// Some tens of milliseconds.
const MEASURED_VALUES_MAX: usize = 1 << 20;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Portrait {
    pub frames: Vec<FrameReport>,
    pub image_bytes: u64,
    /// Not for an agent that has another inside it.
    pub memory: Option<MemoryReport>,
}

/// A view whose portraits have yet to be made. It holds the images, so the agents may move on.
pub struct Sitting {
    view: View,
    sitters: Vec<Sitter>,
    /// The one that all the images belong to.
    launch: Option<LaunchKey>,
}

struct Sitter {
    /// Among the view's agents.
    index: usize,
    program: Arc<Program>,
    image: Bytes,
    /// Which of the machine's boundaries it is, counting from the outermost.
    depth: usize,
}

impl Sitting {
    pub fn new(view: View) -> Sitting {
        Sitting { view, sitters: Vec::new(), launch: None }
    }

    pub fn of_launch(self, launch: Option<LaunchKey>) -> Sitting {
        Sitting { launch, ..self }
    }

    /// It is left out if there is no room.
    pub fn invite(
        &mut self,
        index: usize,
        program: Option<&Arc<Program>>,
        image: &Bytes,
        depth: usize,
    ) {
        let has_room = self.sitters.len() < PORTRAITS_MAX && self.bytes() < IMAGES_BYTES_MAX;
        if let Some(program) = program.filter(|_| has_room).cloned() {
            self.sitters.push(Sitter { index, program, image: image.clone(), depth });
        }
    }

    fn bytes(&self) -> usize {
        self.sitters.iter().map(|sitter| sitter.image.len()).sum()
    }

    /// See [`Step::owners_work`](crate::Step::owners_work).
    pub fn owners_work(&self) -> Option<(&LaunchKey, Duration)> {
        let launch = self.launch.as_ref().filter(|_| !self.sitters.is_empty())?;
        Some((launch, unmetered_time(self.bytes())))
    }

    pub fn drop_images(&mut self) {
        self.sitters.clear();
    }

    pub fn is_quick(&self) -> bool {
        let sources = self.sitters.iter().flat_map(|sitter| sitter.program.sources());
        self.bytes() + sources.map(|(_, text)| text.len()).sum::<usize>() <= QUICK_BYTES_MAX
    }

    pub fn finish(mut self) -> View {
        let is_home = matches!(self.view, View::Running { .. });
        if let View::Agents { agents, .. } | View::Running { waiting: agents, .. } = &mut self.view
        {
            for sitter in self.sitters {
                // A bug in the machine must not let a look stop the node.
                let portrait = catch_unwind(AssertUnwindSafe(|| sitter.portray()));
                let seen = &mut agents[sitter.index];
                seen.portrait = portrait.ok().flatten().map(Box::new);
                seen.is_stale &= !(is_home && seen.portrait.is_some());
            }
        }
        self.view
    }
}

impl Sitter {
    fn portray(&self) -> Option<Portrait> {
        // The image was within the agent's own budget when it was saved.
        let budget = Budget { fuel: u64::MAX, memory_bytes: u64::MAX };
        let machine = Machine::restore(self.program.clone(), self.image.clone(), budget).ok()?;
        let frames = machine.boundary_reports(self.depth);
        let is_innermost = machine.handles().len() == self.depth + 1;
        let memory =
            is_innermost.then(|| machine.memory_report(Extent::Agent, MEASURED_VALUES_MAX));
        Some(Portrait { frames, image_bytes: self.image.len() as u64, memory })
    }
}
