//! Keeping leases at three places when a place retires, is lost or is added.
//!
//! A launcher that lives writes its lease to the new places within a second. One that is silent does not,
//! and its lease is all that tells a reader of results that outcomes may be missing.

use super::draft::Draft;
use crate::common::directory::Directory;
use crate::handoff::letter::Letter;
use crate::ids::PlaceId;
use crate::record::Change;

/// Sends the leases that have not ended to the other places that keep them, if those may lack them.
pub(super) fn copy_leases(
    draft: &mut Draft,
    directory: &Directory,
    may_lack: impl Fn(PlaceId) -> bool,
) {
    let own = draft.state().id;
    for (batch, leases) in draft.state().leases.unended() {
        for to in directory.lease_places(&batch) {
            if to != own && may_lack(to) {
                let letter = Letter::Leases { batch: batch.clone(), leases: leases.clone() };
                draft.change(Change::Mail { to, letter: Box::new(letter) });
            }
        }
    }
}
