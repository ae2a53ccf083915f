//! Carrying out the commands about held launches.

use bytes::Bytes;
use waypoint_machine::SavedState;

use super::Leader;
use super::command::{CommandResult, own};
use crate::agent::post::Address;
use crate::agent::resident::Wakeup;
use crate::command::Reply;
use crate::command::hold::{
    Detail, HeldState, HoldCommand, HoldReply, Retries, RetryChange, Selection,
};
use crate::home::{Home, Launch};
use crate::ids::{LaunchKey, PlaceId, digest};
use crate::record::Change;

const STATE_PART_BYTES_MAX: usize = 512 << 10;
/// A retry asks for the first parts of hundreds of states at once, so that of a longer state is short.
const FIRST_OF_MANY_BYTES: usize = 16 << 10;

impl Leader {
    pub(super) fn perform_hold(&mut self, at: PlaceId, command: HoldCommand) -> CommandResult {
        let (resident, is_later_part) = match &command {
            HoldCommand::State { address, from, .. } => (address.resident, *from > 0),
            HoldCommand::Tables { address, .. } => (address.resident, false),
            _ => return self.answer_about_holds(at, command),
        };
        let reply = self.answer_about_holds(at, command)?;
        let has_more = matches!(&reply, Reply::Hold(it)
            if matches!(&**it, HoldReply::State(Some(state)) if state.bytes_left > 0));
        // Only a reader that has come back once is likely to do so again.
        if !(is_later_part && has_more) {
            self.draft.evict(resident);
        }
        Ok(reply)
    }

    fn answer_about_holds(&mut self, at: PlaceId, command: HoldCommand) -> CommandResult {
        let state = self.draft.state();
        let held = |launch: LaunchKey, address: Address| {
            let resident = own(state, at).ok().and(state.residents.get(address.resident));
            resident.filter(|it| it.held.is_some() && it.terms.launch == launch)
        };
        Ok(Reply::Hold(Box::new(match command {
            HoldCommand::List { selection, from, detail } => {
                let home = state.home_for(at, &selection.batch)?;
                HoldReply::Page(home.held_page(&selection, from, detail))
            }
            HoldCommand::ListLabelled { selection, from } => {
                let home = state.home_for(at, &selection.batch)?;
                let page = home.held_page(&selection, from, Detail::Reports);
                let records = page.launches.iter().map(|it| home.launch(&selection.key(&it.id)));
                let labels = records.map(|it| it.map(Launch::labels).unwrap_or_default()).collect();
                HoldReply::LabelledPage(page, labels)
            }
            HoldCommand::Retry(Retries { selection, mut launches }) => {
                let home = state.home_for(at, &selection.batch)?;
                launches.retain(|_| !has_finished(home, &selection));
                launches.retain(|retry| {
                    let launch = home.launch(&selection.key(&retry.id));
                    launch.is_some_and(|it| !it.agents_to_retry(&selection, retry).is_empty())
                });
                let batch = home.batch(&selection.batch);
                let earlier = batch.map_or(0, |it| it.held.retried_by(selection.request));
                let count = earlier + launches.len() as u64;
                if !launches.is_empty() {
                    let change = RetryChange { home: at, retries: Retries { selection, launches } };
                    self.draft.change(Change::Retry(Box::new(change)));
                }
                HoldReply::Retried(count)
            }
            HoldCommand::Finish(selection) => {
                let home = state.home_for(at, &selection.batch)?;
                let count =
                    home.batch(&selection.batch).map(|it| it.held.retried_by(selection.request));
                if !has_finished(home, &selection) {
                    let selection = Selection { request: end_of(&selection), ..selection };
                    let retries = Retries { selection, launches: Vec::new() };
                    self.draft.change(Change::Retry(Box::new(RetryChange { home: at, retries })));
                }
                HoldReply::Retried(count.unwrap_or(0))
            }
            HoldCommand::Tables { launch, address } => {
                HoldReply::Tables(held(launch, address).map(|it| it.terms.tables.clone()))
            }
            HoldCommand::State { launch, address, from } => {
                HoldReply::State(held(launch, address).and_then(|resident| {
                    let whole = resident.stored_state()?;
                    let start = whole.bytes.len().min(from as usize);
                    let end = match whole.bytes.len() {
                        length if start == 0 && length > STATE_PART_BYTES_MAX => {
                            FIRST_OF_MANY_BYTES
                        }
                        length => length.min(start + STATE_PART_BYTES_MAX),
                    };
                    // A slice would keep the whole state in memory.
                    let bytes = Bytes::copy_from_slice(&whole.bytes[start..end]);
                    let mut last = (end == whole.bytes.len()).then(|| resident.clone());
                    Some(HeldState {
                        parcels: last
                            .iter_mut()
                            .flat_map(|it| it.parcels_mut())
                            .map(std::mem::take)
                            .collect(),
                        replays_a_transaction: matches!(
                            resident.held.as_deref(),
                            Some(Wakeup::Receipt(receipt)) if receipt.block.is_some()
                        ),
                        bytes_left: (whole.bytes.len() - end) as u64,
                        saved: SavedState { bytes, ..whole },
                    })
                }))
            }
        })))
    }
}

/// A home remembers the end of a request as one more request, with this number.
fn end_of(selection: &Selection) -> Option<u64> {
    let [id, error] =
        [selection.id.as_deref(), selection.error.as_deref()].map(|it| it.unwrap_or("").as_bytes());
    Some(digest(&[&selection.request?.to_le_bytes(), id, error]) as u64)
}

fn has_finished(home: &Home, selection: &Selection) -> bool {
    home.batch(&selection.batch).is_some_and(|batch| batch.held.remembers(end_of(selection)))
}
