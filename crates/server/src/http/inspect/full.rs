//! Shows the whole state of a launch's failed agents, and its leftovers.
//!
//! The home only returns the bytes that it has saved, one part at a time. This node renders them as
//! text, so that a large state does not slow the home. It tries the rendering in a child process
//! first, because this may be the very state that made a step hang or crash. A state whose text
//! does not fit in the memory that the node can spare keeps its short form.

use std::io::ErrorKind;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use waypoint_api::{self as api, Code, Problem, State, owner_of_batch};
use waypoint_machine::{Encoding, FrameReport, Program, ProgramHash, SavedState};
use waypoint_place::{
    Address, AgentId, Command, InspectQuery, LaunchKey, LeftoverKind, Leftovers, PlaceId, Reply,
    View, unmetered_time,
};

use crate::backstop::{OPERATOR, isolate_within};
use crate::http::agent_ids::AgentIds;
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
/// What one leftover takes besides its text.
const ITEM_BYTES: usize = 512;
const TIME_PER_LEFTOVER: Duration = Duration::from_micros(200);

pub enum Whose {
    /// `main`, or else the child at this position among the launch's reports.
    Failed(Option<u64>),
    Held(Address),
}

/// Reads the whole states of one launch, for one request.
pub struct Reader<'a> {
    call: &'a Call,
    launch: &'a LaunchKey,
    home: PlaceId,
    program: Option<Arc<Program>>,
    text_bytes: usize,
    /// After this, further agents keep their short form. A client waits for only twice its timeout, and would
    /// then ask for everything again.
    deadline: Instant,
}

impl<'a> Reader<'a> {
    pub fn new(call: &'a Call, launch: &'a LaunchKey, home: PlaceId) -> Reader<'a> {
        let deadline = Instant::now() + call.timeout;
        Reader { call, launch, home, program: None, text_bytes: 0, deadline }
    }

    /// Replaces an agent's short frames. If it cannot, it leaves them and sets `complete` to false.
    pub async fn fill(
        &mut self,
        state: &mut State,
        error: &str,
        whose: Whose,
    ) -> Result<(), Problem> {
        state.complete = Some(false);
        if self.text_bytes > ANSWER_BYTES_MAX || Instant::now() > self.deadline {
            return Ok(());
        }
        // The turn is taken first, so that only one state is in memory however many are asked for.
        let turn = self.call.gateway.renderer.clone().acquire_owned().await;
        let room_bytes = text_bytes_max().saturating_sub(self.text_bytes as u64);
        let fetched = match whose {
            Whose::Failed(child) => self.fetch(child).await?,
            Whose::Held(address) => {
                let state = self.call.held_state(self.launch, address).await?;
                state.map(|state| (state.saved, address.place))
            }
        };
        let Some((saved, keeper)) = fetched else { return Ok(()) };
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
        let bytes_max = EXPANDED_BYTES_BASE + EXPANSION_MAX * saved.bytes.len();
        let render = move || saved.frames(program.clone(), bytes_max);
        let time = unmetered_time(bytes_max / EXPANSION_MAX);
        let Some(Ok(frames)) = self.render(turn, time, render).await? else { return Ok(()) };
        self.text_bytes += text_bytes(&frames);
        state.frames = frames.into_iter().map(outcomes::frame).collect();
        state.complete = Some(is_whole);
        Ok(())
    }

    /// The leftovers of a launch that has ended, if it has any. `is_whole` is false if more may have been lost.
    pub async fn leftovers(
        &mut self,
        reported: Vec<AgentId>,
        is_whole: bool,
    ) -> Result<Option<api::Leftovers>, Problem> {
        let turn = self.call.gateway.renderer.clone().acquire_owned().await;
        let unshown = Some(api::Leftovers { items: Vec::new(), complete: false });
        let Some(bytes) = self.fetch_leftovers().await? else { return Ok(unshown) };
        let time = unmetered_time(EXPANDED_BYTES_BASE / EXPANSION_MAX + bytes.len());
        let Some((all, confirmed)) = on_a_thread(move || Ok(Leftovers::decode(&bytes))).await?
        else {
            return Ok(unshown);
        };
        let (count, is_whole) = (all.items().len(), is_whole && !all.is_partial);
        if count == 0 {
            return Ok(unshown.filter(|_| all.is_partial));
        }
        let program = match all.program() {
            Some(hash) => Some(self.program(hash, self.home).await?),
            None => None,
        };
        let bytes_max = ANSWER_BYTES_MAX.saturating_sub(self.text_bytes);
        let ids = AgentIds::among(all.items().iter().map(|it| it.agent).chain(reported));
        let render = move || render_leftovers(&all, confirmed, &ids, program.as_ref(), bytes_max);
        let time = time + TIME_PER_LEFTOVER.saturating_mul(count as u32);
        let items = self.render(turn, time, render).await?.unwrap_or_default();
        Ok(Some(api::Leftovers { complete: is_whole && items.len() == count, items }))
    }

    /// Returns `None` if the node has no room for them, or if a replica added to them meanwhile.
    async fn fetch_leftovers(&self) -> Result<Option<Vec<u8>>, Problem> {
        let (mut bytes, mut total_bytes) = (Vec::new(), None);
        loop {
            let (launch, from) = (self.launch.clone(), bytes.len() as u64);
            let query =
                InspectQuery::SavedState { launch, child: Some(InspectQuery::LEFTOVERS), from };
            let View::Leftovers(part, rest) = self.ask(self.home, query).await? else {
                return Err(unexpected());
            };
            bytes.extend_from_slice(&part);
            let total = bytes.len() as u64 + rest;
            if total > text_bytes_max() || *total_bytes.get_or_insert(total) != total {
                return Ok(None);
            } else if rest == 0 {
                return Ok(Some(bytes));
            }
        }
    }

    /// Runs `render` on a thread, unless it hangs, crashes or runs out of memory in a child process.
    async fn render<T: Send + 'static>(
        &self,
        turn: impl Send + 'static,
        time: Duration,
        render: impl Fn() -> T + Send + 'static,
    ) -> Result<Option<T>, Problem> {
        let room_bytes = text_bytes_max().saturating_sub(self.text_bytes as u64);
        let (batch, id) = (self.launch.batch.clone(), self.launch.id.clone());
        let rendered = on_a_thread(move || {
            let _turn = turn;
            let fault = match isolate_within(room_bytes, None, time, &render) {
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
        rendered.await
    }

    async fn ask(&self, place: PlaceId, query: InspectQuery) -> Result<View, Problem> {
        match self.call.ask(place, Command::Inspect(Box::new(query))).await? {
            Reply::View(view) => Ok(*view),
            _ => Err(unexpected()),
        }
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
            match self.ask(keeper, query).await? {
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
        Ok(self.program.insert(self.call.linked_program(hash, from).await?).clone())
    }
}

fn text_bytes(frames: &[FrameReport]) -> usize {
    let variables = frames.iter().flat_map(|frame| &frame.variables);
    variables.map(|(name, text)| name.len() + text.len()).sum()
}

/// Those that can be shown, until their text passes `bytes_max`.
fn render_leftovers(
    all: &Leftovers,
    confirmed: usize,
    ids: &AgentIds,
    program: Option<&Arc<Program>>,
    bytes_max: usize,
) -> Vec<api::Leftover> {
    let (mut items, mut bytes) = (Vec::new(), 0);
    for (position, item) in all.items().iter().enumerate() {
        let saved = item.state();
        let expanded_bytes =
            EXPANDED_BYTES_BASE / all.items().len() + EXPANSION_MAX * saved.bytes.len();
        let frames = match saved.needed_program() {
            Some(_) => program.and_then(|it| saved.frames(it.clone(), expanded_bytes).ok()),
            None => Some(vec![saved.text_frame()]),
        };
        let Some(mut frames) = frames else { continue };
        let (kind, name) = match item.kind {
            LeftoverKind::Message => (api::LeftoverKind::Message, Some("message")),
            LeftoverKind::Result => (api::LeftoverKind::Result, None),
            LeftoverKind::State => (api::LeftoverKind::State, None),
            LeftoverKind::Output => (api::LeftoverKind::Output, Some("output")),
        };
        let variables =
            frames.iter_mut().filter(|it| it.file.is_empty()).flat_map(|it| &mut it.variables);
        for ((variable, _), name) in variables.zip(name) {
            *variable = name.to_owned();
        }
        bytes += ITEM_BYTES + text_bytes(&frames);
        let frames = frames.into_iter().map(outcomes::frame).collect();
        let (agent, unconfirmed) = (ids.of(item.agent), position >= confirmed);
        items.push(api::Leftover { kind, agent, unconfirmed, frames });
        if bytes > bytes_max {
            break;
        }
    }
    items
}
