//! Keeps a node's pings going while its thread is busy with one very large record.
//!
//! A record is applied all at once, and one with millions of rows takes seconds. If the node were silent
//! meanwhile, its peers would elect another leader, which would run the same step and fall silent in
//! turn. So for a while after such a record has come in sight, another thread watches the node's rounds,
//! and pings the neighbours while one of them lasts. A node that is paused still falls silent at once,
//! and one that is stuck does so when that while is over.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use waypoint_node::NodeId;

use crate::pool::Pool;

/// A packet of this size may hold up the node's thread.
pub const PACKET_BYTES_MIN: usize = 1 << 20;
/// Long enough to record, replicate and apply the largest step.
const WATCH_TIME: Duration = Duration::from_secs(60);

/// `Packet` is a parameter only for the sake of the test.
pub struct Keepalive<Packet> {
    shared: Arc<Mutex<Shared<Packet>>>,
    thread: Pool,
    interval: Duration,
    send: Arc<dyn Fn(NodeId, Packet) + Send + Sync>,
}

struct Shared<Packet> {
    /// While this is set, the thread is running.
    watched_until: Option<Instant>,
    /// When the node's thread last took its inputs, unless it is waiting for more.
    busy_since: Option<Instant>,
    pings: Vec<(NodeId, Packet)>,
    pings_made_at: Option<Instant>,
}

impl<Packet: Clone + Send + 'static> Keepalive<Packet> {
    pub fn new(
        ping_interval: Duration,
        send: impl Fn(NodeId, Packet) + Send + Sync + 'static,
    ) -> Self {
        let (thread, send) = (Pool::new("keepalive", 1, 0), Arc::new(send));
        let shared = Shared {
            watched_until: None,
            busy_since: None,
            pings: Vec::new(),
            pings_made_at: None,
        };
        Keepalive {
            shared: Arc::new(Mutex::new(shared)),
            thread,
            interval: ping_interval / 2,
            send,
        }
    }

    pub fn expect_large_record(&self, pings: Vec<(NodeId, Packet)>) {
        let mut shared = self.shared.lock();
        shared.pings = pings;
        if shared.watched_until.replace(Instant::now() + WATCH_TIME).is_some() {
            return;
        }
        let (shared, send, interval) = (self.shared.clone(), self.send.clone(), self.interval);
        self.thread.run(move || {
            loop {
                std::thread::sleep(interval);
                let mut shared = shared.lock();
                if shared.watched_until.take_if(|until| *until < Instant::now()).is_some() {
                    return;
                }
                if shared.busy_since.is_some_and(|since| since.elapsed() >= interval) {
                    shared.pings.iter().for_each(|(to, ping)| send(*to, ping.clone()));
                }
            }
        });
    }

    /// `pings` is called only if they may be needed, and the last ones are getting old.
    pub fn begin_round(&self, pings: impl FnOnce() -> Vec<(NodeId, Packet)>) {
        let (mut shared, now) = (self.shared.lock(), Instant::now());
        shared.busy_since = Some(now);
        let is_old = shared.pings_made_at.is_none_or(|made_at| now - made_at >= self.interval);
        if shared.watched_until.is_some() && is_old {
            (shared.pings, shared.pings_made_at) = (pings(), Some(now));
        }
    }

    pub fn end_round(&self) {
        self.shared.lock().busy_since = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pings_go_on_during_a_long_round_only_when_a_large_record_is_expected() {
        let (sender, sent) = std::sync::mpsc::channel();
        let keepalive = Keepalive::new(Duration::from_millis(2), move |to, ()| _ = sender.send(to));
        keepalive.begin_round(|| vec![(NodeId(1), ())]);
        assert!(sent.recv_timeout(Duration::from_millis(20)).is_err());
        keepalive.expect_large_record(vec![(NodeId(1), ())]);
        assert_eq!(sent.iter().take(3).count(), 3);
        keepalive.end_round();
        sent.try_iter().for_each(drop);
        assert!(sent.recv_timeout(Duration::from_millis(20)).is_err());
    }
}
