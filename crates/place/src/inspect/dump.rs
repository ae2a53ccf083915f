//! Reading an agent's frames and variables out of its image. The machine is restored, and never run.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use waypoint_machine::{Budget, Extent, Machine, Program};

use crate::command::view::{AgentDump, View};
use crate::common::backstop::unmetered_time;
use crate::common::programs::StoredProgram;
use crate::ids::LaunchKey;

const DUMPS_MAX: usize = 8;
/// No more images are added to a dump once they reach this total.
const IMAGES_BYTES_MAX: usize = 32 << 20;
/// The most bytes of images and source code that are dumped inline, and not on a worker thread.
const QUICK_BYTES_MAX: usize = 64 << 10;
/// Measuring this many values takes some tens of milliseconds.
const MEASURED_VALUES_MAX: usize = 1 << 20;

/// A view whose dumps have yet to be made. It holds the images, so the agents may move on.
pub struct PendingDump {
    view: View,
    agents_to_dump: Vec<AgentToDump>,
    /// The launch that all the images belong to.
    launch: Option<LaunchKey>,
}

struct AgentToDump {
    /// The agent's position among the view's agents.
    index: usize,
    program: Arc<Program>,
    image: Bytes,
    /// Which of the machine's boundaries it is, counting from the outermost.
    depth: usize,
}

impl PendingDump {
    pub fn new(view: View) -> PendingDump {
        PendingDump { view, agents_to_dump: Vec::new(), launch: None }
    }

    pub fn of_launch(self, launch: Option<LaunchKey>) -> PendingDump {
        PendingDump { launch, ..self }
    }

    /// Adds an agent to be dumped. The agent is left out if the limits are reached or its program is
    /// missing.
    pub fn add_image(
        &mut self,
        index: usize,
        program: Option<&Arc<StoredProgram>>,
        image: &Bytes,
        depth: usize,
    ) {
        let has_room = self.agents_to_dump.len() < DUMPS_MAX && self.bytes() < IMAGES_BYTES_MAX;
        if let Some(program) = program.filter(|_| has_room).map(|it| it.linked()) {
            self.agents_to_dump.push(AgentToDump { index, program, image: image.clone(), depth });
        }
    }

    fn bytes(&self) -> usize {
        self.agents_to_dump.iter().map(|agent_to_dump| agent_to_dump.image.len()).sum()
    }

    /// See [`Step::owners_work`](crate::Step::owners_work).
    pub fn owners_work(&self) -> Option<(&LaunchKey, Duration)> {
        let launch = self.launch.as_ref().filter(|_| !self.agents_to_dump.is_empty())?;
        Some((launch, unmetered_time(self.bytes())))
    }

    pub fn drop_images(&mut self) {
        self.agents_to_dump.clear();
    }

    pub fn is_quick(&self) -> bool {
        let sources =
            self.agents_to_dump.iter().flat_map(|agent_to_dump| agent_to_dump.program.sources());
        self.bytes() + sources.map(|(_, text)| text.len()).sum::<usize>() <= QUICK_BYTES_MAX
    }

    pub fn finish(mut self) -> View {
        if let View::Agents { agents, .. } = &mut self.view {
            for agent_to_dump in self.agents_to_dump {
                // Catch panics, so that a bug in the interpreter cannot let an inspect query stop the
                // node.
                let dump = catch_unwind(AssertUnwindSafe(|| agent_to_dump.dump_agent()));
                agents[agent_to_dump.index].dump = dump.ok().flatten().map(Box::new);
            }
        }
        self.view
    }
}

impl AgentToDump {
    fn dump_agent(&self) -> Option<AgentDump> {
        // The image was within the agent's own budget when it was saved.
        let budget = Budget { fuel: u64::MAX, memory_bytes: u64::MAX };
        let machine = Machine::restore(self.program.clone(), self.image.clone(), budget).ok()?;
        let frames = machine.boundary_reports(self.depth);
        let is_innermost = machine.handles().len() == self.depth + 1;
        let memory =
            is_innermost.then(|| machine.memory_report(Extent::Agent, MEASURED_VALUES_MAX));
        Some(AgentDump { frames, image_bytes: self.image.len() as u64, memory })
    }
}
