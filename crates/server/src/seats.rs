//! Gives each running thread of a pool a core of its own, which is its *seat*.
//!
//! Once three quarters of a machine are busy, Linux hardly looks for an idle core for a thread that wakes. So workers would
//! queue behind each other while a quarter of the cores idled (journal/decisions/1120-a-core-for-each-worker.md).
//! `cpu.rs` decides which cores are seats. While there are none, threads run anywhere.

pub type Core = usize;

#[derive(Default)]
pub struct Seats {
    cores: Vec<Core>,
    /// By core, how many threads are bound to it and are neither idle nor waiting for the disk.
    sitters: Vec<usize>,
}

impl Seats {
    /// Threads move to these before their next tasks.
    pub fn set(&mut self, cores: Vec<Core>) {
        let end = cores.iter().map(|core| core + 1).fold(self.sitters.len(), usize::max);
        self.sitters.resize(end, 0);
        self.cores = cores;
    }

    /// Among equals it is always the last, so that the node's other threads mostly find the first cores idle.
    pub fn emptiest(&self) -> Option<Core> {
        self.cores.iter().rev().copied().min_by_key(|core| self.sitters[*core])
    }

    pub fn take(&mut self, seat: Option<Core>) {
        seat.into_iter().for_each(|core| self.sitters[core] += 1);
    }

    pub fn leave(&mut self, seat: Option<Core>) {
        seat.into_iter().for_each(|core| self.sitters[core] -= 1);
    }

    /// Returns the seat for the next task of a thread that has taken this one. It is the same, unless another is emptier.
    pub fn review(&mut self, seat: Option<Core>) -> Option<Core> {
        self.leave(seat);
        let emptiest = self.emptiest();
        let is_as_good = |core: &Core| {
            self.cores.contains(core)
                && emptiest.is_some_and(|it| self.sitters[*core] <= self.sitters[it])
        };
        let seat = seat.filter(is_as_good).or(emptiest);
        self.take(seat);
        seat
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_moves_only_from_a_seat_that_is_shared_or_gone() {
        let mut seats = Seats::default();
        assert_eq!(seats.review(None), None);
        seats.set(vec![2, 4, 6]);
        assert_eq!([None, None].map(|it| seats.review(it)), [Some(6), Some(4)]);
        // One that was waiting for the disk is back.
        seats.take(Some(6));
        assert_eq!([4, 6, 6].map(|it| seats.review(Some(it))), [4, 2, 6].map(Some));
        seats.set(vec![4, 6]);
        assert_eq!([2, 6].map(|it| seats.review(Some(it))), [Some(6); 2]);
        seats.set(Vec::new());
        assert_eq!([4, 6, 6].map(|it| seats.review(Some(it))), [None; 3]);
        assert_eq!(seats.sitters, [0; 7]);
    }
}
