//! The clients that run the `waypoint` binary, as shell scripts would, while the cluster changes.
//!
//! They launch small batches, cancel and forget them, launch old ones again, and load and dump a
//! table. New scripts begin at a steady rate, whether or not the earlier ones are held up, so that
//! work keeps arriving during a fault and right after an operator's command has returned.

use std::ops::{Range, RangeTo};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::Result;
use fastrand::Rng;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use waypoint_client::Client;

use crate::command::{Command, ROWS_TABLE, RUNS_TABLE, TRIP_FILE};
use crate::history::{Reply, Request};
use crate::plan::{Places, Stop, Trip};
use crate::run::{Stage, pause_ms};

const BETWEEN_SCRIPTS_MS: RangeTo<u64> = ..250;
const SCRIPTS_MAX: usize = 64;
const TRIPS_PER_BATCH: Range<u32> = 4..16;
const STOPS_PER_TRIP: Range<u32> = 1..10;
const CANCEL_AFTER_MS: RangeTo<u64> = ..1500;
const READERS_MAX: usize = 8;
const LAST_REPEATS_MAX: usize = 50;

pub struct Scripts {
    pub binary: PathBuf,
    pub directory: PathBuf,
    /// The places that the cluster began with, and then each one whose `place add` has returned.
    places: Mutex<Vec<KnownPlace>>,
    /// Batches that have ended. A script takes one out while it uses it.
    old_batches: Mutex<Vec<Batch>>,
    serial: AtomicU32,
}

struct KnownPlace {
    name: String,
    /// It has retired, or has been declared lost.
    is_gone: bool,
}

struct Batch {
    name: String,
    /// Its launches have the ids from 0 up to this.
    size: u32,
    is_forgotten: bool,
}

pub async fn work(stage: Arc<Stage>, scripts: Arc<Scripts>, mut rng: Rng) {
    let mut running = JoinSet::new();
    while stage.is_open() {
        pause_ms(rng.u64(BETWEEN_SCRIPTS_MS)).await;
        while let Some(ended) = running.try_join_next() {
            ended.expect("a script does not panic");
        }
        if running.len() < SCRIPTS_MAX {
            let (stage, scripts, rng) = (stage.clone(), scripts.clone(), rng.fork());
            running.spawn(async move { scripts.run_any(&stage, rng).await });
        }
    }
    running.join_all().await;
}

impl Scripts {
    pub async fn prepare(
        client: &Client,
        binary: &Path,
        directory: &Path,
        places: &Places,
    ) -> Result<Scripts> {
        client.create_table(ROWS_TABLE).await?;
        client.create_table(RUNS_TABLE).await?;
        std::fs::write(directory.join(TRIP_FILE), include_str!("../trip.py"))?;
        let names = places.open.iter().chain(&places.expendable).cloned();
        Ok(Scripts {
            binary: std::path::absolute(binary)?,
            directory: directory.to_owned(),
            places: Mutex::new(names.map(|name| KnownPlace { name, is_gone: false }).collect()),
            old_batches: Mutex::default(),
            serial: AtomicU32::new(0),
        })
    }

    /// Runs the command, records it, and returns whether it exited 0.
    pub async fn run(&self, stage: &Stage, command: Command) -> bool {
        let running = async { command.run(&self.binary, &self.directory).await.map(Reply::Exited) };
        let reply = stage.recorder.call(Request::Command(command.clone()), running).await;
        matches!(reply, Reply::Exited(exit) if exit.has_succeeded())
    }

    /// Adds a place, and writes a row there at once, so that a dump which misses it shows.
    pub async fn add_place(&self, stage: &Stage, place: String) -> bool {
        if !self.run(stage, Command::AddPlace { place: place.clone() }).await {
            return false;
        }
        self.places.lock().push(KnownPlace { name: place.clone(), is_gone: false });
        self.load(stage, place).await;
        true
    }

    /// From now on, scripts seldom use this place.
    pub fn note_gone(&self, place: &str) {
        let mut places = self.places.lock();
        places.iter_mut().filter(|it| it.name == place).for_each(|it| it.is_gone = true);
    }

    /// Names a batch that does not exist, and then uses that name for a new batch.
    pub async fn mistype(&self, stage: &Stage, mut rng: Rng) {
        let batch = self.new_batch_name();
        self.run(stage, Command::Results { batch: batch.clone() }).await;
        self.run(stage, Command::Cancel { batch: batch.clone(), id: None }).await;
        self.run(stage, Command::Forget { batch: batch.clone() }).await;
        self.run_new_batch(stage, batch, &mut rng).await;
    }

    /// Reads every outcome and row that should have survived. The oldest batches have been through the
    /// most changes, so they are launched once more first.
    pub async fn read_back(&self, stage: &Stage) {
        let mut batches = std::mem::take(&mut *self.old_batches.lock());
        batches.sort_by_key(|batch| (batch.name.len(), batch.name.clone()));
        let reading = stream::iter(batches).enumerate().map(|(rank, batch)| async move {
            if rank < LAST_REPEATS_MAX {
                self.repeat(stage, batch, &mut Rng::with_seed(rank as u64)).await;
            } else if !batch.is_forgotten {
                self.run(stage, Command::Results { batch: batch.name }).await;
            }
        });
        reading.buffer_unordered(READERS_MAX).count().await;
        for table in [ROWS_TABLE, RUNS_TABLE] {
            self.run(stage, Command::Dump { table: table.to_owned() }).await;
        }
    }

    async fn run_any(&self, stage: &Stage, mut rng: Rng) {
        match rng.u32(..10) {
            0..4 => self.run_new_batch(stage, self.new_batch_name(), &mut rng).await,
            4..7 => self.repeat_old_batch(stage, &mut rng).await,
            7 => self.load(stage, self.draw_place(&mut rng)).await,
            _ => drop(self.run(stage, Command::Dump { table: ROWS_TABLE.to_owned() }).await),
        }
    }

    async fn run_new_batch(&self, stage: &Stage, name: String, rng: &mut Rng) {
        let batch = Batch { name, size: rng.u32(TRIPS_PER_BATCH), is_forgotten: false };
        let lingers = rng.u32(..3) == 0;
        let first = self.draw_launch(stage, &batch, lingers, rng);
        let rival = (rng.u32(..4) == 0).then(|| self.draw_launch(stage, &batch, lingers, rng));
        let launching_rival = async {
            if let Some(rival) = rival {
                self.run(stage, rival).await;
            }
        };
        tokio::join!(self.run(stage, first), launching_rival);
        if lingers {
            pause_ms(rng.u64(CANCEL_AFTER_MS)).await;
            // This must be refused, unless every agent has been lost.
            let forget = Command::Forget { batch: batch.name.clone() };
            if rng.u32(..4) == 0 && self.run(stage, forget).await {
                return;
            }
            self.cancel(stage, &batch, rng).await;
        }
        self.finish(stage, batch, rng).await;
    }

    async fn cancel(&self, stage: &Stage, batch: &Batch, rng: &mut Rng) {
        let cancel = |id| self.run(stage, Command::Cancel { batch: batch.name.clone(), id });
        if rng.u32(..4) == 0 {
            let each = stream::iter(0..batch.size).then(|id| cancel(Some(id.to_string())));
            if each.all(std::future::ready).await {
                return;
            }
        }
        cancel(None).await;
    }

    async fn repeat_old_batch(&self, stage: &Stage, rng: &mut Rng) {
        let batch = {
            let mut batches = self.old_batches.lock();
            rng.choice(0..batches.len()).map(|index| batches.swap_remove(index))
        };
        if let Some(batch) = batch {
            self.repeat(stage, batch, rng).await;
        }
    }

    /// Launches the same ids again, from other first places, and a few new ids with them.
    async fn repeat(&self, stage: &Stage, mut batch: Batch, rng: &mut Rng) {
        batch.size += rng.u32(..3);
        self.run(stage, self.draw_launch(stage, &batch, false, rng)).await;
        self.finish(stage, batch, rng).await;
    }

    async fn finish(&self, stage: &Stage, mut batch: Batch, rng: &mut Rng) {
        if !batch.is_forgotten {
            self.run(stage, Command::Results { batch: batch.name.clone() }).await;
            if rng.u32(..3) == 0 {
                batch.is_forgotten =
                    self.run(stage, Command::Forget { batch: batch.name.clone() }).await;
                if !batch.is_forgotten {
                    // It may have been forgotten in part, so nothing more can be expected of it.
                    return;
                }
            }
        }
        self.old_batches.lock().push(batch);
    }

    async fn load(&self, stage: &Stage, place: String) {
        self.run(stage, Command::Load { place, key: self.next_serial().to_string() }).await;
    }

    fn draw_launch(&self, stage: &Stage, batch: &Batch, lingers: bool, rng: &mut Rng) -> Command {
        let variant = self.next_serial();
        let mut trips = Vec::new();
        for id in 0..batch.size {
            // The checker knows in advance which places a trip visits only if it names them all.
            let uses_listings = rng.bool();
            let mut stops = Vec::new();
            for _ in 0..rng.u32(STOPS_PER_TRIP) {
                stops.push(match rng.u32(..3) {
                    0 if uses_listings => Stop::Listed(0),
                    1 if uses_listings => Stop::Listed(rng.usize(..1000)),
                    _ => Stop::Named(self.draw_place(rng)),
                });
            }
            let (start, witness) = (self.draw_place(rng), stage.places.draw_open(rng));
            trips.push(Trip { id: id.to_string(), variant, start, witness, stops, lingers });
        }
        // A command stops at the first launch that is refused, so each id must sometimes be first.
        rng.shuffle(&mut trips);
        Command::Launch { batch: batch.name.clone(), trips }
    }

    /// Prefers the newest place, which some nodes may not have heard of.
    fn draw_place(&self, rng: &mut Rng) -> String {
        let places = self.places.lock();
        let may_be_gone = rng.u32(..40) == 0;
        let usable: Vec<_> = places.iter().filter(|it| may_be_gone || !it.is_gone).collect();
        let index = if rng.u32(..6) == 0 { usable.len() - 1 } else { rng.usize(..usable.len()) };
        usable[index].name.clone()
    }

    fn new_batch_name(&self) -> String {
        format!("batch-{}", self.next_serial())
    }

    fn next_serial(&self) -> u32 {
        self.serial.fetch_add(1, Ordering::Relaxed)
    }
}
