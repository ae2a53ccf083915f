//! Sends commands to places on a client's behalf, and waits for the replies until the client's
//! timeout.
//!
//! The [`Gateway`] holds what all requests share. Each request gets a [`Call`], which adds its
//! caller and its timeout.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::unconstrained;
use tokio::time::{Instant, sleep, timeout};
use waypoint_api::{Code, Problem, TIMEOUT_HEADER, name_some};
use waypoint_config::ClusterId;
use waypoint_node::{ClusterMap, Edit, EditError, NodeId, NodeMetrics, Request, Response};
use waypoint_place::{Command, Directory, PlaceId, Read, Rejection, Reply};

use super::allowance::{Allowance, FREE_BYTES_MAX, Reservation};
use super::audit::Audit;
use super::batch_names::BatchNames;
use super::caller::Caller;
use super::guard::Refused;
use super::identify::Trust;
use super::overview::Overviews;
use super::pauses::{Pauses, uptime};
use super::recent::Recent;
use super::tables::IdleSessions;
use super::uploads::Uploads;
use crate::handle::NodeHandle;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
pub const TIMEOUT_MAX: Duration = Duration::from_secs(600);
const DISK_TIMEOUT: Duration = Duration::from_secs(2);
const CONDITION_SHARED_FOR: Duration = Duration::from_millis(100);
const CONDITION_TIMEOUT: Duration = Duration::from_millis(100);
const BUSY_PAUSE: Duration = Duration::from_millis(20);
const QUESTIONS_FRACTION: u64 = 16;
const READERS_FRACTION: u64 = 6;

/// What all requests share.
pub struct Gateway {
    pub cluster: String,
    pub lineage: u64,
    pub me: NodeId,
    pub trust: Trust,
    pub audit: Audit,
    pub node: NodeHandle,
    /// The cached directory of places, with the version of the map that it was made from.
    directory: Mutex<(u64, Arc<Directory>)>,
    /// These are apart because a request holds each while it waits for the next.
    pub bodies: Allowance,
    pub parsed: Allowance,
    pub answers: Allowance,
    /// See `fan_out.rs`.
    pub questions: Allowance,
    pub readers: Allowance,
    pub uploads: Uploads,
    pub sessions: IdleSessions,
    pub batch_names: BatchNames,
    /// One program is compiled at a time, since each may use a whole budget.
    pub compiler: Arc<Semaphore>,
    /// The same for programs that need more than the default budget, so that they hold up no others.
    pub large_compiler: Arc<Semaphore>,
    /// The whole state of only one failed agent is rendered at a time, for the same reason.
    pub renderer: Arc<Semaphore>,
    /// Owners' uploads are also checked one at a time. They have their own permit, so that they do
    /// not wait while another program's top level runs.
    pub linker: Arc<Semaphore>,
    pub overviews: Overviews,
    pub schedules: super::schedules::Driven,
    pauses: Arc<Mutex<Pauses>>,
    condition: Recent<Option<Arc<NodeMetrics>>>,
    /// The bytes that are used, and those that are free.
    disk: Recent<Option<(u64, u64)>>,
}

impl Gateway {
    pub fn new(cluster: ClusterId, trust: Trust, node: NodeHandle) -> Gateway {
        let map = node.map();
        Gateway {
            cluster: cluster.to_string(),
            lineage: cluster.lineage(),
            me: node.id(),
            trust,
            audit: Audit::new(node.id(), node.data_path()),
            directory: Mutex::new((map.version, Arc::new(map.directory()))),
            node,
            bodies: Allowance::new(),
            parsed: Allowance::new(),
            answers: Allowance::new(),
            questions: Allowance::part_of_host(QUESTIONS_FRACTION),
            readers: Allowance::part_of_host(READERS_FRACTION),
            uploads: Uploads::default(),
            sessions: IdleSessions::default(),
            batch_names: BatchNames::default(),
            compiler: Arc::new(Semaphore::new(1)),
            large_compiler: Arc::new(Semaphore::new(1)),
            renderer: Arc::new(Semaphore::new(1)),
            linker: Arc::new(Semaphore::new(1)),
            overviews: Overviews::default(),
            schedules: Default::default(),
            pauses: Pauses::watch(),
            condition: Recent::default(),
            disk: Recent::default(),
        }
    }

    /// The node's recent metrics, or `None` if it does not answer.
    pub async fn condition(&self) -> Option<Arc<NodeMetrics>> {
        let node = self.node.clone();
        let asking = async move { node.metrics().await.map(Arc::new) };
        self.condition.get(CONDITION_SHARED_FOR, asking).await?
    }

    /// Returns `None` if the disk does not answer in time. At most one measurement runs at once, so
    /// a hung disk does not block a thread for each request.
    pub async fn disk_used_and_free_bytes(&self) -> Option<(u64, u64)> {
        let node = self.node.clone();
        let measuring = async move { node.disk_used_and_free_bytes().await };
        timeout(DISK_TIMEOUT, self.disk.get(Duration::ZERO, measuring)).await.ok()??
    }
}

/// The size of a reply, and the memory that is reserved for it and for its JSON.
#[derive(Default)]
pub struct Held {
    pub bytes: usize,
    pub room: Reservation,
}

/// The context in which one HTTP request sends commands to places. It is cheap to clone.
#[derive(Clone)]
pub struct Call {
    pub gateway: Arc<Gateway>,
    pub caller: Caller,
    /// How long to wait for each command.
    pub timeout: Duration,
    /// The [`uptime`] at which the request was read.
    pub read_at: Duration,
}

impl FromRequestParts<Arc<Gateway>> for Call {
    type Rejection = Refused;

    async fn from_request_parts(head: &mut Parts, gateway: &Arc<Gateway>) -> Result<Call, Refused> {
        let caller = head.extensions.get::<Caller>().cloned().ok_or_else(unexpected)?;
        let (gateway, read_at) = (gateway.clone(), uptime());
        let Some(given) = head.headers.get(TIMEOUT_HEADER) else {
            return Ok(Call { gateway, caller, timeout: DEFAULT_TIMEOUT, read_at });
        };
        let seconds = given.to_str().ok().and_then(|text| text.parse::<f64>().ok());
        let timeout = seconds
            .filter(|seconds| seconds.is_finite())
            .map(|seconds| seconds.min(TIMEOUT_MAX.as_secs_f64()))
            .and_then(|seconds| Duration::try_from_secs_f64(seconds).ok())
            .ok_or_else(|| Problem::new(Code::Invalid, "`Waypoint-Timeout` must be seconds"))?;
        Ok(Call { gateway, caller, timeout, read_at })
    }
}

impl Call {
    /// The directory of places in this node's map, which may be out of date. See `current.rs` for
    /// when that matters.
    pub fn directory(&self) -> Arc<Directory> {
        let map = self.gateway.node.map();
        let mut cached = self.gateway.directory.lock();
        if cached.0 < map.version {
            *cached = (map.version, Arc::new(map.directory()));
        }
        cached.1.clone()
    }

    /// Fails if this node has been paused during the request. This comes between a request's checks and
    /// a step that cannot be undone. See `pauses.rs`.
    pub fn check_not_paused(&self) -> Result<(), Problem> {
        if !self.gateway.pauses.lock().may_have_held_up(self.read_at, uptime()) {
            return Ok(());
        }
        let message = format!("{} was paused, so its checks must be made again", self.gateway.me);
        Err(Problem::new(Code::Unavailable, message))
    }

    /// Gives a map that has the edit, and that was current at some time during the call.
    pub async fn edit_map(&self, edit: Edit) -> Result<Arc<ClusterMap>, Problem> {
        match timeout(self.timeout, self.gateway.node.request(Request::EditMap(edit))).await {
            Ok(Response::Map(map)) => Ok(map),
            // None of these lasts, so the client should try again.
            Ok(Response::EditRefused(
                error @ (EditError::LossRecoveryUnderWay
                | EditError::Outdated
                | EditError::UnderWay(_)),
            )) => Err(Problem::new(Code::Unavailable, error.to_string())),
            Ok(Response::EditRefused(error)) => Err(refusal_of_edit(error)),
            _ => Err(self.no_answer_from_metadata_group()),
        }
    }

    /// Makes a refusal final. An earlier try may have timed out with its edit of the map still on the way, and this
    /// keeps that edit from applying. If the map is no longer the one that was `checked`, it may have applied.
    pub async fn refuse_for_good(&self, checked: &ClusterMap, refusal: Problem) -> Problem {
        let outdating = async {
            let version = self.edit_map(Edit::Nothing).await?.version;
            self.edit_map(Edit::Outdate(version)).await
        };
        let basis = |map: &ClusterMap| (map.directory_version, map.cluster_version);
        match outdating.await {
            Ok(map) if basis(&map) == basis(checked) => refusal,
            Ok(_) => Problem::new(Code::Unavailable, EditError::Outdated.to_string()),
            Err(problem) => problem,
        }
    }

    pub fn no_answer_from_metadata_group(&self) -> Problem {
        let message = format!("{} has no answer from the nodes that keep the map", self.gateway.me);
        Problem::new(Code::Unavailable, message)
    }

    /// Returns this call with a longer timeout, for a long poll, which a place answers when it has
    /// news.
    pub fn watching(&self) -> Call {
        Call { timeout: self.timeout + Duration::from_secs(1), ..self.clone() }
    }

    /// Sends a command to a place, and retries while the place is busy. Rejections become errors. A lack of
    /// room may last, so after half of the timeout the caller is told of it.
    pub async fn ask(&self, place: PlaceId, command: Command) -> Result<Reply, Problem> {
        let patient_until = Instant::now() + self.timeout / 2;
        let asking = async {
            loop {
                let rejection = match self.request(place, command.clone()).await? {
                    reply @ Reply::Rejected(Rejection::NeedsRoom(_)) => return Ok(reply),
                    Reply::Rejected(rejection) => rejection,
                    reply => return Ok(reply),
                };
                let lacks_room = matches!(
                    rejection,
                    Rejection::ShortOfDisk | Rejection::ShortOfMemory | Rejection::MailboxFull
                );
                let problem = rejected(self.directory().name(place), rejection);
                if problem.code != Code::Busy || (lacks_room && Instant::now() >= patient_until) {
                    return Err(problem);
                }
                sleep(BUSY_PAUSE).await;
            }
        };
        // Many places may time out at once. See `NodeHandle::request`.
        unconstrained(async {
            match timeout(self.timeout, asking).await {
                Ok(outcome) => outcome,
                Err(_) => Err(Box::pin(self.explain_silence(&[place])).await),
            }
        })
        .await
    }

    /// Like `ask`, for a reply that may be large. If it is larger than `expected_bytes`, the place says
    /// so, and is asked again once there is memory for the reply.
    pub async fn read(
        &self,
        place: PlaceId,
        read: Read,
        mut expected_bytes: usize,
    ) -> Result<(Reply, Held), Problem> {
        loop {
            let copies = if expected_bytes > FREE_BYTES_MAX { 2 } else { 1 };
            let mut room = self.reserve(expected_bytes.saturating_mul(copies)).await;
            let (read, bytes_max) = (Box::new(read.clone()), expected_bytes as u64);
            match self.ask(place, Command::Read { read, bytes_max }).await? {
                // The reply may grow meanwhile.
                Reply::Rejected(Rejection::NeedsRoom(bytes)) => {
                    expected_bytes = bytes.saturating_add(bytes / 8) as usize;
                }
                reply => {
                    let bytes = reply.read_bytes();
                    room.shrink_to(2 * bytes);
                    return Ok((reply, Held { bytes, room }));
                }
            }
        }
    }

    /// Waits until there is memory for an answer of this size.
    pub async fn reserve(&self, bytes: usize) -> Reservation {
        self.gateway.answers.reserve(&self.caller, bytes).await
    }

    /// Sends a command to all these places concurrently. If any do not answer, the one error lists
    /// them.
    pub async fn ask_each(
        &self,
        places: Vec<PlaceId>,
        command: Command,
    ) -> Result<Vec<Result<Reply, Problem>>, Problem> {
        let replies =
            self.fan_out_in_order(places.clone(), |it| self.ask(it, command.clone())).await;
        let is_silent = |reply: &Result<_, Problem>| {
            reply.as_ref().is_err_and(|problem| problem.code == Code::Unavailable)
        };
        let silent = places.iter().zip(&replies).filter(|(_, reply)| is_silent(reply));
        let silent: Vec<PlaceId> = silent.map(|(place, _)| *place).collect();
        if silent.is_empty() { Ok(replies) } else { Err(self.explain_silence(&silent).await) }
    }

    /// Succeeds once all these places have carried out the command. If a place retires meanwhile,
    /// its successor carries out the command, after it has taken over the place's state.
    pub async fn tell_each(&self, places: Vec<PlaceId>, command: Command) -> Result<(), Problem> {
        let replies = self.ask_each(places, command).await?;
        replies.into_iter().try_for_each(|reply| reply.map(drop))
    }

    /// Gives the place's reply, even if it is a rejection.
    pub async fn request(&self, place: PlaceId, command: Command) -> Result<Reply, Problem> {
        // Otherwise the replicas of a lost place could confirm a write in the moment after they restart.
        self.gateway.node.is_map_confirmed().await;
        let directory = self.directory();
        let name = directory.name(place);
        self.caller.check_not_revoked(&self.gateway.node.map())?;
        let response = self.gateway.node.request(Request::Command { place, command }).await;
        self.caller.check_not_revoked(&self.gateway.node.map())?;
        match response {
            Response::Reply(reply) => Ok(reply),
            Response::UnknownPlace => Err(Problem::no_such_place(name)),
            Response::UnknownProgram(program) => {
                let message = format!("{} does not have the program {program}", self.gateway.me);
                Err(Problem::new(Code::UnknownProgram, message))
            }
            Response::DiskFull => Err(disk_full()),
            Response::DiskHung => Err(disk_hung()),
            Response::Unreachable => Err(self.unavailable(&[place])),
            _ => Err(unexpected()),
        }
    }

    /// A place that has halted or is beyond repair is silent too, but waiting for it would not help.
    pub async fn explain_silence(&self, places: &[PlaceId]) -> Problem {
        let condition = timeout(CONDITION_TIMEOUT, self.gateway.condition()).await.ok().flatten();
        let mut problem = self.unavailable(places);
        let mut halted = condition.iter().flat_map(|it| &it.halted);
        let (directory, silent) = (self.directory(), BTreeSet::from_iter(places));
        if let Some(place) = halted.find(|place| silent.contains(place)) {
            let name = directory.name(*place);
            problem.message +=
                &format!("; {name} has halted, and `waypoint status` says what to do");
        }
        let map = self.gateway.node.map();
        let removed = map.removed();
        let is_living =
            |it: PlaceId| directory.listing(it).is_some() && directory.resolve(it) == it;
        let is_gone = |it: &&PlaceId| is_living(**it) && map.is_beyond_repair(**it, &removed);
        if let Some(place) = silent.into_iter().find(is_gone) {
            let name = directory.name(*place);
            problem.message += &format!(
                "; {name} cannot be rebuilt, so give it up with `waypoint place declare-lost`"
            );
        }
        problem
    }

    pub fn unavailable(&self, places: &[PlaceId]) -> Problem {
        let directory = self.directory();
        let names: Vec<&str> = places.iter().map(|place| directory.name(*place)).collect();
        let names = name_some(&names);
        Problem::new(Code::Unavailable, format!("{} has no answer from {names}", self.gateway.me))
    }
}

pub fn disk_full() -> Problem {
    Problem::new(Code::Unavailable, "this node's disk is full, and some space must be freed")
}

pub fn disk_hung() -> Problem {
    Problem::new(Code::Unavailable, "this node's disk is hung, so another node must be asked")
}

pub fn rejected(place: &str, rejection: Rejection) -> Problem {
    let code = match rejection {
        Rejection::Busy => return Problem::new(Code::Busy, format!("{place} is busy")),
        Rejection::ShortOfDisk | Rejection::ShortOfMemory | Rejection::HomeBusy(_) => Code::Busy,
        Rejection::MailboxFull => Code::Busy,
        Rejection::LaunchEnded => return Problem::new(Code::LaunchEnded, rejection.to_string()),
        Rejection::NeedsRoom(_) => Code::TooLarge,
        Rejection::HomeSilent(_) | Rejection::SnapshotGone => Code::Unavailable,
        Rejection::NoSuchTable(_) => Code::NoSuchTable,
        Rejection::NoSuchLaunch => return Problem::new(Code::NoSuchLaunch, rejection.to_string()),
        Rejection::Forgotten(_) => return Problem::new(Code::Forgotten, rejection.to_string()),
        Rejection::Conflict(_) => Code::Conflict,
        Rejection::LauncherClosed => return Problem::launcher_closed(),
        Rejection::StillRunning(_) => Code::StillRunning,
        Rejection::SessionExpired => Code::SessionExpired,
        Rejection::AnswersGone => Code::AnswersGone,
        Rejection::ConditionFailed(_) => Code::ConditionFailed,
        Rejection::Lost => Code::PlaceLost,
        Rejection::Retired => Code::PlaceRetired,
        Rejection::Superseded => Code::Superseded,
        Rejection::Invalid(_) => Code::Invalid,
    };
    Problem::new(code, format!("{place}: {rejection}"))
}

pub fn unexpected() -> Problem {
    Problem::new(Code::Internal, "a reply was of the wrong kind")
}

pub fn refusal_of_edit(error: EditError) -> Problem {
    let remedy = error.remedy().unwrap_or(Code::Invalid.remedy()).to_owned();
    Problem { code: Code::Invalid, message: error.to_string(), remedy }
}
