//! Shows the whole state of a launch's failed agents.
//!
//! The home only returns the bytes that it has saved, one part at a time. This node renders them as
//! text, so that a large state does not slow the home. It tries the rendering in a child process
//! first, because this may be the very state that made a step hang or crash. A state whose text
//! does not fit in the memory that the node can spare keeps its short form.

use std::io::ErrorKind;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use waypoint_api::{Code, Problem, State, owner_of_batch};
use waypoint_machine::{Encoding, Module, Program, ProgramHash, SavedState};
use waypoint_node::{Request, Response};
use waypoint_place::{Command, InspectQuery, LaunchKey, PlaceId, Reply, View, unmetered_time};

use crate::backstop::{OPERATOR, isolate_within};
use crate::http::body::on_a_thread;
use crate::http::gateway::{Call, unexpected};
use crate::http::outcomes;
use crate::memory_limit::text_bytes_max;

/// Once an answer holds this much text, its further agents keep their short form.
const ANSWER_BYTES_MAX: usize = 256 << 20;
/// A shared value is written out in full at each use, unless that takes more than this many bytes
/// plus `EXPANSION_MAX` times the size of the saved state.
const EXPANDED_BYTES_BASE: usize = 64 << 20;
const EXPANSION_MAX: usize = 8;
const CODE_PAUSE: Duration = Duration::from_millis(10);

/// Reads the whole states of one launch, for one request.
pub struct Reader<'a> {
    call: &'a Call,
    launch: &'a LaunchKey,
    home: PlaceId,
    program: Option<Arc<Program>>,
    text_bytes: usize,
}

impl<'a> Reader<'a> {
    pub fn new(call: &'a Call, launch: &'a LaunchKey, home: PlaceId) -> Reader<'a> {
        Reader { call, launch, home, program: None, text_bytes: 0 }
    }

    /// Replaces the short frames of `main`, or of the child at this position among the launch's reports.
    /// If it cannot, it leaves them and sets `complete` to false.
    pub async fn fill(
        &mut self,
        state: &mut State,
        error: &str,
        child: Option<u64>,
    ) -> Result<(), Problem> {
        state.complete = Some(false);
        if self.text_bytes > ANSWER_BYTES_MAX {
            return Ok(());
        }
        // The turn is taken first, so that only one state is in memory however many are asked for.
        let turn = self.call.gateway.renderer.clone().acquire_owned().await;
        let room_bytes = text_bytes_max().saturating_sub(self.text_bytes as u64);
        let Some((saved, keeper)) = self.fetch(child).await? else { return Ok(()) };
        let Some(program) = saved.needed_program() else {
            if saved.bytes.len() as u64 <= room_bytes {
                self.text_bytes += saved.bytes.len();
                state.frames = vec![outcomes::frame(saved.text_frame())];
                // An agent that was lost may have done any amount of work since it had only its arguments.
                state.complete =
                    Some(saved.encoding != Encoding::Arguments || error != "PlaceLost");
            }
            return Ok(());
        };
        let program = self.program(program, keeper).await?;
        let is_whole = saved.encoding != Encoding::SomeFrames;
        let (batch, id) = (self.launch.batch.clone(), self.launch.id.clone());
        let rendered = on_a_thread(move || {
            let _turn = turn;
            let bytes_max = EXPANDED_BYTES_BASE + EXPANSION_MAX * saved.bytes.len();
            let render = || saved.frames(program.clone(), bytes_max);
            let time = unmetered_time(bytes_max / EXPANSION_MAX);
            let fault = match isolate_within(room_bytes, None, time, render) {
                Err(error) if error.kind() == ErrorKind::OutOfMemory => return Ok(None),
                outcome => outcome.map_err(|error| {
                    let message = format!("the node could not read the state: {error}");
                    Problem::new(Code::Unavailable, message)
                })?,
            };
            if let Some(fault) = fault {
                let (owner, batch, id) =
                    (owner_of_batch(&batch).unwrap_or(OPERATOR), &*batch, &*id);
                tracing::error!(
                    event = "state_blamed",
                    owner,
                    batch,
                    id,
                    "showing a state {fault}"
                );
                return Ok(None);
            }
            Ok(catch_unwind(AssertUnwindSafe(render)).ok())
        });
        let Some(Ok(frames)) = rendered.await? else { return Ok(()) };
        let variables = frames.iter().flat_map(|frame| &frame.variables);
        self.text_bytes += variables.map(|(name, text)| name.len() + text.len()).sum::<usize>();
        state.frames = frames.into_iter().map(outcomes::frame).collect();
        state.complete = Some(is_whole);
        Ok(())
    }

    /// Returns the state, and the place that keeps it. A saved state never changes, so its parts may come
    /// from different leaders.
    async fn fetch(&self, child: Option<u64>) -> Result<Option<(SavedState, PlaceId)>, Problem> {
        let (mut bytes, mut keeper, mut left_by) = (Vec::new(), self.home, None);
        loop {
            let (launch, from) = (self.launch.clone(), bytes.len() as u64);
            let query = match left_by {
                None => InspectQuery::SavedState { launch, child, from },
                Some(agent) => InspectQuery::LeftState { launch, agent, from },
            };
            let Reply::View(view) =
                self.call.ask(keeper, Command::Inspect(Box::new(query))).await?
            else {
                return Err(unexpected());
            };
            match *view {
                View::StateLeft(place, agent) if left_by.is_none() => {
                    (keeper, left_by) = (place, Some(agent))
                }
                View::SavedState(None) => return Ok(None),
                View::SavedState(Some((part, bytes_left))) => {
                    bytes.extend_from_slice(&part.bytes);
                    if bytes_left == 0 {
                        return Ok(Some((SavedState { bytes: bytes.into(), ..part }, keeper)));
                    }
                }
                _ => return Err(unexpected()),
            }
        }
    }

    /// All the agents of a launch run the same program.
    async fn program(&mut self, hash: ProgramHash, from: PlaceId) -> Result<Arc<Program>, Problem> {
        if let Some(program) = self.program.as_ref().filter(|program| program.hash() == hash) {
            return Ok(program.clone());
        }
        let deadline = Instant::now() + self.call.timeout;
        let modules = loop {
            let request = Request::GetProgram { program: hash, from };
            match self.call.gateway.node.request(request).await {
                Response::Program(modules) => break modules,
                _ if Instant::now() < deadline => sleep(CODE_PAUSE).await,
                _ => {
                    let message =
                        format!("{} could not fetch the launch's code", self.call.gateway.me);
                    return Err(Problem::new(Code::Unavailable, message));
                }
            }
        };
        let program = on_a_thread(move || {
            let modules: Result<Vec<_>, _> = modules.into_iter().map(Module::from_bytes).collect();
            let linked = modules.ok().and_then(|modules| Program::link(&modules).ok());
            linked.ok_or_else(|| Problem::new(Code::Internal, "the launch's code does not link"))
        });
        Ok(self.program.insert(Arc::new(program.await?)).clone())
    }
}
