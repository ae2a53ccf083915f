//! The threads that work on the store: one flushes, some compact, and one sees to the upkeep.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Sender};
use std::time::Duration;

use waypoint_node::Flush;

use super::DiskStore;
use super::upkeep::{News, Upkeep};
use crate::inbox::{Inbox, Input};
use crate::pool::Pool;
use crate::process;

const NICENESS: i32 = process::WORKER_NICENESS;
const CORES_PER_COMPACTOR: usize = 2;
const COMPACTORS_MAX: usize = 4;
/// While a read may need more files than this, flushes wait for compactions. The node then slows its places down.
const DEPTH_MAX: usize = waypoint_engine::RUNS_MAX + 16;
const DEPTH_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub struct StoreThreads {
    store: DiskStore,
    flusher: Pool,
    compactors: Arc<Pool>,
    upkeep: Sender<News>,
}

impl StoreThreads {
    pub fn start(store: DiskStore, cores: usize) -> io::Result<StoreThreads> {
        let ((upkeep, news), keeper) = (mpsc::channel(), Upkeep::new(store.clone()));
        process::spawn_critical("store", move || {
            process::lower_thread_priority(NICENESS);
            keeper.run(&news);
        })?;
        let compactor_count = (cores / CORES_PER_COMPACTOR).clamp(1, COMPACTORS_MAX);
        let compactors = Arc::new(Pool::new("compact", compactor_count, NICENESS));
        let flusher = Pool::new("flush", 1, NICENESS);
        Ok(StoreThreads { store, flusher, compactors, upkeep })
    }

    pub fn flush(&self, flush: Flush, inbox: Arc<Inbox>) {
        let (mut store, upkeep) = (self.store.clone(), self.upkeep.clone());
        let compactors = Arc::clone(&self.compactors);
        self.flusher.run(move || {
            while store.engine.snapshot().depth() > DEPTH_MAX && store.compact().is_ok() {
                std::thread::sleep(DEPTH_POLL_INTERVAL);
            }
            let news = News { live_bytes: flush.live_bytes, has_forgotten: flush.forgets() };
            store.live_bytes.store(news.live_bytes, Relaxed);
            inbox.push(Input::Flushed(flush.run(&mut store)));
            let _ = upkeep.send(news);
            // Those of earlier flushes work on while any merge is due, so there are several if one is not enough.
            compactors.run(move || while let Ok(true) = store.compact() {});
        });
    }
}
