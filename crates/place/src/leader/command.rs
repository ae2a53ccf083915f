//! Carrying out the commands of outside clients.

use std::time::Duration;

use waypoint_machine::{Answer, TableOperation};

use super::Leader;
use super::scan::read_committed;
use crate::agent::cancellation::Cancellation::{Killed, Requested};
use crate::agent::cancellation::Kill;
use crate::command::{Command, LossRecoveryOrder, Once, Phase, Read, Rejection, Reply, Ticket};
use crate::handoff::letter::Letter;
use crate::handoff::outcome_copies::Purpose;
use crate::host::{Context, Output};
use crate::ids::{LaunchKey, Moment, Name, PlaceId, SessionId};
use crate::record::{Change, Lifecycle};
use crate::schedules::{ScheduleCommand, ScheduleReply};
use crate::state::{Recalled, State};
use crate::store::tables::{Transaction, answer_bytes, is_write, too_many_answers};

/// A long poll gets its reply after this long, even if there is nothing new.
const WATCH_TIME: Duration = Duration::from_secs(1);
const WATCHERS_MAX: usize = 4096;
/// The limit on the answers to one write, because every replica stores the last answers of each
/// session.
const REMEMBERED_BYTES_MAX: usize = 1 << 20;

/// A long poll: a command that waits for new output or outcomes. It is answered from the committed
/// state, in which output and outcomes only grow, so the reply is correct even if this leader has been
/// deposed.
pub struct Watcher {
    ticket: Ticket,
    at: PlaceId,
    command: Command,
    bytes_max: usize,
    pub due: Moment,
}

pub(super) type CommandResult = Result<Reply, Rejection>;

impl Leader {
    pub(super) fn execute_command(
        &mut self,
        committed: &State,
        context: Context<'_>,
        ticket: Ticket,
        at: PlaceId,
        command: Command,
    ) {
        let (command, bytes_max) = match command {
            Command::Read { read, bytes_max } => {
                let bytes_max = usize::try_from(bytes_max).unwrap_or(usize::MAX);
                let command = match *read {
                    Read::Rows { name, from } => {
                        let result = self.read_rows(context.now, at, &name, from, bytes_max);
                        return self.reply(ticket, result, bytes_max);
                    }
                    Read::Table { name, operations } => {
                        Command::Table { name, operations, once: None }
                    }
                    Read::Results { batch, from, wait } => Command::Results { batch, from, wait },
                    Read::Follow { launch, from, notes_from } => {
                        Command::Follow { launch, from, notes_from }
                    }
                };
                (command, bytes_max)
            }
            command => (command, usize::MAX),
        };
        // This says only that the client must ask again, so it needs no proof that it is current.
        if let Some(reply) = self.still_unheard(committed, context, at, &command) {
            return self.outputs.push_back(Output::Reply { ticket, reply });
        }
        if let Some((reply, is_news)) = watch(committed, at, &command) {
            let reply = reply.within(bytes_max);
            match is_news || self.watchers.len() >= WATCHERS_MAX {
                true => self.outputs.push_back(Output::Reply { ticket, reply }),
                false => self.watchers.push(Watcher {
                    ticket,
                    at,
                    command,
                    bytes_max,
                    due: context.now + WATCH_TIME,
                }),
            }
            return;
        }
        let result = match command {
            Command::Table { name, operations, once: None }
                if self.can_read(at, &name, &operations) =>
            {
                if let Some(result) =
                    read_committed(committed, self.draft.committed_tables(), &name, &operations)
                {
                    let reply = result.unwrap_or_else(Reply::Rejected).within(bytes_max);
                    return self.outputs.push_back(Output::ReplyIfLeading { ticket, reply });
                }
                let Some(result) = self.read(ticket, name, operations, bytes_max) else { return };
                result
            }
            Command::Launch(launch) if !self.draft.state().lifecycle.is_frozen() => {
                let Some(result) = self.claim(context, ticket, at, launch).transpose() else {
                    return;
                };
                result
            }
            Command::SalvageOutcomes(salvaged) if !self.draft.state().lifecycle.is_frozen() => {
                let Some(result) = self.take_salvaged(context, at, salvaged).transpose() else {
                    // The offer comes again and again, and the disks have no room for a record each time.
                    let reply = Reply::DoneInPart;
                    return self.outputs.push_back(Output::Reply { ticket, reply });
                };
                result
            }
            command => self.perform(context, at, command),
        };
        self.reply(ticket, result, bytes_max);
    }

    pub(super) fn reply(&mut self, ticket: Ticket, result: CommandResult, bytes_max: usize) {
        match result.unwrap_or_else(Reply::Rejected).within(bytes_max) {
            // These rejections say nothing about the state, so they need not be current.
            reply @ Reply::Rejected(
                Rejection::Busy
                | Rejection::ShortOfDisk
                | Rejection::ShortOfMemory
                | Rejection::NeedsRoom(_)
                | Rejection::HomeBusy(_),
            ) => self.outputs.push_back(Output::Reply { ticket, reply }),
            reply => self.outputs.extend(self.draft.hold_reply(ticket, reply)),
        }
    }

    pub(super) fn answer_watchers(&mut self, committed: &State, now: Moment, has_news: bool) {
        self.watchers.retain(|watcher| {
            let is_due = watcher.due <= now;
            if !is_due && !has_news {
                return true;
            }
            let watched = watch(committed, watcher.at, &watcher.command);
            let (reply, is_news) = watched.unwrap_or((Reply::Rejected(Rejection::Busy), true));
            if is_due || is_news {
                let reply = reply.within(watcher.bytes_max);
                self.outputs.push_back(Output::Reply { ticket: watcher.ticket, reply });
            }
            !is_due && !is_news
        });
    }

    fn perform(&mut self, context: Context<'_>, at: PlaceId, command: Command) -> CommandResult {
        let state = self.draft.state();
        let change = match command {
            Command::Freeze { attempt, successor, drops_tables } => {
                return self.freeze(context, at, attempt, successor, drops_tables);
            }
            Command::GetOccupancy => {
                return own(state, at).map(|()| Reply::Occupancy(self.occupancy(context)));
            }
            Command::Thaw { attempt, successor_room_bytes } => {
                own(state, at)?;
                self.note_successor_room(successor_room_bytes);
                return Ok(self.close(context, attempt));
            }
            Command::Audit(command) => return Ok(self.perform_audit(command)),
            Command::Backup(command) => return self.perform_backup(context, command),
            Command::LossRecovery(order) => return self.take_loss_recovery(context, order),
            Command::Close
                if at == state.id
                    && let Lifecycle::Frozen { successor, .. }
                    | Lifecycle::HandedOver { successor, .. } = state.lifecycle =>
            {
                return Ok(Reply::HandingOver(successor));
            }
            // The client will retry, and the successor will answer once it has taken over.
            _ if state.lifecycle.is_frozen() => return Err(Rejection::Busy),
            Command::Ping => return Ok(Reply::Done),
            Command::DeliverCopies => {
                return self
                    .has_delivered_copies(context)
                    .then_some(Reply::Done)
                    .ok_or(Rejection::Busy);
            }
            Command::Inspect(_) | Command::Glance(_) => {
                unreachable!("inspections have a queue of their own")
            }
            Command::Read { .. } => unreachable!("a read has been unwrapped"),
            Command::Close => return own(state, at).map(|()| self.close(context, 0)),
            Command::SaveTables(command) => {
                own(state, at)?;
                let saving = self.saving.handle(command, self.draft.tables(), context.now);
                return Ok(Reply::Saving(saving));
            }
            Command::SetCapacity { capacity, session } => {
                own(state, at)?;
                return self.set_capacity(capacity, session);
            }
            Command::Publish(document) => {
                if document.version > state.document.version {
                    self.draft.change(Change::Publish(document));
                }
                return Ok(Reply::Published(self.draft.state().document.clone()));
            }
            Command::ListClosedBatches => return Ok(Reply::ClosedBatches(state.closed_batches())),
            Command::CloseBatches(closed) => {
                Change::Read { at, from: at, letter: Box::new(Letter::ClosedBatches(closed)) }
            }
            Command::Witness(launch) => {
                let (at, letter) = (state.id, Box::new(Letter::Copies(vec![launch])));
                Change::Read { at, from: at, letter }
            }
            Command::Hold(command) => return self.perform_hold(at, *command),
            Command::Catalogue(it) => {
                return own(state, at).and_then(|()| self.perform_on_catalogue(it));
            }
            Command::Schedule(it) => {
                return self.perform_on_schedules(context, at, *it).map(Reply::Schedule);
            }
            Command::Registry(it) => return self.perform_at_registry(context, at, *it),
            Command::CreateTable(name) => return self.create_table(name),
            Command::Launchers(it) => return self.pulses.perform(&mut self.draft, context, *it),
            Command::KnowsBatch(batch) => {
                return Ok(Reply::KnowsBatch(state.knows_batch(&batch, None)));
            }
            Command::OpenSession => {
                own(state, at)?;
                self.draft.change(Change::Clock(self.clock.now()));
                self.draft.change(Change::OpenSession);
                return Ok(Reply::Session(self.draft.state().sessions.newest()));
            }
            // A node that asks every place that it knows must not miss a place that has rows.
            Command::Table { once: Some(_), .. } if state.is_newcomer => {
                return Err(Rejection::Busy);
            }
            Command::Table { name, operations, once } => {
                own(state, at)?;
                return self.use_table(context, name, &operations, once);
            }
            Command::Launch(_) | Command::SalvageOutcomes(_) => {
                unreachable!("these come this way only at a frozen place")
            }
            Command::Locate(launch) => {
                let registrar = state.home_for(at, &launch.batch)?;
                let claim = registrar.claims.get(&launch);
                let claim = claim.ok_or_else(|| registrar.no_such_launch(&launch.batch))?;
                return Ok(Reply::Home(claim.home));
            }
            Command::Salvage(launches) => {
                // The claims that survive must be restored first, and the homes' stand-ins known.
                state.counted_home(at)?;
                if !launches.iter().all(|launch| state.loss_recovery.is_lost(launch.home)) {
                    return Err(Rejection::Busy);
                }
                Change::Salvage { registrar: at, launches }
            }
            Command::Results { batch, from, .. } => {
                return Ok(Reply::Results(state.home_for(at, &batch)?.results(&batch, from)));
            }
            Command::Follow { launch, from, notes_from } => {
                return progress(state, at, &launch, from, notes_from);
            }
            Command::Outside(command) => return self.perform_outside(context, at, *command),
            Command::Send(message) => return self.take_owner_message(context, at, message),
            Command::KeepReceipt(home, message) => return self.keep_receipt(home, message),
            Command::FindReceipt(message) => return self.find_receipt(&message),
            Command::Cancel(launch) => return self.cancel_launch(context, at, launch, Requested),
            Command::Kill(Kill::Launch(it)) => return self.cancel_launch(context, at, it, Killed),
            Command::CancelBatch(batch) => return self.cancel_batch(batch, Requested),
            Command::Kill(Kill::Batch(batch)) => return self.cancel_batch(batch, Killed),
            Command::HoldLaunches { batch, holder, time } => {
                let now = self.clock.now();
                let until = now.after_seconds(time.as_secs_f64());
                // A launch that waits for its witness has been judged already, and must be counted.
                let is_settled = !state.witness.is_awaited_in(&batch);
                self.draft.change(Change::HoldLaunches { batch, holder, now, until });
                return is_settled.then_some(Reply::Done).ok_or(Rejection::Busy);
            }
            Command::Forget(batch) => match state.running_in(&batch) {
                0 => Change::Forget(batch),
                running => return Err(Rejection::StillRunning(running)),
            },
        };
        self.draft.change(change);
        Ok(Reply::Done)
    }

    fn take_loss_recovery(
        &mut self,
        context: Context<'_>,
        order: LossRecoveryOrder,
    ) -> CommandResult {
        let (loss_recovery, phase) = (&self.draft.state().loss_recovery, order.phase);
        // A later fence empties channels without verdicts. An earlier loss recovery must not mistake
        // that for the channels having been settled.
        if order.era != loss_recovery.era() {
            return Err(Rejection::Busy);
        }
        if !loss_recovery.has_begun(&order) {
            if self.draft.state().is_walking() {
                return Err(Rejection::Busy);
            }
            self.draft.change(Change::Clock(self.clock.now()));
            self.pass_closed_for_lost_registry(context, &order);
            self.draft.change(Change::LossRecovery(order));
            if self.draft.state().is_walking() {
                let bytes_max = self.draft.state().prompt_walk_bytes();
                self.draft.change(Change::Walk { bytes_max });
            }
        }
        self.end_calls_of_lost_agents(context)?;
        let owes_copies = match phase {
            Phase::Report => self.owes_outcomes(context, |it| matches!(it, Purpose::Return { .. })),
            Phase::Judge => !self.has_delivered_copies(context),
            _ => false,
        };
        let state = self.draft.state();
        match state.is_loss_recovery_phase_over(phase) && !owes_copies {
            true => Ok(Reply::Batches {
                known: state.batches_with_traces(),
                doubtful: state.loss_recovery.doubtful_batches(),
            }),
            false => Err(Rejection::Busy),
        }
    }

    fn set_capacity(&mut self, capacity: u64, session: SessionId) -> CommandResult {
        let state = self.draft.state();
        if !state.sessions.may_have_opened(session) {
            return Err(Rejection::Invalid("there is no such session".to_owned()));
        }
        if session > state.capacity_session {
            self.draft.change(Change::SetCapacity { capacity, session });
        }
        Ok(Reply::Done)
    }

    fn use_table(
        &mut self,
        context: Context<'_>,
        name: Name,
        operations: &[TableOperation],
        once: Option<Once>,
    ) -> CommandResult {
        let state = self.draft.state();
        match once.map(|once| state.sessions.recall(once)) {
            None if operations.iter().any(is_write) => {
                return Err(Rejection::Invalid("a write needs a session".to_owned()));
            }
            Some(Recalled::New) if self.saving.pauses_writes(context.now) => {
                return Err(Rejection::Busy);
            }
            None | Some(Recalled::New) => {}
            Some(Recalled::AnswersGone) => return Err(Rejection::AnswersGone),
            Some(Recalled::Applied(answers)) => return answered(answers),
            Some(Recalled::Superseded) => return Err(Rejection::Superseded),
            Some(Recalled::Expired) => return Err(Rejection::SessionExpired),
        }
        let mut transaction = Transaction::new(self.draft.tables());
        let mut answers = perform_once(&mut transaction, &name, operations);
        let mut writes = transaction.into_writes();
        self.draft.tables().measure_all(&mut writes);
        // A failure is remembered too, or a stray copy of the write could succeed later.
        let error = answers.iter().find(|answer| matches!(answer, Answer::Error(..))).cloned();
        if !self.draft.tables().exists(&name) {
            (answers, writes) = (
                vec![Answer::Error(
                    waypoint_machine::Problem::NoSuchResource,
                    format!("{name:.80}"),
                )],
                Vec::new(),
            );
        } else if let Some(error) = error {
            (answers, writes) = (vec![error], Vec::new());
        } else if self.lack_for_writes(context, &writes).is_some() {
            // Space on a disk may come back by itself, so the client may go on trying.
            return Err(Rejection::ShortOfDisk);
        }
        self.draft.write(writes);
        if let Some(once) = once {
            self.draft.change(Change::Remember { once, answers: answers.clone() });
        }
        answered(answers)
    }
}

/// For a transaction whose answers are remembered.
fn perform_once(
    transaction: &mut Transaction<'_>,
    name: &str,
    operations: &[TableOperation],
) -> Vec<Answer> {
    transaction
        .perform_all(name, operations, REMEMBERED_BYTES_MAX)
        .filter(|answers| answers.iter().map(answer_bytes).sum::<usize>() <= REMEMBERED_BYTES_MAX)
        .unwrap_or_else(|| vec![too_many_answers()])
}

pub(super) fn answered(answers: Vec<Answer>) -> CommandResult {
    match answers.first() {
        Some(Answer::Error(waypoint_machine::Problem::NoSuchResource, name)) => {
            Err(Rejection::NoSuchTable(name.as_str().into()))
        }
        Some(Answer::Error(waypoint_machine::Problem::ConditionFailed, message)) => {
            Err(Rejection::ConditionFailed(message.clone()))
        }
        Some(Answer::Error(_, message)) => Err(Rejection::Invalid(message.clone())),
        _ => Ok(Reply::Answers(answers)),
    }
}

/// A successor answers for a retired place's launches, but not for its tables.
pub(super) fn own(state: &State, at: PlaceId) -> Result<(), Rejection> {
    (at == state.id).then_some(()).ok_or(Rejection::Retired)
}

pub(super) fn progress(
    state: &State,
    at: PlaceId,
    launch: &LaunchKey,
    from: u64,
    notes_from: u64,
) -> CommandResult {
    let home = state.home_for(at, &launch.batch)?;
    home.progress(launch, from, notes_from).ok_or_else(|| home.no_such_launch(&launch.batch))
}

/// For a command that may wait, returns its current reply and whether that reply has anything new.
/// Rejections are left to the ordinary path, which makes sure that they are current.
fn watch(committed: &State, at: PlaceId, command: &Command) -> Option<(Reply, bool)> {
    let reply = match command {
        Command::Results { batch, from, wait: true } => {
            Reply::Results(committed.home_for(at, batch).ok()?.results(batch, *from))
        }
        Command::Follow { launch, from, notes_from } => {
            progress(committed, at, launch, *from, *notes_from).ok()?
        }
        Command::Schedule(command) if let ScheduleCommand::Watch { after } = **command => {
            committed.homes.get(&at)?;
            let (changed, last) = committed.schedules().changes(after);
            return Some((Reply::Schedule(ScheduleReply::Changes(changed, last)), last > after));
        }
        // A confirmed claim never changes, so this too needs no proof that it is current.
        Command::Locate(launch) => {
            let claim = committed.home_for(at, &launch.batch).ok()?.claims.get(launch)?;
            claim.is_confirmed.then_some(Reply::Home(claim.home))?
        }
        _ => return None,
    };
    let is_news = match &reply {
        Reply::Results(results) => !results.outcomes.is_empty(),
        Reply::Progress { output, trace, outcome } => {
            let has_notes = trace.as_ref().is_some_and(|trace| !trace.entries.is_empty());
            !output.is_empty() || has_notes || outcome.is_some()
        }
        _ => true,
    };
    Some((reply, is_news))
}
