//! Keeps a pool's running threads on different cores. The core that one runs on is its *seat*.
//!
//! Once three quarters of a machine are busy, Linux hardly looks for an idle core for a thread that wakes. So workers would
//! queue behind each other while a quarter of the cores idled (journal/decisions/1120-a-core-for-each-worker.md).
//! A thread is therefore confined to the emptiest seats while it wakes, and for a moment if it finds that it shares one.
//! It runs its tasks unconfined, so Linux can still move it out of another thread's way.
//!
//! `cpu.rs` decides which cores are seats. While there are none, all is left to Linux.

use crate::cores::Core;

#[derive(Default)]
pub struct Seats {
    cores: Vec<Core>,
    /// By core, how many threads were last seen there that are neither idle nor waiting for the disk.
    sitters: Vec<usize>,
}

impl Seats {
    pub fn set(&mut self, cores: Vec<Core>) {
        let end = cores.iter().map(|core| core + 1).fold(self.sitters.len(), usize::max);
        self.sitters.resize(end, 0);
        self.cores = cores;
    }

    pub fn emptiest(&self) -> Vec<Core> {
        let fewest = self.cores.iter().map(|core| self.sitters[*core]).min();
        self.cores.iter().copied().filter(|core| Some(self.sitters[*core]) == fewest).collect()
    }

    /// Returns the seat, if the core is one.
    pub fn take(&mut self, core: Core) -> Option<Core> {
        self.cores.contains(&core).then_some(core).inspect(|core| self.sitters[*core] += 1)
    }

    pub fn leave(&mut self, seat: Option<Core>) {
        seat.into_iter().for_each(|core| self.sitters[core] -= 1);
    }

    /// Whether a thread that has no seat yet, and is on this core, should look for another.
    pub fn is_worth_leaving(&self, core: Core) -> bool {
        let sitters = if self.cores.contains(&core) { self.sitters[core] } else { usize::MAX };
        sitters > 0 && self.cores.iter().any(|other| self.sitters[*other] == 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_leaves_a_core_only_for_an_empty_seat() {
        let mut seats = Seats::default();
        assert!(
            seats.take(4).is_none() && !seats.is_worth_leaving(4) && seats.emptiest().is_empty()
        );
        seats.set(vec![2, 4, 6]);
        let taken = [4, 6, 7].map(|core| seats.take(core));
        assert_eq!((taken, seats.emptiest()), ([Some(4), Some(6), None], vec![2]));
        assert_eq!([2, 4, 7].map(|core| seats.is_worth_leaving(core)), [false, true, true]);

        seats.set(vec![4, 6]);
        assert!(!seats.is_worth_leaving(4) && seats.emptiest() == [4, 6]);
        seats.set(Vec::new());
        taken.into_iter().for_each(|seat| seats.leave(seat));
        assert_eq!(seats.sitters, [0; 7]);
    }
}
