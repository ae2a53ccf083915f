//! Where a step runs, and how far it may get there before it pauses and moves on.

use crate::store::tables::QUICK_SCAN_BYTES_MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tier {
    /// In its place's turn, but only up to its first scan. That tells the place which rows it wants.
    Preview,
    /// In its place's turn.
    Inline,
    /// On a thread for short steps, for some milliseconds and with little memory.
    Short,
    /// On a thread for long steps, with its whole budget.
    Long,
}

pub struct Allowance {
    pub fuel: u64,
    /// A machine can pause only between two instructions, and one may call a builtin that takes long. If that
    /// needs more than this, the step must begin again as a long one.
    pub overdraft_fuel: u64,
    pub scan_bytes: usize,
    /// For the heap, the writes and the posts.
    pub held_bytes: usize,
}

impl Tier {
    pub fn is_inline(self) -> bool {
        self <= Tier::Inline
    }

    pub fn allowance(self) -> Option<Allowance> {
        match self {
            Tier::Preview | Tier::Inline => Some(Allowance {
                fuel: 100_000,
                overdraft_fuel: 50_000,
                scan_bytes: QUICK_SCAN_BYTES_MAX,
                held_bytes: usize::MAX,
            }),
            Tier::Short => Some(Allowance {
                fuel: 8_000_000,
                overdraft_fuel: 1_000_000,
                scan_bytes: 1 << 20,
                held_bytes: 6 << 20,
            }),
            Tier::Long => None,
        }
    }
}
