//! Taking in what a witness or a replica of a lost place has, as far as there is room. `state/salvage.rs` explains the rest.
//!
//! Loss recovery waits for the outcomes, and nobody can make room until it is over. So they may take the room that the
//! accounts set aside, and are put off only if the disks could not write them and go on. A disk that filled up would stop
//! every place of its node, and `forget` too. What is put off comes again later.

use std::time::Duration;

use super::Leader;
use super::room::Lack;
use crate::command::{Rejection, Reply, Salvaged};
use crate::host::Context;
use crate::ids::{Moment, PlaceId, owner_of};
use crate::record::Change;

/// A command leaves this many times its size free, within the bounds below. So small batches fit after large ones.
const SPARED_PER_BYTE: u64 = 16;
const SPARED_BYTES_MIN: u64 = 8 << 20;
const SPARED_BYTES_MAX: u64 = 16 << 20;
/// Whole states that are beyond the account of the disks leave this much free, for outcomes.
const SPARED_BY_STATES_BYTES: u64 = 64 << 20;
/// A leader takes this much however full the disks are, since the reports of a loss would need room too.
pub const UNCHECKED_BYTES_MAX: u64 = 1 << 20;
/// How long to wait for room. A checkpoint takes some for a moment, and then frees the entries that it replaces.
const PATIENCE: Duration = Duration::from_secs(5);

fn free_bytes(context: Context<'_>) -> u64 {
    context.room.free_disk.map_or(u64::MAX, |it| it.majority_bytes)
}

/// Whether the disks could write this much now, and go on.
pub fn fits(context: Context<'_>, bytes: u64) -> bool {
    let spared_bytes = (SPARED_PER_BYTE * bytes).clamp(SPARED_BYTES_MIN, SPARED_BYTES_MAX);
    bytes + spared_bytes <= free_bytes(context)
}

#[derive(Default)]
pub struct Intake {
    /// What has been taken although the disks were short of room.
    unchecked_bytes: u64,
    /// Since when commands of this size have not fitted.
    lacking: Option<(Moment, u64)>,
}

impl Intake {
    /// Whether a command of this size is to be stored. It is `Busy` while that may soon change.
    fn admit(&mut self, context: Context<'_>, bytes: u64) -> Result<bool, Rejection> {
        self.lacking.take_if(|(_, bytes)| fits(context, *bytes));
        if bytes == 0 || fits(context, bytes) {
            return Ok(true);
        }
        if self.unchecked_bytes + bytes <= UNCHECKED_BYTES_MAX {
            self.unchecked_bytes += bytes;
            return Ok(true);
        }
        let (since, _) = *self.lacking.get_or_insert((context.now, bytes));
        (context.now.since(since) >= PATIENCE).then_some(false).ok_or(Rejection::Busy)
    }
}

impl Leader {
    /// Returns `None` if there is no room for any of it, and nothing has been recorded.
    pub(super) fn take_salvaged(
        &mut self,
        context: Context<'_>,
        at: PlaceId,
        mut salvaged: Box<Salvaged>,
    ) -> Result<Option<Reply>, Rejection> {
        let state = self.draft.state();
        if !state.homes.contains_key(&at) || state.loss_recovery.era() < salvaged.era {
            return Err(Rejection::Busy);
        }
        if state.forgotten.contains(&salvaged.batch) {
            return Ok(Some(Reply::Done));
        }
        let reply = self.fit_salvaged(context, at, &mut salvaged)?;
        if reply.is_none() {
            let Some(promise) = self.draft.state().promise_of(at, &salvaged) else {
                return Ok(None);
            };
            *salvaged = promise;
        }
        self.draft.change(Change::Clock(self.clock.now()));
        self.draft.change(Change::SalvageOutcomes { home: at, salvaged });
        Ok(reply.or(Some(Reply::DoneInPart)))
    }

    /// Takes out what is known or does not fit. Returns `None` if there is no room for the rest either.
    pub(super) fn fit_salvaged(
        &mut self,
        context: Context<'_>,
        at: PlaceId,
        salvaged: &mut Salvaged,
    ) -> Result<Option<Reply>, Rejection> {
        let state = self.draft.state();
        state.drop_known_outcomes(at, salvaged);
        let bytes = state.new_state_bytes(at, salvaged);
        let is_partial = match self.lack_for(context, owner_of(&salvaged.batch), bytes) {
            Some(Lack::Memory) => true,
            Some(Lack::Disk) => free_bytes(context) < bytes as u64 + SPARED_BY_STATES_BYTES,
            None => bytes > 0 && !fits(context, salvaged.size_bytes() as u64),
        };
        if is_partial {
            salvaged.drop_states();
        }
        if !self.intake.admit(context, salvaged.size_bytes() as u64)? {
            return Ok(None);
        }
        Ok(Some(if is_partial { Reply::DoneInPart } else { Reply::Done }))
    }
}
