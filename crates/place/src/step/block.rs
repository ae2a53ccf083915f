//! The part of a step that is inside `with db.transaction():`.
//!
//! An agent waits at the start of its block. The host *rehearses* the block on a machine that it throws away, and
//! sends the statements to the database (`rehearsal.rs`). The answers form the *receipt*, which commits with the
//! transaction and then wakes the agent. Its real step runs the block again on those answers.
//!
//! So the path that recovers from a failover is the only path. The step can be discarded, blocked or held like any other,
//! because the receipt is part of the agent's state. If the transaction has committed, the step ends with the block, so
//! no later failure can take back what the block has printed or sent.

use std::sync::Arc;

use waypoint_machine::{Answer, Machine, OutsideRequest, Problem, Request, Statement};

use super::Dropped;
use super::failure::dropped;
use super::pause::Pending;
use super::run::{BYTES_PER_FUEL, Meters, Next, REQUEST_FUEL, Run};
use crate::agent::resident::{Wait, Wakeup};
use crate::common::version::VERSION_14;
use crate::ids::digest;
use crate::outside::{self, Receipt, aborts, input_bytes, sql_error};

/// It is far more than a block may read, so only a great many requests reach it.
const RECEIPT_BYTES_MAX: usize = 2 * outside::BYTES_MAX;

/// What a rehearsal needs next.
#[derive(Debug)]
pub enum Cue {
    Statement(Statement),
    Commit,
    RollBack,
    /// It has used up the fuel of a quick rehearsal.
    TooLong,
}

pub(super) struct Block {
    receipt: Arc<Receipt>,
    /// How many inputs have been used, and their size.
    position: usize,
    bytes: usize,
    is_aborted: bool,
    pub recording: Option<Recording>,
}

/// What only a rehearsal has.
#[derive(Default)]
pub(super) struct Recording {
    pub inputs: Vec<(u64, Answer)>,
    /// The request that it has stopped at, with its hash.
    pub cue: Option<(u64, Cue)>,
}

fn refusal(what: &str) -> Answer {
    Answer::Error(Problem::RuntimeError, format!("{what} inside a transaction block"))
}

fn aborted() -> Answer {
    sql_error("25P02", "an earlier statement has failed, so the transaction is rolled back")
}

impl Block {
    /// Takes note of an answer, and returns it.
    pub fn learn(&mut self, hash: u64, answer: Answer) -> Answer {
        self.bytes += input_bytes(&answer);
        self.is_aborted |= hash != OTHER_INPUT && aborts(&answer);
        self.recording.iter_mut().for_each(|it| it.inputs.push((hash, answer.clone())));
        answer
    }

    /// The format by whose rules a statement is checked. The cluster's may have risen since the rehearsal, so a replay
    /// goes by whether that has sent the statement.
    fn version_for(&self, hash: u64, of_cluster: u8) -> u8 {
        match self.receipt.inputs.get(self.position) {
            _ if self.recording.is_some() => of_cluster,
            Some((sent, _)) if *sent == hash => VERSION_14,
            _ => VERSION_14 - 1,
        }
    }

    fn replay(&mut self, hash: u64) -> Result<Answer, Dropped> {
        let input =
            self.receipt.inputs.get(self.position).filter(|(recorded, _)| *recorded == hash);
        let strayed =
            || dropped("MachineFault", "a transaction block has not run as its receipt says");
        let (_, answer) = input.cloned().ok_or_else(strayed)?;
        self.position += 1;
        Ok(self.learn(hash, answer))
    }

    /// The database's answer, or `None` if a rehearsal must stop for it.
    fn ask(&mut self, hash: u64, cue: impl FnOnce() -> Cue) -> Result<Option<Answer>, Dropped> {
        let Some(recording) = &mut self.recording else { return self.replay(hash).map(Some) };
        recording.cue = Some((hash, cue()));
        Ok(None)
    }
}

/// What stands for the hash of an input that does not come from the database, and of the answer to a commit.
const OTHER_INPUT: u64 = 0;
const COMMIT: u64 = 1;

/// Begins a step that a receipt has woken.
pub(super) fn resume(machine: &mut Machine, meters: &mut Meters, receipt: &Arc<Receipt>) {
    let Some(start) = &receipt.block else {
        let last = receipt.inputs.iter().map(|(_, answer)| answer).rfind(|it| **it != Answer::Done);
        return machine.resume(last.cloned().unwrap_or(Answer::Done));
    };
    machine.set_in_transaction(true);
    machine.resume(Answer::Done);
    meters.random = Some(blake3::Hasher::new_keyed(&start.seed).finalize_xof());
    let receipt = receipt.clone();
    meters.block = Some(Box::new(Block {
        receipt,
        position: 0,
        bytes: 0,
        is_aborted: false,
        recording: None,
    }));
}

impl Run<'_> {
    /// Handles a request inside a block, unless it is handled there as anywhere.
    pub(super) fn request_in_block(&mut self, request: &Request) -> Result<Option<Next>, Dropped> {
        use Request::{Cancel, Here, NeedUpgrade, Random, Reply, Send, Spawn};
        let is_usual =
            matches!(request, Here | Random { .. } | Spawn { .. } | Send { .. } | Reply { .. })
                || matches!(request, Cancel { .. } | NeedUpgrade { .. });
        let Some(mut block) = self.meters.block.take_if(|_| !is_usual) else { return Ok(None) };
        self.machine.spend_fuel(REQUEST_FUEL);
        let answer = self.answer_in_block(&mut block, request);
        let has_ended =
            matches!(request, Request::EndTransaction { .. }) && block.recording.is_none();
        self.meters.block = Some(block).filter(|_| !has_ended);
        let Some(answer) = answer? else { return Ok(Some(Next::Pause(Pending::Nothing))) };
        if has_ended {
            self.machine.set_in_transaction(false);
            if *request == (Request::EndTransaction { commits: true }) && answer == Answer::Done {
                return Ok(Some(Next::Wait(Wait::Over(Wakeup::Answer(answer)))));
            }
            self.meters.random = None;
        }
        self.machine.resume(answer);
        Ok(Some(Next::Continue))
    }

    fn answer_in_block(
        &mut self,
        block: &mut Block,
        request: &Request,
    ) -> Result<Option<Answer>, Dropped> {
        if block.bytes > RECEIPT_BYTES_MAX {
            return Err(
                self.over_budget("this transaction block makes too many statements: divide it")
            );
        }
        let is_its_own = |place: &Option<String>, name: &str| {
            place.as_ref().is_none_or(|it| it == self.step.directory.name(self.step.place))
                && block.receipt.block.as_ref().is_some_and(|it| it.resource == name)
        };
        let of_place = match request {
            Request::Outside { place, name, request, deadline_seconds }
                if is_its_own(place, name) =>
            {
                let OutsideRequest::Sql(statement) = &**request else {
                    return Ok(Some(refusal("a transaction cannot begin")));
                };
                if deadline_seconds.is_some() {
                    return Ok(Some(refusal(
                        "only `transaction()` takes a deadline for a statement",
                    )));
                }
                self.machine.spend_fuel((outside::request_bytes(request) / BYTES_PER_FUEL) as u64);
                let hash = digest(&[&postcard::to_stdvec(statement).expect("it is plain data")]);
                let version = block.version_for(hash as u64, self.step.directory.cluster_version);
                let checked = if block.is_aborted {
                    Err(aborted())
                } else {
                    outside::check(request, version)
                };
                if let Err(answer) = checked {
                    block.is_aborted |= matches!(answer, Answer::Json(_));
                    return Ok(Some(answer));
                }
                return block.ask(hash as u64, || Cue::Statement(statement.clone()));
            }
            Request::EndTransaction { commits: true } if !block.is_aborted => {
                // The step will end here, and must not fail after the commit. If the rehearsal has failed, so does the step.
                if block.recording.is_some() || block.position == block.receipt.inputs.len() {
                    self.image_to_store()?;
                }
                return block.ask(COMMIT, || Cue::Commit);
            }
            // A rehearsal that stops with no cue is rolled back.
            Request::EndTransaction { commits } => {
                return Ok(block
                    .recording
                    .is_none()
                    .then(|| if *commits { aborted() } else { Answer::Done }));
            }
            Request::Table { .. } => {
                return Ok(Some(refusal("the built-in tables cannot be used")));
            }
            Request::NewHandle => return Ok(Some(refusal("agent() cannot be called"))),
            Request::Places => Answer::Json(self.step.directory.open_names_json().to_owned()),
            Request::Now => Answer::Number(self.now().seconds_since_1970()),
            Request::SteadyClock => self.steady_clock(),
            Request::IsBound { name } => self.is_bound(name),
            _ => return Ok(Some(refusal("an agent cannot wait for anything else"))),
        };
        match block.recording {
            Some(_) => Ok(Some(block.learn(OTHER_INPUT, of_place))),
            // The rehearsal has failed since its last statement, as this step is about to.
            None if block.position == block.receipt.inputs.len() => {
                Ok(Some(block.learn(OTHER_INPUT, of_place)))
            }
            None => block.replay(OTHER_INPUT).map(Some),
        }
    }
}
