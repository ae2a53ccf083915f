//! The coordinator's part in an audit: it asks every place what it remembers of those that are audited, and tells them
//! that, and what the map says.

use std::collections::{BTreeMap, BTreeSet};

use waypoint_map::{Audit, ClusterMap, Edit};
use waypoint_place::{
    AuditCommand, ClosedBatches, Command, Directory, Era, Fact, Phase, PlaceId, Recollection,
    Reply, Standing, VERSION_14,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct AuditTask {
    round: Round,
    place: PlaceId,
    reconciles: bool,
}

/// The questions are asked again whenever this changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Round {
    number: u64,
    cluster_version: u8,
}

impl Round {
    fn of(map: &ClusterMap, audit: &Audit) -> Round {
        Round { number: audit.number, cluster_version: map.cluster_version }
    }
}

#[derive(Default)]
pub struct Auditor {
    round: Round,
    recalled: BTreeSet<PlaceId>,
    /// By the place that they are about.
    facts: BTreeMap<PlaceId, Vec<Fact>>,
    /// Most places have the same list, which is kept once.
    closed: Vec<ClosedBatches>,
    /// The last phase of a loss recovery that every place must have finished.
    finished: (Era, Phase),
    reconciled: BTreeSet<PlaceId>,
}

impl Auditor {
    pub fn tasks(&mut self, map: &ClusterMap) -> Vec<(AuditTask, (PlaceId, Command))> {
        let Some(audit) = &map.audit else { return Vec::new() };
        let (round, directory) = (Round::of(map, audit), map.directory());
        if self.round != round {
            *self = Auditor { round, ..Auditor::default() };
        }
        let reconciles = directory.living().all(|place| self.recalled.contains(&place));
        let task = |place, command| {
            (AuditTask { round, place, reconciles }, (place, Command::Audit(command)))
        };
        if reconciles {
            // These are repeated until the audit has ended, in case the edit that ends it is lost.
            let reconcile = |it: &PlaceId| task(*it, self.reconciliation(map, &directory, *it));
            return audit.places.iter().map(reconcile).collect();
        }
        let concerned = |it: &PlaceId| audit.places.contains(&directory.resolve(*it));
        let recall = match round.cluster_version >= VERSION_14 {
            true => AuditCommand::RecallAll(directory.places().filter(concerned).collect()),
            false => AuditCommand::Recall(audit.places.clone()),
        };
        let unasked = directory.living().filter(|place| !self.recalled.contains(place));
        unasked.map(|place| task(place, recall.clone())).collect()
    }

    fn reconciliation(
        &self,
        map: &ClusterMap,
        directory: &Directory,
        place: PlaceId,
    ) -> AuditCommand {
        let own = self.facts.iter().filter(|(about, _)| directory.resolve(**about) == place);
        let era_of = |of| directory.losses().find(|(it, _)| *it == of).unwrap_or_default().1;
        // A stand-in answers for nothing that the lost place has sent or accepted.
        let own = own.flat_map(|(_, facts)| facts).filter(|fact| match fact {
            Fact::Offered(decided) => decided.from == place,
            Fact::Answered { latest, .. } => Era::of(latest.sequence) == era_of(latest.to),
            _ => true,
        });
        if self.round.cluster_version < VERSION_14 {
            let offer = |fact: &_| if let Fact::Offered(it) = fact { Some(*it) } else { None };
            return AuditCommand::Reconcile(own.filter_map(offer).collect());
        }
        let is_counted = |it| map.loss_recovery.as_ref().is_none_or(|all| !all.lost.contains(&it));
        let counted = directory.losses().filter(|(lost, _)| is_counted(*lost));
        let reached = counted.map(|(_, era)| (era, Phase::Judge)).fold(self.finished, Ord::max);
        let unasked = directory.places().filter(|it| !self.recalled.contains(it));
        let retired =
            unasked.filter(|it| matches!(directory.standing(*it), Standing::Retired { .. }));
        let of_map = [
            Fact::Recovered { reached, is_added: place.0 >= map.first_places },
            Fact::Retirements(retired.count() as u32),
        ];
        let closed = self.closed.iter().cloned().map(Fact::Closed);
        let tables = map.tables().into_iter().filter(|_| !directory.is_registry(place));
        let all = own.cloned().chain(of_map).chain(closed).chain(tables.map(Fact::Table));
        AuditCommand::ReconcileAll(all.collect())
    }

    pub fn handle_reply(
        &mut self,
        map: &ClusterMap,
        task: AuditTask,
        reply: Reply,
    ) -> Option<Edit> {
        let is_current = |audit: &&Audit| [Round::of(map, audit), self.round] == [task.round; 2];
        let audit = map.audit.as_ref().filter(is_current)?;
        match reply {
            Reply::Decided(decided) => {
                self.note(task.place, decided.into_iter().map(|it| (it.from, Fact::Offered(it))))
            }
            Reply::Recollection(recollection) => {
                let Recollection { facts, closed, reached: (era, phase) } = *recollection;
                self.note(task.place, facts.into_iter());
                if !self.closed.contains(&closed) {
                    self.closed.push(closed);
                }
                // No place begins a phase before all have finished the one before.
                let earlier = std::iter::successors(Some(Phase::Fence), |it| it.next());
                let earlier = earlier.take_while(|it| *it < phase);
                self.finished = earlier.map(|it| (era, it)).fold(self.finished, Ord::max);
            }
            Reply::Done if task.reconciles => drop(self.reconciled.insert(task.place)),
            _ => {}
        }
        audit.places.is_subset(&self.reconciled).then_some(Edit::FinishAudit(audit.number))
    }

    fn note(&mut self, from: PlaceId, facts: impl Iterator<Item = (PlaceId, Fact)>) {
        self.recalled.insert(from);
        facts.for_each(|(about, fact)| self.facts.entry(about).or_default().push(fact));
    }
}
