//! A node's *capacity*: the load that it could carry, as far as measurements show.
//!
//! Its host says how much CPU the present load takes, and how much is left. That gives the capacity of its cores.
//! A disk or a link shows its limit only by making commits lag. So a node that lags cuts its capacity to somewhat less
//! than it is doing, and regains it slowly. Each cut starts from the measured load, so cuts do not add up while the
//! node has not shed anything.

use std::time::Duration;

use super::meter::Load;

/// The load that one core is taken to carry, until it has been measured.
const CORE_LOAD: f64 = 1e6;
/// Flushes and compactions come in bursts, so CPU is averaged over about this long.
const CPU_MEMORY: Duration = Duration::from_secs(8);
const AVAILABLE_MEMORY: Duration = Duration::from_secs(2);
/// This many cores are added to what is counted and to what is used. An idle node's CPU says little of its speed.
const PRIOR_CORES: f64 = 0.05;
pub const SHARE_MIN: f64 = 1.0 / 16.0;
/// A share that has been cut doubles in this time. The only way to learn that a node could do more is to give it more.
const DOUBLING_TIME: Duration = Duration::from_secs(60);

/// What a node's process has had of the CPU for some time.
#[derive(Clone, Copy, Debug)]
pub struct CpuUse {
    pub length: Duration,
    pub used_cores: f64,
    /// Those, and the ones that it could have used besides.
    pub available_cores: f64,
}

pub struct Capacity {
    /// Moving averages.
    counted_cores: f64,
    used_cores: f64,
    available_cores: f64,
    /// How much of its cores' capacity the node can use without lagging.
    share: f64,
}

impl Capacity {
    pub fn new(cores: u16) -> Capacity {
        Capacity { counted_cores: 0.0, used_cores: 0.0, available_cores: cores.into(), share: 1.0 }
    }

    pub fn note_cpu_use(&mut self, cpu: CpuUse, load: Load) {
        let weight = cpu.length.div_duration_f64(CPU_MEMORY).min(1.0);
        self.counted_cores += weight * (load as f64 / CORE_LOAD - self.counted_cores);
        self.used_cores += weight * (cpu.used_cores - self.used_cores);
        let weight = cpu.length.div_duration_f64(AVAILABLE_MEMORY).min(1.0);
        self.available_cores += weight * (cpu.available_cores - self.available_cores);
    }

    pub fn of_cores(&self) -> f64 {
        let speed = (self.counted_cores + PRIOR_CORES) / (self.used_cores + PRIOR_CORES);
        self.available_cores * speed * CORE_LOAD
    }

    pub fn get(&self) -> f64 {
        self.of_cores() * self.share
    }

    pub fn cut_to(&mut self, capacity: f64) {
        self.share = self.share.min(capacity / self.of_cores()).max(SHARE_MIN);
    }

    pub fn regain(&mut self, time: Duration) {
        let growth = std::f64::consts::LN_2 * time.div_duration_f64(DOUBLING_TIME);
        self.share = (self.share * (1.0 + growth)).min(1.0);
    }
}
