//! A resource keeps one *identity* through rebinding, unbinding and restores. Its idempotency keys and its slots depend on that.
//!
//! The identity is derived from what a restored cluster has in common with its original, so even a name that was first bound
//! after the backup gets the same one. An unbinding leaves a [`History`], by which the next fence judges the database that it finds:
//!
//! | the database | it is taken for |
//! |---|---|
//! | is where a former one was | That one. |
//! | is elsewhere, and the place has committed in it | The former one that it is most like. |
//! | is elsewhere, and has no commit of the place's | A new one. |

use std::collections::{BTreeMap, BTreeSet};

use super::Stage;
use crate::host::Context;
use crate::ids::{Name, digest};
use crate::leader::Leader;
use crate::outside::{CallId, FormerDatabase, History, SlotRow};
use crate::record::OutsideChange;

/// Beyond either of these, a database that is bound again may need a `resource resume`.
const FORMER_DATABASES_MAX: usize = 8;
const CALLS_IN_DOUBT_MAX: usize = 1024;

impl Leader {
    pub(super) fn identity_of(&self, context: Context<'_>, name: &Name, lineage: &str) -> u128 {
        let state = self.draft.state();
        let bound = state.outside.bindings.0.get(name).map(|it| it.identity);
        bound.or(state.history(name).map(|it| it.identity)).unwrap_or_else(|| {
            // Version 13 forgets the counts at an unbinding, so the old slots would pass for those of a restored cluster.
            let salt = state.outside.sessions.get(name).map_or(0, |unbinding| unbinding.0);
            let place = context.directory.name(state.id);
            digest(&[lineage.as_bytes(), place.as_bytes(), name.as_bytes(), &salt.to_le_bytes()])
        })
    }

    /// Call this just before the name is unbound.
    pub(super) fn keep_history(&mut self, name: &Name, identity: u128) {
        let state = self.draft.state();
        let History { mut epoch, mut databases, .. } =
            state.history(name).cloned().unwrap_or_default();
        if let Some((bound, database)) = self.bound(name, identity).zip(self.database(identity)) {
            let in_doubt = self.calls_on(identity).filter(|id| self.may_have_committed(*id));
            let in_doubt = in_doubt.take(CALLS_IN_DOUBT_MAX).map(|id| self.pending(id).call.key);
            let former = FormerDatabase {
                location: bound.binding.location(),
                counts: database.counts.clone(),
                in_doubt: in_doubt.collect(),
            };
            let was_used = former.counts.values().any(|it| *it > 0 || !former.in_doubt.is_empty());
            databases.extend(was_used.then_some(former));
            databases.drain(..databases.len().saturating_sub(FORMER_DATABASES_MAX));
            epoch = database.epoch;
        }
        let history = History {
            identity,
            first_call: state.outside.next_call,
            epoch,
            databases,
            in_doubt: None,
        };
        self.change_outside(OutsideChange::History(name.clone(), history));
    }

    /// Records which calls are in doubt while no attempt can begin, so that a later leader can still cancel the others.
    pub(super) fn begin_outage(&mut self, identity: u128) {
        let is_bound = self.database(identity).is_some();
        if !is_bound || self.outage(identity).is_some() {
            return;
        }
        let is_under_way = |id| matches!(self.dispatcher.calls[&id].stage, Stage::UnderWay(_));
        let in_doubt =
            self.calls_on(identity).filter(|id| is_under_way(*id) || self.may_have_committed(*id));
        let in_doubt = BTreeSet::from_iter(in_doubt.take(CALLS_IN_DOUBT_MAX));
        if in_doubt.len() < CALLS_IN_DOUBT_MAX {
            self.edit_history(identity, |it| it.in_doubt = Some(in_doubt));
        }
    }

    pub(super) fn end_outage(&mut self, identity: u128) {
        if self.outage(identity).is_some() {
            self.edit_history(identity, |it| it.in_doubt = None);
        }
    }

    /// See [`History::in_doubt`].
    pub(super) fn outage(&self, identity: u128) -> Option<&BTreeSet<CallId>> {
        let history = self.draft.state().history(&self.dispatcher.lanes[&identity].name);
        history.filter(|it| it.identity == identity)?.in_doubt.as_ref()
    }

    /// The former database that this one is, if no fence has settled that yet. Without `rows`, only its location can tell.
    pub(super) fn former_database(
        &self,
        identity: u128,
        rows: &[SlotRow],
    ) -> Option<&FormerDatabase> {
        if self.database(identity).is_some_and(|it| !it.counts.is_empty()) {
            return None;
        }
        let name = &self.dispatcher.lanes[&identity].name;
        let all = &self.draft.state().history(name)?.databases;
        let location = self.bound(name, identity)?.binding.location();
        let has_commits = rows.iter().any(|row| row.slot.count > 0);
        let nearest = || all.iter().rev().min_by_key(|it| distance(&it.counts, rows));
        all.iter().rfind(|it| it.location == location).or_else(|| nearest().filter(|_| has_commits))
    }

    /// The place's own counts stand for this database from now on.
    pub(super) fn forget_former_database(&mut self, identity: u128, former: &FormerDatabase) {
        self.edit_history(identity, |history| history.databases.retain(|it| it != former));
    }

    fn edit_history(&mut self, identity: u128, edit: impl FnOnce(&mut History)) {
        let name = self.dispatcher.lanes[&identity].name.clone();
        let history = self.draft.state().history(&name).cloned();
        let mut history = history.unwrap_or(History { identity, ..History::default() });
        edit(&mut history);
        self.change_outside(OutsideChange::History(name, history));
    }
}

fn distance(counts: &BTreeMap<u16, u64>, rows: &[SlotRow]) -> u64 {
    let known = |row: &SlotRow| counts.get(&row.slot.number).copied().unwrap_or(0);
    rows.iter().map(|row| row.slot.count.abs_diff(known(row))).fold(0, u64::saturating_add)
}
