//! The leader's handling of a launch: its registrar claims the id, and then its home accepts it and
//! starts it. `home/claims.rs` explains why two places are involved.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use waypoint_machine::RefusalReason;

use super::Leader;
use super::admission::{SATURATED_PERCENT, weight};
use super::draft::Held;
use super::fair::Tenant;
use super::room::{self, Lack, Priority};
use super::shares::Shares;
use crate::agent::fingerprint::Difference;
use crate::agent::launch::NewLaunch;
use crate::agent::resident::Resident;
use crate::command::{Rejection, Reply, Ticket};
use crate::common::version::VERSION_15;
use crate::home::Verdict;
use crate::host::{Context, Output};
use crate::ids::{LaunchKey, Moment, PlaceId, Timestamp, owner_of};
use crate::launchers::LauncherState;
use crate::record::Change;
use crate::state::State;

/// A home with more launches than this waiting to start takes no more.
const WAITING_LAUNCHES_MAX: usize = 16_384;
const WAITING_BYTES_MAX: u64 = 32 << 20;
/// While their threads are saturated, all homes together keep about this many waiting. Clients keep
/// the rest, where they cost the cluster nothing.
const BACKLOG_LAUNCHES_MAX: usize = 65_536;
/// After this long without a verdict, the client is told which place its launch is waiting for.
const VERDICT_TIMEOUT: Duration = Duration::from_secs(1);
const TIMEOUT_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// The clients that wait at a registrar for their launches' homes to give a verdict.
#[derive(Clone, Default)]
pub struct WaitingClients {
    clients: BTreeMap<(LaunchKey, Ticket), Waiting>,
    next_check: Option<Moment>,
}

#[derive(Clone)]
struct Waiting {
    home: PlaceId,
    until: Moment,
    /// How the client's launch differs from the one that has claimed the id.
    difference: Option<Difference>,
}

/// The reply to a launch whose id has been accepted by its home.
fn reply_once_accepted(difference: Option<Difference>) -> Reply {
    difference.map_or(Reply::Done, |it| Reply::Rejected(Rejection::Conflict(it)))
}

impl WaitingClients {
    pub fn next_deadline(&self) -> Option<Moment> {
        self.next_check
    }

    fn add(&mut self, key: LaunchKey, ticket: Ticket, waiting: Waiting) {
        self.next_check.get_or_insert(waiting.until);
        self.clients.insert((key, ticket), waiting);
    }

    /// The home committed its verdict before it sent it, so the replies wait for no record here.
    pub fn handle_verdict(
        &mut self,
        key: &LaunchKey,
        verdict: Verdict,
        outputs: &mut VecDeque<Output>,
    ) {
        for (ticket, Waiting { home, difference, .. }) in self.take(key) {
            let reply = match verdict {
                Verdict::Accepted => reply_once_accepted(difference),
                Verdict::Refused(RefusalReason::Full) => Reply::Rejected(Rejection::HomeBusy(home)),
                Verdict::Refused(_) => Reply::Rejected(Rejection::Forgotten(key.batch.clone())),
            };
            outputs.push_back(Output::Reply { ticket, reply });
        }
    }

    /// Removes the clients that wait for this launch.
    fn take(&mut self, key: &LaunchKey) -> Vec<(Ticket, Waiting)> {
        let of_launch = (key.clone(), Ticket(0))..=(key.clone(), Ticket(u64::MAX));
        let clients = self.clients.extract_if(of_launch, |_, _| true);
        let clients = clients.map(|((_, ticket), waiting)| (ticket, waiting)).collect();
        self.next_check.take_if(|_| self.clients.is_empty());
        clients
    }

    pub fn advance(&mut self, now: Moment, outputs: &mut VecDeque<Output>) {
        if self.next_check.take_if(|due| *due <= now).is_none() {
            return;
        }
        for ((_, ticket), Waiting { home, .. }) in
            self.clients.extract_if(.., |_, it| it.until <= now)
        {
            let reply = Reply::Rejected(Rejection::HomeSilent(home));
            outputs.push_back(Output::Reply { ticket, reply });
        }
        self.next_check = (!self.clients.is_empty()).then_some(now + TIMEOUT_CHECK_INTERVAL);
    }
}

impl Leader {
    /// At the registrar. Returns `None` if the reply has to wait for the home's verdict.
    pub(super) fn claim(
        &mut self,
        context: Context<'_>,
        ticket: Ticket,
        at: PlaceId,
        mut launch: NewLaunch,
    ) -> Result<Option<Reply>, Rejection> {
        let (state, key) = (self.draft.state(), launch.terms.launch.clone());
        if context.directory.registrar_of(&key) != at {
            return Err(Rejection::Invalid("the launch was sent to the wrong place".to_owned()));
        }
        let launcher =
            launch.launcher.as_ref().and_then(|it| state.launchers.get(&key.batch, &it.id));
        if launcher.is_some_and(|it| it.state == LauncherState::Closed) {
            return Err(Rejection::LauncherClosed);
        }
        let claim = state.home_for(at, &key.batch)?.claims.get(&key);
        let program = &context.programs.get(&launch.terms.program).ok_or(Rejection::Busy)?.linked();
        launch.fingerprint = launch.fingerprint.with_source_of(program, state.version);
        let difference = claim.and_then(|claim| match claim.home == launch.terms.home {
            true => claim.fingerprint.difference_of(launch.fingerprint, program),
            false => Some(Difference::Place),
        });
        let home = match claim {
            Some(claim) if claim.is_confirmed => return Ok(Some(reply_once_accepted(difference))),
            Some(claim) => claim.home,
            None if state.is_being_forgotten(&key.batch) => {
                return Err(Rejection::Forgotten(key.batch));
            }
            None => {
                let home = launch.terms.home;
                check_new_claim(state, &self.shares, context, at, &launch)?;
                if state.homes.contains_key(&home) {
                    self.prepare_own_launch(context, &launch)?;
                } else if context.directory.is_registry(state.id) {
                    self.prepare_claim_at_registry(&key.batch, home)?;
                }
                self.draft.change(Change::Claim { registrar: at, launch });
                home
            }
        };
        let witness = &self.draft.state().witness;
        let awaited = witness.place.filter(|_| witness.is_awaited_by(&key)).unwrap_or(home);
        let until = context.now + VERDICT_TIMEOUT;
        self.waiting_clients.add(key, ticket, Waiting { home: awaited, until, difference });
        Ok(None)
    }

    /// For a launch whose home is here too. Once its copy has gone to a witness, it can no longer be
    /// refused, so the home judges it first.
    fn prepare_own_launch(
        &mut self,
        context: Context<'_>,
        launch: &NewLaunch,
    ) -> Result<(), Rejection> {
        self.choose_witness(context);
        let (state, home) = (self.draft.state(), launch.terms.home);
        let Some(witness) = state.witness.place else { return Ok(()) };
        if self.judge_launch(context, home, Some(launch)) != Verdict::Accepted {
            return Err(Rejection::HomeBusy(home));
        }
        if state.outbox.is_backed_up(witness, launch.terms.launch.owner()) {
            return Err(Rejection::HomeBusy(witness));
        }
        self.draft.change(Change::Clock(self.clock.now()));
        Ok(())
    }

    /// Acknowledges those of these launches that no longer wait for a witness, once that is committed.
    pub(super) fn acknowledge_witnessed(&mut self, launches: Vec<LaunchKey>) {
        for key in launches {
            if !self.draft.state().witness.is_awaited_by(&key) {
                for (ticket, waiting) in self.waiting_clients.take(&key) {
                    self.draft.hold(Held::Reply(ticket, reply_once_accepted(waiting.difference)));
                }
            }
        }
    }

    /// The home's verdict on a launch. A launch that can never start here is accepted, so that it gets
    /// an outcome. `launch` is `None` for a probe, which does not say whose launch it is.
    pub(super) fn judge_launch(
        &self,
        context: Context<'_>,
        at: PlaceId,
        launch: Option<&NewLaunch>,
    ) -> Verdict {
        let state = self.draft.state();
        let Some(launch) = launch else { return Verdict::Accepted };
        let (key, waiting) = (&launch.terms.launch, state.queue.bytes());
        let load = context.load_percent_of_batch(key);
        let has_its_share = load.unwrap_or_else(|| context.load_percent_of(key.owner()))
            >= SATURATED_PERCENT
            && state.queue.len() * context.directory.places().len() >= BACKLOG_LAUNCHES_MAX;
        let is_queue_full = has_its_share
            || state.queue.len() >= WAITING_LAUNCHES_MAX
            || waiting.total() >= WAITING_BYTES_MAX;
        // One owner's launches may be unable to start, and must not keep the others' out.
        let is_minor =
            waiting.of(key.owner()) + (launch.arguments.len() as u64) < waiting.total() / 16;
        let is_held = state.held_until(&key.batch).is_some_and(|until| until > self.clock.now());
        if state.forgotten.contains(&key.batch) || state.is_being_forgotten(&key.batch) {
            Verdict::Refused(RefusalReason::Retired)
        } else if is_held
            || state.is_newcomer
            || check_room(state, &self.shares, context, launch).is_err()
            || (is_queue_full && !is_minor && at == state.id)
        {
            Verdict::Refused(RefusalReason::Full)
        } else {
            Verdict::Accepted
        }
    }

    /// At the home. Starts a launch, and says whether it could. The owners that have room take turns, and each
    /// batch's launches start in their order.
    pub(super) fn start_launch(&mut self, context: Context<'_>) -> bool {
        let state = self.draft.state();
        if state.queue.len() == 0 {
            return false;
        }
        debug_assert!(!state.lifecycle.is_frozen(), "freezing a place empties its queue");
        let owners = || state.queue.bytes().owners();
        let later = owners().filter(|owner| Some(*owner) > self.last_starter.as_ref());
        let Some((owner, position)) = later
            .chain(owners())
            .filter(|it| may_start(state, &self.shares, context, it))
            .find_map(|it| Some((it, self.admission.admit(state, context, it)?)))
        else {
            self.admission.put_off(context.now);
            return false;
        };
        self.last_starter = Some(owner.clone());
        let Some((_, queued)) = state.queue.starting_at(position).next() else { return false };
        let mut resident = Resident::first_of(queued.launch.clone());
        if state.version >= VERSION_15 {
            let accepted_at =
                Timestamp(queued.since.0.saturating_add_signed(state.wall_offset_micros));
            resident.boundaries[0].trail.begin(state.id, accepted_at);
        }
        let (tenant, earlier_bytes) = (Tenant::of(&resident.terms.launch), self.draft.open_bytes());
        self.draft.change(Change::Start(position));
        self.receive_agent(context, resident);
        self.draft.count_start(tenant, weight(self.draft.open_bytes() - earlier_bytes));
        true
    }
}

/// Whether the place has room to record one more launch of this owner's.
fn check_room(
    state: &State,
    shares: &Shares,
    context: Context<'_>,
    launch: &NewLaunch,
) -> Result<(), Rejection> {
    check_room_of(state, shares, context, &launch.terms.launch.batch, launch.size_bytes() as u64)
}

pub fn check_room_of(
    state: &State,
    shares: &Shares,
    context: Context<'_>,
    batch: &str,
    bytes: u64,
) -> Result<(), Rejection> {
    let usage = state.usage_of(owner_of(batch));
    // Failed agents' states never go by themselves, so they hold back only the batch that may add more of them.
    let saved = state.homes.values().filter_map(|home| Some(home.batch(batch)?.saved_bytes as u64));
    let load_bytes = usage.agent_bytes + usage.waiting_bytes + saved.sum::<u64>();
    let is_overloaded = context.is_short_of_room
        && load_bytes + bytes
            > context.room.share_bytes + shares.held_back_bytes(state, owner_of(batch));
    let shelved_bytes = state.shelved_name_bytes(|it| it.of(owner_of(batch)));
    let working_bytes = Some(usage.working_bytes + usage.name_bytes - shelved_bytes);
    let held = room::Holding { total_bytes: usage.total_bytes + usage.name_bytes, working_bytes };
    match room::check(state, context, Priority::Launch, held, bytes) {
        _ if context.is_short_of_disk => Err(Rejection::ShortOfDisk),
        Err(Lack::Disk) => Err(Rejection::ShortOfDisk),
        Ok(()) if !is_overloaded && !context.room.refuses_launches => Ok(()),
        _ => Err(Rejection::ShortOfMemory),
    }
}

/// The launches that wait are not held against their owner, because only starting makes them fewer.
fn may_start(state: &State, shares: &Shares, context: Context<'_>, owner: &str) -> bool {
    let usage = state.usage_of(owner);
    let is_overloaded = context.holds_starts
        && usage.agent_bytes >= context.room.share_bytes + shares.held_back_bytes(state, owner);
    // Without agents here, the owner has nothing that will end and make room. Its first step may still
    // be held back.
    !is_overloaded
        && (state.residents.bytes().of(owner) == 0
            || room::check(state, context, Priority::Start, usage.into(), 0).is_ok())
}

fn check_new_claim(
    state: &State,
    shares: &Shares,
    context: Context<'_>,
    at: PlaceId,
    launch: &NewLaunch,
) -> Result<(), Rejection> {
    let (batch, home) = (&launch.terms.launch.batch, launch.terms.home);
    // If this registrar and a launch's home were both lost, the launch may have run and left no trace.
    // So an unknown id may be claimed only if its home is lost, because the launch then cannot start
    // again.
    if state.home_for(at, batch)?.may_lack_launches_of(batch) && !state.loss_recovery.is_lost(home)
    {
        return Err(Rejection::Lost);
    }
    check_room(state, shares, context, launch)?;
    if state.outbox.is_backed_up(home, launch.terms.launch.owner()) {
        return Err(Rejection::HomeBusy(home));
    }
    Ok(())
}
