//! Fault injection. A fault is a script that breaks something, waits, and repairs it, so the
//! cluster is healthy once the last fault has ended. Only `lasting.rs` does permanent damage. A
//! *saboteur* is a task that runs one fault after another, and a run may have several.
//!
//! To add a fault, write its script and list it in [`ALL`].

mod disk;
mod lasting;
mod network;
mod operator;
mod planned;
mod process;
mod store;

use std::time::Duration;

use futures_util::future::LocalBoxFuture;
use waypoint_node::NodeId;

pub use self::lasting::{cut_links_for_good, keep_cuts_bearable, mend_links_between_replicas};
pub use self::planned::stop_nodes_on_purpose;
pub use self::process::restart;
use crate::check::Checked;
use crate::random::Random;
use crate::sim::Sim;

#[derive(Clone, Copy)]
pub struct Fault {
    name: &'static str,
    script: fn(Strike<'_>) -> LocalBoxFuture<'_, Checked>,
}

macro_rules! faults {
    ($($module:ident :: $name:ident),* $(,)?) => {
        &[$(Fault {
            name: concat!("fault: ", stringify!($name)),
            script: |strike| Box::pin($module::$name(strike)),
        }),*]
    };
}

pub const ALL: &[Fault] = faults![
    process::crash,
    process::crash_all,
    process::pause,
    process::slow_jobs,
    process::jump_clock,
    network::isolate,
    network::split,
    network::cut_one_way,
    network::cut_some_links,
    network::lose,
    network::repeat,
    network::delay,
    network::slow_lane,
    network::break_connections,
    disk::slow_disk,
    disk::wipe,
    disk::roll_back,
    operator::shrink_capacity,
    operator::demand_checkpoints,
];

/// A run has the faults below only if a feature asks for them.
pub const FULL_DISKS: &[Fault] = faults![disk::fill_disk];

pub const STORES: &[Fault] = faults![store::fill_store, store::roll_back_one_half];

pub const LONG_OUTAGES: &[Fault] = faults![disk::stay_down_until_replaced];

pub const OTHER_DESCRIPTIONS: &[Fault] = faults![disk::replace_description];

pub const HUNG_DISKS: &[Fault] = faults![disk::hang_disk];
/// This fault checks that places fail over in time, so no other fault may run at the same time.
pub const TIMED_HUNG_DISKS: &[Fault] = faults![disk::hang_disk_until_failover];

/// The parameters of one occurrence of a fault.
pub struct Strike<'a> {
    sim: &'a Sim,
    random: Random,
    /// The node to affect. It is often one that is in the middle of a write.
    victim: NodeId,
    duration: Duration,
}

/// How long, and how often, a saboteur looks for a node that is at work.
const AMBUSH_LOOKS_MAX: usize = 500;
const AMBUSH_LOOK_EVERY: Duration = Duration::from_millis(1);

/// Runs one fault after another, until the storm is over.
pub async fn sabotage(sim: &Sim) -> Checked {
    let mut random = sim.random();
    loop {
        sim.sleep(random.millis(1..=sim.scenario.fault_gap_max_ms) / sim.scenario.haste).await;
        if !sim.is_stormy() {
            return Ok(());
        }
        let busy = if random.percent(70) { ambush(sim, &mut random).await } else { None };
        let victim = busy.unwrap_or_else(|| random.pick(&sim.nodes()));
        let duration = if random.percent(50) { 1..=1000 } else { 500..=8000 };
        let duration = random.millis(duration) / sim.scenario.haste;
        let Fault { name, script } = random.pick(&sim.scenario.faults);
        sim.reach(name);
        sim.tell(format_args!("{name}, at {victim}, for {duration:?}"));
        script(Strike { sim, random: random.fork(), victim, duration }).await?;
    }
}

/// Waits briefly for a node that has unsynced writes, because a fault in an idle cluster exposes
/// few bugs.
async fn ambush(sim: &Sim, random: &mut Random) -> Option<NodeId> {
    for _ in 0..AMBUSH_LOOKS_MAX {
        let node = random.pick(&sim.nodes());
        if sim.world().host(node).disk.has_unsynced_writes() {
            return Some(node);
        }
        sim.sleep(AMBUSH_LOOK_EVERY).await;
    }
    None
}

impl Strike<'_> {
    async fn last(&self) {
        self.sim.sleep(self.duration).await;
    }

    fn others(&self) -> Vec<NodeId> {
        self.sim.nodes().into_iter().filter(|node| *node != self.victim).collect()
    }
}
