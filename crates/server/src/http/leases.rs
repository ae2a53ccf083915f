//! Stores and lists launchers' leases, and finds out whether a batch exists.
//!
//! A *launcher* is a client that sends launches to a batch. It renews a *lease* to show that it is
//! still sending, so that a reader of results knows whether to wait for more.
//!
//! A batch's leases are kept at three places, which are chosen by the batch's name. A write needs
//! any one of them, so a place that is down does not delay a launcher, unless that has been silent and
//! must read its lease back. A read needs all three. That is acceptable because a reader of results
//! needs every place anyway.
//!
//! If the name chooses fewer than three, as it can after a retirement, other places make up the number.
//! A write does not count on those, because a reader with an older map may not ask them.
//!
//! A place that misses a write is normally given the next, a second later. If the launcher falls silent
//! instead, the gateway repeats its last write until every place has it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::extract::Path;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use waypoint_api::{self as api, Code, LeaseStore, LeaseWatch, Leases, Problem, check_name};
use waypoint_place::{Command, Lease, LeaseState, Name, PlaceId, Reply};

use super::body::{Done, Payload, done, json};
use super::caller::Caller;
use super::gateway::{Call, rejected, unexpected};
use super::guard::Answered;

const REPEAT_PAUSE: Duration = Duration::from_secs(1);
/// While more leases than this are being written, a write that fails is not repeated.
const REPEATED_LEASES_MAX: usize = 4096;
/// A search for a live launcher that has taken this long also watches each place by itself. It does not
/// begin so, because a place may lag a moment behind one that has the end of the lease.
const WATCH_EACH_AFTER: Duration = Duration::from_millis(500);
const WATCH_INTERVAL: Duration = Duration::from_millis(500);

/// By batch and id: the newest write of each lease that the gateway is still making.
#[derive(Clone, Default)]
pub struct LeaseWrites(Arc<Mutex<BTreeMap<(Name, Name), Lease>>>);

type Written = Result<Reply, Problem>;

/// One write of a lease. It is among the gateway's [`LeaseWrites`] from when a place has stored it
/// until it is dropped, or a newer one is stored.
struct LeaseWrite {
    writes: LeaseWrites,
    key: (Name, Name),
    lease: Lease,
    /// How many places' first tries have yet to end.
    first_tries: AtomicUsize,
}

impl LeaseWrite {
    fn new(writes: &LeaseWrites, batch: &Name, lease: Lease, places: usize) -> LeaseWrite {
        let key = (batch.clone(), lease.id.clone());
        LeaseWrite { writes: writes.clone(), key, lease, first_tries: places.into() }
    }

    fn note_stored(&self) {
        let mut writes = self.writes.0.lock();
        if writes.get(&self.key).is_none_or(|newest| *newest < self.lease) {
            writes.insert(self.key.clone(), self.lease.clone());
        }
    }

    /// The end of a lease is not repeated, because coming late it could overtake a launcher that began after it.
    /// Nor is a write that no place has stored, because coming late it would make a dead launcher seem alive.
    fn is_worth_repeating(&self) -> bool {
        let writes = self.writes.0.lock();
        matches!(self.lease.state, LeaseState::Sending | LeaseState::Expired)
            && writes.get(&self.key) == Some(&self.lease)
            && writes.len() <= REPEATED_LEASES_MAX
    }

    /// Reports the result of one place's first try, and then goes on for as long as that is worth it.
    async fn store<F: Future<Output = Written>>(
        &self,
        first_try: impl Future<Output = Written>,
        report: oneshot::Sender<Written>,
        repeat: impl Fn() -> F,
    ) {
        let written = first_try.await;
        if written.is_ok() {
            self.note_stored();
        }
        self.first_tries.fetch_sub(1, Ordering::SeqCst);
        let mut is_owed = may_yet_succeed(&written);
        let _ = report.send(written);
        while is_owed {
            sleep(REPEAT_PAUSE).await;
            // Another place may yet store this write, which then ends the repeats of the one before it.
            let is_undecided = self.first_tries.load(Ordering::SeqCst) > 0;
            is_owed = match self.is_worth_repeating() {
                true => may_yet_succeed(&repeat().await),
                false => is_undecided,
            };
        }
    }
}

/// A repeat needs no token. See [`repeat_write`].
fn may_yet_succeed(written: &Written) -> bool {
    written.as_ref().is_err_and(|it| it.code.is_transient() || it.code == Code::Unauthorized)
}

/// A repeat only copies what a place has accepted, so the node makes it in its own name, even if the
/// launcher's token has been revoked. It asks once, so that a place which stays full is not kept busy.
async fn repeat_write(call: &Call, place: PlaceId, command: Command) -> Written {
    let own = Call { caller: Caller::Operator, ..call.clone() };
    match timeout(own.timeout, own.request(place, command)).await {
        Ok(Ok(Reply::Rejected(rejection))) => Err(rejected(own.directory().name(place), rejection)),
        Ok(written) => written,
        Err(_) => Err(own.unavailable(&[place])),
    }
}

impl Drop for LeaseWrite {
    fn drop(&mut self) {
        let mut writes = self.writes.0.lock();
        if writes.get(&self.key) == Some(&self.lease) {
            writes.remove(&self.key);
        }
    }
}

#[derive(Clone)]
pub struct BatchLeases {
    pub call: Call,
    pub batch: Name,
}

/// Take, renew or end a launcher's lease on a batch.
#[utoipa::path(post, path = "/v1/batches/{batch}/leases", operation_id = "write_lease",
    tag = "launches", request_body = api::Lease, responses((status = OK, body = Done)))]
pub async fn write(call: Call, Path(batch): Path<String>, mut payload: Payload) -> Answered {
    let lease: api::Lease = payload.parse().await?;
    check_name("a lease's id", &lease.id)?;
    BatchLeases { batch: call.batch_name(&batch)?, call }.write(lease).await?;
    Ok(done())
}

/// List the leases of a batch's launchers.
#[utoipa::path(get, path = "/v1/batches/{batch}/leases", operation_id = "list_leases",
    tag = "launches", responses((status = OK, body = Leases)))]
pub async fn list(call: Call, Path(batch): Path<String>) -> Answered {
    let leases = BatchLeases { batch: call.batch_name(&batch)?, call }.read().await?;
    Ok(json(&Leases { leases }))
}

impl BatchLeases {
    /// One place can show that a launcher lives, but it takes all three to show that none does.
    pub async fn has_a_live_launcher(&self) -> Result<bool, Problem> {
        tokio::select! {
            biased;
            found = LeaseWatch::new(self.clone()).finds_a_live_launcher() => found,
            true = self.is_renewed_at_any_place() => Ok(true),
        }
    }

    /// Waits for as long as none is, and some place may have an open lease.
    async fn is_renewed_at_any_place(&self) -> bool {
        let poll = |place, pause| async move {
            sleep(pause).await;
            (place, self.call.ask(place, Command::ListLeases(self.batch.clone())).await)
        };
        let places = self.call.directory().lease_places(&self.batch).into_iter();
        let mut polls: FuturesUnordered<_> = places.map(|it| poll(it, WATCH_EACH_AFTER)).collect();
        let mut seen = SeenRenewals::default();
        while let Some((place, reply)) = polls.next().await {
            if let Ok(Reply::Leases(leases)) = reply {
                let has_open_lease = leases.iter().any(|it| publish(it.clone()).is_open());
                if seen.finds_a_new_one(place, leases) {
                    return true;
                }
                // Each read commits a record, for which a full disk has little room.
                if !has_open_lease {
                    continue;
                }
            }
            polls.push(poll(place, WATCH_INTERVAL));
        }
        false
    }
}

/// What the places that answer have shown of a batch's leases so far.
#[derive(Default)]
struct SeenRenewals {
    places: BTreeSet<PlaceId>,
    /// By the id of the lease.
    highest: BTreeMap<Name, u64>,
}

impl SeenRenewals {
    /// Whether a launcher has written to this place since its last reply. A place that only catches up with
    /// another does not show that.
    fn finds_a_new_one(&mut self, place: PlaceId, leases: Vec<Lease>) -> bool {
        let mut has_risen = false;
        for Lease { id, renewal, state, .. } in leases {
            if self.highest.get(&id).is_none_or(|highest| *highest < renewal) {
                self.highest.insert(id, renewal);
                has_risen |= matches!(state, LeaseState::Sending | LeaseState::Overtaken);
            }
        }
        let is_first_reply = self.places.insert(place);
        has_risen && !is_first_reply
    }
}

impl LeaseStore for BatchLeases {
    type Error = Problem;

    async fn write(&self, lease: api::Lease) -> Result<(), Problem> {
        let api::Lease { id, renewal, state, fingerprint } = lease;
        let state = match state {
            api::LeaseState::Sending => LeaseState::Sending,
            api::LeaseState::Expired => LeaseState::Expired,
            api::LeaseState::Overtaken => LeaseState::Overtaken,
            api::LeaseState::Abandoned => LeaseState::Abandoned,
            api::LeaseState::Finished => LeaseState::Finished,
        };
        let lease = Lease { id: id.into(), renewal, state, fingerprint };
        let command = Command::WriteLease { batch: self.batch.clone(), lease: lease.clone() };
        let directory = self.call.directory();
        let places = directory.lease_places(&self.batch);
        let all_writes = &self.call.gateway.lease_writes;
        let write = Arc::new(LeaseWrite::new(all_writes, &self.batch, lease, places.len()));
        // Each place has a task, so that the others go on after the first has succeeded.
        let start = |place| {
            let (write, call, command) = (write.clone(), self.call.clone(), command.clone());
            let (report, written) = oneshot::channel();
            tokio::spawn(async move {
                let repeat = || repeat_write(&call, place, command.clone());
                write.store(call.ask(place, command.clone()), report, repeat).await
            });
            written
        };
        let mut writes = FuturesUnordered::new();
        for place in places {
            let is_chosen = directory.chosen_lease_places(&self.batch).any(|it| it == place);
            writes.extend(Some(start(place)).filter(|_| is_chosen));
        }
        let mut failure = Problem::new(Code::Unavailable, "the node is stopping");
        while let Some(Ok(written)) = writes.next().await {
            match written {
                Ok(_) => return Ok(()),
                Err(problem) => failure = problem,
            }
        }
        Err(failure)
    }

    async fn read(&self) -> Result<Vec<api::Lease>, Problem> {
        let places = self.call.directory().lease_places(&self.batch);
        let mut copies = Vec::new();
        for reply in self.call.ask_each(places, Command::ListLeases(self.batch.clone())).await? {
            let Reply::Leases(leases) = reply? else { return Err(unexpected()) };
            copies.extend(leases);
        }
        // The newest copy of each lease comes last, and replaces the others.
        copies.sort_unstable();
        let newest: BTreeMap<_, _> = copies.into_iter().map(|it| (it.id.clone(), it)).collect();
        Ok(newest.into_values().map(publish).collect())
    }
}

fn publish(Lease { id, renewal, state, fingerprint }: Lease) -> api::Lease {
    let state = match state {
        LeaseState::Sending => api::LeaseState::Sending,
        LeaseState::Expired => api::LeaseState::Expired,
        LeaseState::Overtaken => api::LeaseState::Overtaken,
        LeaseState::Abandoned => api::LeaseState::Abandoned,
        LeaseState::Finished => api::LeaseState::Finished,
    };
    api::Lease { id: id.to_string(), renewal, state, fingerprint }
}

impl Call {
    /// Checks that a batch exists, without writing anything. The check succeeds as soon as one
    /// place knows the batch, so a place that is down seldom matters. It reports that there is no
    /// such batch only if every place has answered.
    pub async fn check_batch_exists(&self, batch: &Name) -> Result<(), Problem> {
        let ask = |place| self.ask(place, Command::KnowsBatch(batch.clone()));
        let mut failure = Problem::no_such_batch(&self.own_name(batch));
        let mut asked = BTreeSet::new();
        while let Some(places) = self.places_not_asked(&mut asked) {
            let mut replies: FuturesUnordered<_> = places.into_iter().map(ask).collect();
            while let Some(reply) = replies.next().await {
                match reply {
                    Ok(Reply::KnowsBatch(true)) => return Ok(()),
                    Ok(Reply::KnowsBatch(false)) => {}
                    Ok(_) => failure = unexpected(),
                    Err(problem) => failure = problem,
                }
            }
        }
        Err(failure)
    }
}

#[cfg(test)]
mod tests {
    use super::LeaseState::{Abandoned, Expired, Finished, Sending};
    use super::*;

    fn lease(renewal: u64, state: LeaseState) -> Lease {
        Lease { id: "a".into(), renewal, state, fingerprint: None }
    }

    /// Each reply is a place, and its copy of one lease.
    fn shows_a_live_launcher(replies: &[(u8, u64, LeaseState)]) -> bool {
        let mut seen = SeenRenewals::default();
        replies.iter().any(|&(place, renewal, state)| {
            seen.finds_a_new_one(PlaceId(place.into()), vec![lease(renewal, state)])
        })
    }

    #[test]
    fn a_renewal_at_one_place_shows_a_live_launcher() {
        assert!(shows_a_live_launcher(&[(0, 3, Sending), (0, 4, Sending)]));
        assert!(shows_a_live_launcher(&[(0, 3, Expired), (1, 1, Sending), (1, 4, Sending)]));
    }

    #[test]
    fn copies_that_differ_or_catch_up_or_end_show_no_live_launcher() {
        assert!(!shows_a_live_launcher(&[(0, 3, Sending), (1, 9, Sending), (1, 9, Sending)]));
        assert!(!shows_a_live_launcher(&[(0, 3, Sending), (1, 9, Sending), (0, 9, Sending)]));
        assert!(!shows_a_live_launcher(&[(0, 3, Sending), (1, 9, Finished), (0, 8, Sending)]));
        assert!(!shows_a_live_launcher(&[(0, 3, Sending), (0, 4, Finished)]));
        assert!(!shows_a_live_launcher(&[(0, 3, Sending), (0, u64::MAX, Abandoned)]));
    }

    /// Writes a lease at two places. The first refuses it at once with `refusal`, and the second gives `answer`
    /// after 10.5 s. Returns after how many seconds the write is repeated at the first, if it is.
    async fn repeated_after(state: LeaseState, refusal: Code, answer: Written) -> Option<u64> {
        let (writes, start) = (LeaseWrites::default(), tokio::time::Instant::now());
        let write = LeaseWrite::new(&writes, &"b".into(), lease(2, state), 2);
        let repeated = Mutex::new(None);
        let repeat = || async {
            *repeated.lock() = Some(start.elapsed().as_secs());
            Ok(Reply::Done)
        };
        let refusing = async { Err(Problem::new(refusal, "no")) };
        let slow = async {
            sleep(Duration::from_millis(10_500)).await;
            answer
        };
        let report = || oneshot::channel().0;
        tokio::join!(write.store(refusing, report(), repeat), write.store(slow, report(), repeat));
        drop(write);
        assert!(writes.0.lock().is_empty());
        repeated.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_that_one_place_stores_late_is_repeated_at_one_that_refused_it_early() {
        assert_eq!(repeated_after(Sending, Code::Busy, Ok(Reply::Done)).await, Some(11));
        assert_eq!(repeated_after(Sending, Code::Unauthorized, Ok(Reply::Done)).await, Some(11));
    }

    #[tokio::test(start_paused = true)]
    async fn neither_the_end_of_a_lease_nor_a_write_that_no_place_has_stored_is_repeated() {
        assert_eq!(repeated_after(Finished, Code::Busy, Ok(Reply::Done)).await, None);
        for code in [Code::Unavailable, Code::Unauthorized] {
            assert_eq!(repeated_after(Sending, code, Err(Problem::new(code, "no"))).await, None);
        }
    }
}
