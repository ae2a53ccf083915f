//! Gives held launches new code. This node reads each agent's state from its place, translates it, and sends it to the home.
//!
//! States come from owners, so each translation is tried in a child process first. Making one takes far longer than most
//! translations, so all those that are waiting share it.

use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use futures_util::future::try_join_all;
use tokio::sync::{Mutex, oneshot};
use waypoint_api::{Code, Problem};
use waypoint_machine::{Migration, Mismatch, Program, ProgramHash};
use waypoint_place::{HeldLaunch, HeldState, LaunchRetry, Limits, PlaceId, unmetered_time};

use super::{Home, Retrier};
use crate::backstop::isolate_within;
use crate::http::body::on_a_thread;
use crate::http::gateway::{Call, unexpected};
use crate::memory_limit::build_bytes_max;

const STATES_AT_ONCE: usize = 16;
/// The states of one home are translated and sent once they have reached this size.
const COMMAND_BYTES: usize = 1 << 20;
const STATE_BYTES_MAX: usize = 16 << 20;

pub struct Translator {
    program: Arc<Program>,
    keeps_values: bool,
    /// By the old program.
    migrations: Mutex<HashMap<ProgramHash, Arc<Migration>>>,
    waiting: parking_lot::Mutex<Vec<(Arc<Job>, oneshot::Sender<Translated>)>>,
    /// Only one state that does not fit in a reply is in memory at a time.
    turn_for_large: Mutex<()>,
}

struct Job {
    launch: HeldLaunch,
    limits: Limits,
    state: HeldState,
    migration: Arc<Migration>,
}

type Translated = Result<LaunchRetry, Mismatch>;

impl Translator {
    pub async fn new(
        call: &Call,
        hash: ProgramHash,
        keeps_values: bool,
    ) -> Result<Translator, Problem> {
        call.find_program(hash).await?;
        let program = call.linked_program(hash, PlaceId(0)).await?;
        if !program.has_main() {
            return Err(Problem::new(Code::Invalid, "the new program has no `main`"));
        }
        let (migrations, waiting, turn_for_large) = Default::default();
        Ok(Translator { program, keeps_values, migrations, waiting, turn_for_large })
    }

    async fn migration(
        &self,
        call: &Call,
        old: ProgramHash,
        at: PlaceId,
    ) -> Result<Arc<Migration>, Problem> {
        let mut known = self.migrations.lock().await;
        if let Some(migration) = known.get(&old) {
            return Ok(migration.clone());
        }
        let programs = (call.linked_program(old, at).await?, self.program.clone());
        let bytes = programs.0.size_bytes() + programs.1.size_bytes();
        let pairing = on_a_thread(move || {
            isolated(bytes, || {
                Migration::new(
                    programs.0.clone(),
                    programs.1.clone(),
                    waypoint_compiler::statements,
                )
            })
        });
        let migration = pairing.await?.keeping_values(self.keeps_values);
        Ok(known.entry(old).or_insert(Arc::new(migration)).clone())
    }

    async fn translate(&self, call: &Call, jobs: &[Arc<Job>]) -> Result<Vec<Translated>, Problem> {
        let (senders, answers): (Vec<_>, Vec<_>) = jobs.iter().map(|_| oneshot::channel()).unzip();
        self.waiting.lock().extend(jobs.iter().cloned().zip(senders));
        let turn = call.gateway.renderer.clone().acquire_owned().await;
        let all = std::mem::take(&mut *self.waiting.lock());
        let translating = on_a_thread(move || {
            let (_turn, bytes) = (turn, all.iter().map(|(job, _)| job.size_bytes()).sum());
            let run = || Vec::from_iter(all.iter().map(|(job, _)| job.run()));
            let translated = if all.is_empty() { Vec::new() } else { isolated(bytes, run)? };
            all.into_iter().zip(translated).for_each(|((_, sender), it)| _ = sender.send(it));
            Ok(())
        });
        translating.await?;
        try_join_all(answers).await.map_err(|_| cannot_translate("it failed"))
    }
}

impl Job {
    fn run(&self) -> Translated {
        self.launch.retry_with(self.limits, &self.migration, &self.state)
    }

    fn size_bytes(&self) -> usize {
        self.launch.size_bytes() + state_bytes(&self.state)
    }
}

fn state_bytes(state: &HeldState) -> usize {
    let parcels = state.parcels.iter().map(|parcel| parcel.len());
    state.saved.bytes.len() + state.bytes_left as usize + parcels.sum::<usize>()
}

fn isolated<T>(input_bytes: usize, work: impl Fn() -> T) -> Result<T, Problem> {
    let fault = isolate_within(build_bytes_max(), None, unmetered_time(input_bytes), &work);
    fault
        .map_err(cannot_translate)?
        .map_or(Ok(()), |fault| Err(cannot_translate(format!("it {fault}"))))?;
    catch_unwind(AssertUnwindSafe(work)).map_err(|_| cannot_translate("it panicked"))
}

fn cannot_translate(reason: impl std::fmt::Display) -> Problem {
    Problem::new(
        Code::Internal,
        format!("the node could not translate some agents' states: {reason}"),
    )
}

impl Retrier {
    pub(super) async fn retry_with_code(
        &self,
        translator: &Translator,
        home: &mut Home,
        launches: Vec<HeldLaunch>,
    ) -> Result<(), Problem> {
        let mut jobs = Vec::new();
        for some in launches.chunks(STATES_AT_ONCE) {
            let fetches =
                Vec::from_iter(some.iter().map(|launch| self.job(translator, launch, false)));
            for job in try_join_all(fetches).await?.into_iter().flatten() {
                if job.state.bytes_left == 0 {
                    jobs.push(job);
                    continue;
                }
                let _turn = translator.turn_for_large.lock().await;
                let whole = self.job(translator, &job.launch, true).await?;
                self.finish(translator, home, Vec::from_iter(whole)).await?;
            }
            if jobs.iter().map(|job| job.size_bytes()).sum::<usize>() >= COMMAND_BYTES {
                self.finish(translator, home, std::mem::take(&mut jobs)).await?;
            }
        }
        self.finish(translator, home, jobs).await
    }

    /// Reads the launch's state, or only the first part of it. Returns `None` if it is no longer held, or is refused.
    async fn job(
        &self,
        translator: &Translator,
        launch: &HeldLaunch,
        is_whole: bool,
    ) -> Result<Option<Arc<Job>>, Problem> {
        let (key, address) =
            (self.selection.key(&launch.id), launch.agents.first().ok_or_else(unexpected)?.address);
        if !self.may_give_code(launch, address).await? {
            return Ok(None);
        }
        let state = match is_whole {
            true => self.call.held_state(&key, address).await?,
            false => self.call.part_of_held_state(&key, address, 0).await?,
        };
        let Some(state) = state else { return Ok(None) };
        if state_bytes(&state) > STATE_BYTES_MAX {
            self.refuse(launch, "its state is over 16 MiB, so it cannot take new code".to_owned());
            return Ok(None);
        }
        let migration =
            translator.migration(&self.call, state.saved.program, address.place).await?;
        Ok(Some(Arc::new(Job {
            launch: launch.clone(),
            limits: self.limits_for(launch),
            state,
            migration,
        })))
    }

    async fn finish(
        &self,
        translator: &Translator,
        home: &mut Home,
        jobs: Vec<Arc<Job>>,
    ) -> Result<(), Problem> {
        if jobs.is_empty() {
            return Ok(());
        }
        let translated = translator.translate(&self.call, &jobs).await?.into_iter().zip(&jobs);
        let retries =
            translated.filter_map(|(it, job)| it.map_err(|it| self.refuse(&job.launch, it.0)).ok());
        let retries = retries.collect();
        self.commit(home, retries).await
    }
}
