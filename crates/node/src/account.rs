//! The node's accounts of memory and of disk: how much larger its places may become. Every packet tells
//! a neighbour the result, and a place's leader keeps within the least of its replicas' nodes, but for one
//! follower's disk (`replica/view.rs`). The module `leader/room.rs` of `waypoint_place` decides what is put off.
//!
//! The disk holds all of every state. Memory holds only the *work under way*, such as agents that can run or are in
//! doubt, and the changes that have yet to be flushed. Those changes are in no account, and nothing is refused for
//! their sake. A node that has too many is *behind*, and its places slow down until flushes have caught up.
//!
//! That is only a request to the leaders, which may go by old news, and a small record can change much. So a node with still
//! more is *swamped*, and protects itself: it takes no entries and no turns. The other two replicas can go on without it.
//!
//! Memory also holds each place's *header*. A node whose headers are too large takes no launches, and nor does one whose
//! process really is nearly full, whatever its accounts say. It holds back nothing else, so its work can end and be forgotten.

use serde::{Deserialize, Serialize};
use waypoint_place::Headroom;

use crate::settings::Settings;

/// What a host needs whatever its places hold: for the program, packets, retained entries and running
/// steps. It is this part of its memory.
const MEMORY_RESERVED_FRACTION: u64 = 3;
/// A byte of work under way is in the state, in the record that brought it, and in a flush.
const MEMORY_COPIES: u64 = 3;
/// A stored byte may have an older copy, in the store or the log, that has yet to be deleted. Half of a small disk is
/// spared for those. A large store is rewritten in small parts, so this part of its disk and this many bytes are enough.
const SPARE_FRACTION: u64 = 5;
const SPARE_BYTES: u64 = 1 << 30;
/// Beyond this size, states count at what they take on the disk, but at half their size or more. A flush does not compress.
const UNDISCOUNTED_BYTES: u64 = 1 << 30;
/// A node is behind once its unflushed changes take this part of its memory, within these numbers of flushes. One that
/// keeps up with a heavy load holds between two and three.
const MEMORY_BEHIND_FRACTION: u64 = 10;
const FLUSHES_BEHIND: [u64; 2] = [3, 8];
/// It is swamped at this part, or at this many flushes if that is more. A change really takes about three times its size.
const MEMORY_SWAMPED_FRACTION: u64 = 7;
const FLUSHES_SWAMPED_MIN: u64 = 4;
/// The places' headers may take this part. A leader and a flush may each have a copy of one.
const MEMORY_HEADERS_FRACTION: u64 = 4;
/// The last defence, against memory that no account has. The full night has peaked at 70.
const MEMORY_RESIDENT_PERCENT: u64 = 80;
/// Each byte that is on its way exists about six times, so only this part of the memory may be.
const MEMORY_MOVING_FRACTION: u64 = 40;
/// A letter is copied into a packet, into its destination's inputs, and into a record there.
const MAIL_COPIES: u64 = 4;
/// What is kept free on a disk for small records, and for the segments that wait to be reused.
const DISK_RESERVED_BYTES: u64 = 48 << 20;
/// A disk is cramped once less than this part of it, or than this many bytes, is left beside that.
const CRAMPED_FRACTION: u64 = 8;
const CRAMPED_BYTES_MAX: u64 = 256 << 20;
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
#[derive(Clone, Copy, Default)]
pub struct Holdings {
    pub state_bytes: u64,
    /// The part of that which no flush would take out of memory.
    pub working_bytes: u64,
    /// See [`waypoint_place::State::header_bytes`].
    pub header_bytes: u64,
    /// All that the process has, as its host has measured it.
    pub resident_bytes: u64,
    /// The changes that have been applied, and are not in the store yet.
    pub unflushed_bytes: u64,
    /// The records that are not committed, the largest behind each snapshot, and the writes that are not synced.
    pub moving_bytes: u64,
    /// The part of `working_bytes` that is being sent from place to place.
    pub mail_bytes: u64,
    /// The size of the programs in memory, and of their modules on the disk.
    pub code_bytes: u64,
    pub module_bytes: u64,
}

impl Holdings {
    /// Whether the node is swamped, or would be by so many more changes.
    pub fn is_swamped(self, more_bytes: u64, settings: &Settings, disk: Option<DiskSpace>) -> bool {
        let bytes_max = (settings.memory_bytes.unwrap_or(0) / MEMORY_SWAMPED_FRACTION)
            .max(FLUSHES_SWAMPED_MIN * settings.flush_bytes as u64);
        self.unflushed_bytes + more_bytes > bytes_max && self.can_be_flushed(disk)
    }

    /// See [`waypoint_place::Room::refuses_launches`].
    pub fn refuses_launches(self, settings: &Settings) -> bool {
        settings.memory_bytes.is_some_and(|all| {
            self.header_bytes > all / MEMORY_HEADERS_FRACTION
                || self.resident_bytes > all / 100 * MEMORY_RESIDENT_PERCENT
        })
    }

    /// Nobody waits for flushes that have no room. The log will soon have none either.
    fn can_be_flushed(self, disk: Option<DiskSpace>) -> bool {
        disk.is_none_or(|it| it.free_bytes > self.unflushed_bytes)
    }
}

/// `None` means that there is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Account {
    pub memory: Option<Headroom>,
    /// See [`waypoint_place::Room::memory_beside_mail`].
    pub memory_beside_mail: Option<Headroom>,
    pub disk: Option<Headroom>,
    /// What the log could write now, with nothing set aside.
    pub free_disk_mib: Option<u32>,
    /// The log is about to take the space that flushes need. Until they have freed some, the node's places write slowly.
    pub is_disk_cramped: bool,
    /// The same if it is memory that flushes must free.
    pub is_behind: bool,
    /// See [`waypoint_place::Room::is_busy`].
    pub is_busy: bool,
}

impl Account {
    pub fn new(held: Holdings, settings: &Settings, disk: Option<DiskSpace>) -> Account {
        let memory_beside = |other_bytes| {
            let whole_bytes = settings.memory_bytes.map(|it| it - it / MEMORY_RESERVED_FRACTION)?;
            let used_bytes = held.working_bytes + (held.code_bytes + other_bytes) / MEMORY_COPIES;
            Some(Headroom::new(whole_bytes / MEMORY_COPIES, used_bytes))
        };
        let reserved_bytes = disk.map_or(0, |it| DISK_RESERVED_BYTES.min(it.usable_bytes / 2));
        let is_disk_cramped = disk.is_some_and(|it| {
            let slack_bytes = (it.usable_bytes / CRAMPED_FRACTION).min(CRAMPED_BYTES_MAX);
            it.free_bytes < held.unflushed_bytes + reserved_bytes + slack_bytes
        });
        let [least, most] = FLUSHES_BEHIND.map(|count| count * settings.flush_bytes as u64);
        let behind_bytes = settings.memory_bytes.unwrap_or(0) / MEMORY_BEHIND_FRACTION;
        let is_behind =
            held.unflushed_bytes > behind_bytes.clamp(least, most) && held.can_be_flushed(disk);
        let moves_much = |all| held.moving_bytes > all / MEMORY_MOVING_FRACTION;
        Account {
            memory: memory_beside(0),
            memory_beside_mail: memory_beside(MAIL_COPIES * held.mail_bytes),
            free_disk_mib: disk.map(|it| u32::try_from(it.free_bytes >> 20).unwrap_or(u32::MAX)),
            is_disk_cramped,
            is_behind,
            is_busy: is_behind || settings.memory_bytes.is_some_and(moves_much),
            disk: disk.map(|it| {
                let all_bytes = it.usable_bytes - reserved_bytes;
                let spare_bytes = all_bytes / SPARE_FRACTION + SPARE_BYTES;
                let whole_bytes = all_bytes.saturating_sub(spare_bytes).max(all_bytes / 2);
                let taken_bytes = it.usable_bytes.saturating_sub(it.free_bytes)
                    + held.unflushed_bytes
                    + held.working_bytes;
                let saved_bytes = held
                    .state_bytes
                    .saturating_sub(taken_bytes)
                    .min(held.state_bytes.saturating_sub(UNDISCOUNTED_BYTES) / 2);
                Headroom::new(whole_bytes, held.state_bytes - saved_bytes + held.module_bytes)
            }),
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

#[cfg(test)]
mod tests {
    use super::*;

    fn account(held: Holdings, disk: Option<DiskSpace>) -> Account {
        let settings = Settings { memory_bytes: Some(3_000_000_000), ..Settings::default() };
        Account::new(held, &settings, disk)
    }

    #[test]
    fn large_headers_or_a_full_process_stop_launches_and_leave_the_room_for_steps() {
        let settings = Settings { memory_bytes: Some(1 << 30), ..Settings::default() };
        for (header_mib, resident_mib, refuses) in
            [(200, 700, false), (300, 0, true), (0, 900, true)]
        {
            let (header_bytes, resident_bytes) = (header_mib << 20, resident_mib << 20);
            let held = Holdings { header_bytes, resident_bytes, ..Holdings::default() };
            assert_eq!(held.refuses_launches(&settings), refuses);
            assert_eq!(account(held, None), account(Holdings::default(), None));
        }
    }

    #[test]
    fn letters_leave_less_room_than_agents_of_the_same_size() {
        let free_mib = |mail_bytes| {
            let held = Holdings { working_bytes: 384 << 20, mail_bytes, ..Holdings::default() };
            let account = account(held, None);
            assert!(account.memory.unwrap().free_mib > 200, "the letters cannot be delivered");
            account.memory_beside_mail.unwrap().free_mib
        };
        assert!(free_mib(0) > 200 && free_mib(384 << 20) < 0);
    }

    #[test]
    fn large_states_that_compress_count_for_less_but_for_at_least_half() {
        let used_gib = |state_gib: u64, taken_gib: u64| {
            let disk = DiskSpace { free_bytes: (100 - taken_gib) << 30, usable_bytes: 100 << 30 };
            let held = Holdings { state_bytes: state_gib << 30, ..Holdings::default() };
            -account(held, Some(disk)).disk.unwrap().free_bytes(32) >> 30
        };
        assert_eq!(
            [used_gib(21, 30), used_gib(21, 15), used_gib(21, 1), used_gib(1, 0)],
            [21, 15, 11, 1]
        );
    }

    #[test]
    fn states_may_fill_half_of_a_small_disk_and_most_of_a_large_one() {
        let whole_mib = |mib: u64| {
            let bytes = (mib << 20) + DISK_RESERVED_BYTES;
            let disk = DiskSpace { free_bytes: bytes, usable_bytes: bytes };
            account(Holdings::default(), Some(disk)).disk.unwrap().whole_mib
        };
        assert_eq!([200, 3000, 20_000, 500_000].map(whole_mib), [100, 1500, 14_976, 398_976]);
    }

    #[test]
    fn places_wait_for_flushes_only_if_those_have_room() {
        let is_behind = |unflushed_bytes, free_bytes| {
            let disk = DiskSpace { free_bytes, usable_bytes: 100 << 30 };
            account(Holdings { unflushed_bytes, ..Holdings::default() }, Some(disk)).is_behind
        };
        assert!(is_behind(1 << 30, 10 << 30));
        assert!(!is_behind(1 << 20, 10 << 30) && !is_behind(1 << 30, 100 << 20));
    }
}
