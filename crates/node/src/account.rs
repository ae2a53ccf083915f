//! The node's accounts of memory and of disk: how much larger its places may become. Every packet tells
//! a neighbour the result, and a place's leader keeps within the least of its replicas' nodes, but for one
//! follower's disk (`replica/view.rs`). The module `leader/room.rs` of `waypoint_place` decides what is put off.
//!
//! Both accounts leave room for what a state needs besides itself. It must be possible to checkpoint it, to
//! send it to a replica, and to read it at a start.

use serde::{Deserialize, Serialize};
use waypoint_place::Headroom;

/// What a host needs whatever its places hold: for the program, packets, retained entries and running
/// steps. It is this part of its memory.
const MEMORY_RESERVED_FRACTION: u64 = 3;
/// Each byte that is on its way exists about six times, so only this part of the memory may be.
const MEMORY_MOVING_FRACTION: u64 = 40;
/// A letter is copied into a packet, into its destination's inputs, and into a record there.
const MAIL_COPIES: u64 = 4;
/// What is kept free on a disk for small records, and for the segments that wait to be reused.
const DISK_RESERVED_BYTES: u64 = 48 << 20;
/// The bounds on what each owner and each table may hold at a place in any case.
const SHARE_BYTES_MIN: u64 = 64 << 10;
const SHARE_BYTES_MAX: u64 = 16 << 20;

/// The largest owner of a place can launch no more once about this much of an account is free.
pub const TIGHT_THIRTY_SECONDS: i64 = 9;

const SMALL_PROGRAM_BYTES_MAX: u64 = 8 << 20;

/// The space on a node's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskSpace {
    /// What the log could write now.
    pub free_bytes: u64,
    /// That, and what the log and the store take already.
    pub usable_bytes: u64,
}

/// What a node holds.
#[derive(Clone, Copy)]
pub struct Holdings {
    pub state_bytes: u64,
    pub largest_state_bytes: u64,
    /// The records that are not committed, and the writes that are not synced.
    pub moving_bytes: u64,
    /// The part of `state_bytes` that is being sent from place to place.
    pub mail_bytes: u64,
    /// The part of `state_bytes` that is held by launches which can go on only with more memory.
    pub standstill_bytes: u64,
    /// The size of the programs in memory, and of their modules on the disk.
    pub code_bytes: u64,
    pub module_bytes: u64,
}

/// `None` means that there is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Account {
    pub memory: Option<Headroom>,
    /// See [`waypoint_place::Room::memory_beside_mail`].
    pub memory_beside_mail: Option<Headroom>,
    /// See [`waypoint_place::Room::standstill_bytes`].
    pub standstill_mib: u32,
    pub disk: Option<Headroom>,
    /// What the log could write now, with nothing set aside.
    pub free_disk_mib: Option<u32>,
    /// The log is about to take the space that a checkpoint needs. Until checkpoints have freed some, the
    /// node's places write slowly.
    pub is_disk_cramped: bool,
    /// See [`waypoint_place::Room::is_busy`].
    pub is_busy: bool,
}

impl Account {
    pub fn new(held: Holdings, memory_bytes: Option<u64>, disk: Option<DiskSpace>) -> Account {
        // A replica that takes a snapshot holds the packet, the new state and the write, besides its old
        // state. A disk holds the old checkpoint until the new one is written, and may have to copy that of
        // another place before it can free the old one.
        let memory_beside = |other_bytes| {
            let usable_bytes = memory_bytes.map(|bytes| bytes - bytes / MEMORY_RESERVED_FRACTION);
            usable_bytes.map(|bytes| held.headroom(bytes, (4, 5), held.code_bytes + other_bytes))
        };
        let reserved_bytes = disk.map_or(0, |it| DISK_RESERVED_BYTES.min(it.usable_bytes / 2));
        let usable_bytes = disk.map(|it| it.usable_bytes - reserved_bytes);
        let other_bytes =
            held.largest_state_bytes.min(held.state_bytes.saturating_sub(held.largest_state_bytes));
        let needed_bytes = held.largest_state_bytes + other_bytes + reserved_bytes;
        let is_disk_cramped = disk
            .is_some_and(|it| it.free_bytes < needed_bytes + (it.usable_bytes / 8).min(256 << 20));
        Account {
            memory: memory_beside(0),
            standstill_mib: memory_beside(0).map_or(0, |it| held.standstill_part_of(it)),
            memory_beside_mail: memory_beside(MAIL_COPIES * held.mail_bytes),
            free_disk_mib: disk.map(|it| u32::try_from(it.free_bytes >> 20).unwrap_or(u32::MAX)),
            is_disk_cramped,
            is_busy: memory_bytes
                .is_some_and(|all| held.moving_bytes > all / MEMORY_MOVING_FRACTION),
            disk: usable_bytes
                .map(|bytes| held.headroom(bytes, (3, 2), other_bytes + held.module_bytes)),
        }
    }

    /// Whether the disk has so little room that places may have begun to refuse launches.
    pub fn is_disk_tight(self) -> bool {
        self.disk.is_some_and(|it| it.free_bytes(TIGHT_THIRTY_SECONDS) < 0)
    }

    /// Whether the node holds more than its disk allows, because its places have gone on without regard to it, or
    /// because another program has taken the room.
    pub fn is_disk_overdrawn(self) -> bool {
        self.disk.is_some_and(|it| it.free_mib < 0)
    }

    /// Whether a program of this size in memory, and on the disk, may be added to those that are held. Small
    /// programs may take a larger part of the memory, so that one owner's large ones do not keep them out.
    pub fn has_room_for_code(
        self,
        memory_bytes: Option<u64>,
        held_bytes: u64,
        (linked_bytes, stored_bytes): (u64, u64),
    ) -> bool {
        let is_small = linked_bytes <= SMALL_PROGRAM_BYTES_MAX;
        let fraction = if is_small { 4 } else { 6 };
        let fits = |room: Option<Headroom>, bytes: u64| {
            room.is_none_or(|it| it.free_bytes(0) >= bytes as i64 / 2)
        };
        memory_bytes.is_none_or(|all| held_bytes + linked_bytes <= all / fraction)
            && (is_small || fits(self.memory, linked_bytes))
            && (stored_bytes <= SMALL_PROGRAM_BYTES_MAX || fits(self.disk, stored_bytes))
    }

    /// What each owner and each table may hold at each of the node's places, whatever the others hold.
    pub fn share_bytes(self, load_bytes_max: usize, replicas: usize) -> u64 {
        let wholes =
            self.memory.into_iter().chain(self.disk).map(|it| u64::from(it.whole_mib) << 20);
        let whole_bytes = wholes.fold(load_bytes_max as u64 / 2, u64::min);
        (whole_bytes / 8 / replicas.max(1) as u64).clamp(SHARE_BYTES_MIN, SHARE_BYTES_MAX)
    }
}

impl Holdings {
    fn standstill_part_of(self, memory: Headroom) -> u32 {
        let used_mib = memory.whole_mib.saturating_add_signed(-memory.free_mib);
        (u64::from(used_mib) * self.standstill_bytes.min(self.state_bytes)
            / self.state_bytes.max(1)) as u32
    }

    /// Each byte of every state costs `of_all` half bytes, because a leader has two copies of some parts, and a
    /// log has entries besides its checkpoints. Each byte of the largest costs `of_largest` more, for its
    /// copies. The result is in terms of the growth of that one, which costs most.
    fn headroom(
        self,
        limit_bytes: u64,
        (of_all, of_largest): (u64, u64),
        other_bytes: u64,
    ) -> Headroom {
        let of_states = (of_all * self.state_bytes + of_largest * self.largest_state_bytes) / 2;
        let as_growth = |bytes: u64| bytes.saturating_mul(2) / (of_all + of_largest);
        Headroom::new(as_growth(limit_bytes), as_growth(of_states + other_bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn letters_leave_less_room_than_rows_of_the_same_size() {
        let free_mib = |mail_bytes| {
            let held = Holdings {
                state_bytes: 384 << 20,
                largest_state_bytes: 64 << 20,
                moving_bytes: 0,
                mail_bytes,
                standstill_bytes: 0,
                code_bytes: 0,
                module_bytes: 0,
            };
            let account = Account::new(held, Some(3_000_000_000), None);
            assert!(account.memory.unwrap().free_mib > 200, "the letters cannot be delivered");
            account.memory_beside_mail.unwrap().free_mib
        };
        assert!(free_mib(0) > 200 && free_mib(384 << 20) < 0);
    }
}
