//! The coordinator's part in an audit: it asks every place what it has decided, and tells those that are audited.

use std::collections::{BTreeMap, BTreeSet};

use waypoint_map::{ClusterMap, Edit};
use waypoint_place::{AuditCommand, Command, Decided, PlaceId, Reply};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct AuditTask {
    number: u64,
    place: PlaceId,
    reconciles: bool,
}

#[derive(Default)]
pub struct Auditor {
    number: u64,
    recalled: BTreeSet<PlaceId>,
    by_source: BTreeMap<PlaceId, Vec<Decided>>,
    reconciled: BTreeSet<PlaceId>,
}

impl Auditor {
    pub fn tasks(&mut self, map: &ClusterMap) -> Vec<(AuditTask, (PlaceId, Command))> {
        let Some(audit) = &map.audit else { return Vec::new() };
        if self.number != audit.number {
            *self = Auditor { number: audit.number, ..Auditor::default() };
        }
        let living = || map.place_ids().filter(|place| !map.replicas(*place).is_empty());
        let reconciles = living().all(|place| self.recalled.contains(&place));
        let command = |place| match reconciles {
            false => (!self.recalled.contains(&place))
                .then(|| AuditCommand::Recall(audit.places.clone())),
            // These are repeated until the audit has ended, in case the edit that ends it is lost.
            true => audit.places.contains(&place).then(|| {
                AuditCommand::Reconcile(self.by_source.get(&place).cloned().unwrap_or_default())
            }),
        };
        let task = |place| AuditTask { number: audit.number, place, reconciles };
        living().filter_map(|it| Some((task(it), (it, Command::Audit(command(it)?))))).collect()
    }

    pub fn handle_reply(
        &mut self,
        map: &ClusterMap,
        task: AuditTask,
        reply: Reply,
    ) -> Option<Edit> {
        let audit = map.audit.as_ref().filter(|it| [it.number, self.number] == [task.number; 2])?;
        match reply {
            Reply::Decided(decided) => {
                self.recalled.insert(task.place);
                decided
                    .into_iter()
                    .for_each(|it| self.by_source.entry(it.from).or_default().push(it));
            }
            Reply::Done if task.reconciles => drop(self.reconciled.insert(task.place)),
            _ => {}
        }
        audit.places.is_subset(&self.reconciled).then_some(Edit::FinishAudit(audit.number))
    }
}
