//! What `stuck` shows besides the waits of agents: outcomes that wait for a witness, and launches that are refused.

use super::Leader;
use super::launch::check_room_of;
use crate::command::Rejection;
use crate::command::view::{Bookmark, InspectQuery, Resource, Shortfall, View, WaitGroup};
use crate::host::Context;
use crate::ids::Name;

/// A place counts as refusing launches if it would refuse one of this size.
const LAUNCH_BYTES: u64 = 16 << 10;

impl Leader {
    /// Adds to the first page of a `Waits` what only the leader knows.
    pub(super) fn complete_waits(
        &self,
        context: Context<'_>,
        query: &InspectQuery,
        view: &mut View,
    ) {
        if let View::Waits { groups, .. } = view {
            for group in groups {
                let own = group.longest.first().filter(|it| it.wait.towards == Some(it.place));
                group.trouble = own.and_then(|it| self.trouble_with(it.wait.resource.as_ref()?));
            }
        }
        let InspectQuery::Waits { prefix, older_than, from: Bookmark::Start } = query else {
            return;
        };
        let View::Waits { groups, refuses_launches, .. } = view else { return };
        let is_wanted = |group: &WaitGroup| {
            let mut examples = group.longest.iter();
            examples.all(|it| {
                it.launch.batch.starts_with(&**prefix) && it.wait.length >= Some(*older_than)
            })
        };
        groups.extend(
            self.copier.waits(self.draft.state().id, context).into_iter().filter(is_wanted),
        );
        *refuses_launches = self.shortfall(context, prefix);
    }

    /// Why the place takes no launches from some owner or batch under this prefix, if that is so.
    fn shortfall(&self, context: Context<'_>, prefix: &Name) -> Option<Shortfall> {
        let state = self.draft.state();
        let ledgers = state
            .homes
            .values()
            .flat_map(|it| [&it.bytes, it.claims.bytes(), it.witnessed.bytes()]);
        let batches = state.homes.values().flat_map(|home| home.active_batches_under(prefix));
        let failing = batches.max_by_key(|(_, it)| it.saved_bytes).map(|(name, _)| name);
        // An owner's prefix stands for a new batch of that owner's.
        let owners = ledgers
            .flat_map(|it| it.owners())
            .chain(failing)
            .filter(|it| it.starts_with(&**prefix));
        let refusal =
            |owner: &Name| check_room_of(state, &self.shares, context, owner, LAUNCH_BYTES).err();
        let (resource, node) = match owners.chain([prefix]).find_map(refusal)? {
            Rejection::ShortOfDisk => (Resource::Disk, context.room.node_with_least_disk),
            _ => (Resource::Memory, context.room.node_with_least_memory),
        };
        Some(Shortfall { resource, node })
    }
}
