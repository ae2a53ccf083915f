//! The coordinator's part in an audit: it asks every place what it remembers of those that are audited, and tells them
//! that, and what the map says.

use std::collections::{BTreeMap, BTreeSet};

use waypoint_map::{ClusterMap, Edit};
use waypoint_place::{
    AuditCommand, ClosedBatches, Command, Directory, Era, Fact, KnownLaunch, Phase, PlaceId,
    Recollection, Reply, Standing,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct AuditTask {
    /// The audit's number.
    round: u64,
    place: PlaceId,
    /// It is `None` while the place is only asked what it remembers.
    reconciles: Option<Gap>,
}

/// Why the facts may be incomplete. An agent that left an audited place may have gone on through a place that cannot say so.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Gap {
    None,
    LostIn(Era),
    Forgotten,
}

#[derive(Default)]
pub struct Auditor {
    /// The questions are asked again whenever this changes.
    round: u64,
    recalled: BTreeSet<PlaceId>,
    /// By the place that they are about.
    facts: BTreeMap<PlaceId, Vec<Fact>>,
    /// Most places have the same list, which is kept once.
    closed: Vec<ClosedBatches>,
    /// The last phase of a loss recovery that every place must have finished.
    finished: (Era, Phase),
    /// Each with the widest gap that it has been told of.
    reconciled: BTreeMap<PlaceId, Gap>,
    /// The places that have answered, and are known to remember all that they have passed on.
    reliable: BTreeSet<PlaceId>,
    has_one_forgotten: bool,
}

impl Auditor {
    pub fn tasks(&mut self, map: &ClusterMap) -> Vec<(AuditTask, (PlaceId, Command))> {
        let Some(audit) = &map.audit else { return Vec::new() };
        let (round, directory) = (audit.number, map.directory());
        if self.round != round {
            *self = Auditor { round, ..Auditor::default() };
        }
        let have_all_answered = directory.living().all(|place| self.recalled.contains(&place));
        let reconciles = have_all_answered.then(|| self.gap(map));
        let task = |place, command| {
            (AuditTask { round, place, reconciles }, (place, Command::Audit(command)))
        };
        if have_all_answered {
            // These are repeated until the audit has ended, in case the edit that ends it is lost.
            let reconcile = |it: &PlaceId| task(*it, self.reconciliation(map, &directory, *it));
            return audit.places.iter().map(reconcile).collect();
        }
        let concerned = |it: &PlaceId| audit.places.contains(&directory.resolve(*it));
        let recall = AuditCommand::RecallAll(directory.places().filter(concerned).collect());
        let unasked = directory.living().filter(|place| !self.recalled.contains(place));
        unasked.map(|place| task(place, recall.clone())).collect()
    }

    fn gap(&self, map: &ClusterMap) -> Gap {
        match &map.loss_recovery {
            _ if self.has_one_forgotten => Gap::Forgotten,
            Some(it) if it.lost.iter().any(|lost| !self.reliable.contains(lost)) => {
                Gap::LostIn(it.era)
            }
            _ => Gap::None,
        }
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
        let unaccounted = match self.gap(map) {
            Gap::None => None,
            // No place is left where its agents could have gone on.
            _ if directory.living().all(|it| it == place || directory.is_registry(it)) => None,
            Gap::LostIn(era) => Some(Fact::Unaccounted { lost_in: Some(era) }),
            Gap::Forgotten => Some(Fact::Unaccounted { lost_in: None }),
        };
        AuditCommand::ReconcileAll(all.chain(unaccounted).collect())
    }

    pub fn handle_reply(
        &mut self,
        map: &ClusterMap,
        task: AuditTask,
        reply: Reply,
    ) -> Option<Edit> {
        let audit = map.audit.as_ref().filter(|it| [it.number, self.round] == [task.round; 2])?;
        match reply {
            Reply::Recollection(recollection) => {
                let Recollection { facts, closed, reached: (era, phase) } = *recollection;
                // A mark in the same log as its launch is just as old, so it is no sign of a missed message.
                let shares_log = |home| matches!(map.replicas(home), only @ [_] if only == map.replicas(task.place));
                let is_idle = |fact: &Fact| matches!(*fact, Fact::Marked { home, mark: KnownLaunch::HAS_MAIL, .. } if shares_log(home));
                self.note(task.place, facts.into_iter().filter(|(_, fact)| !is_idle(fact)));
                if !audit.places.contains(&task.place) {
                    self.reliable.insert(task.place);
                }
                if !self.closed.contains(&closed) {
                    self.closed.push(closed);
                }
                // No place begins a phase before all have finished the one before.
                let earlier = std::iter::successors(Some(Phase::Fence), |it| it.next());
                let earlier = earlier.take_while(|it| *it < phase);
                self.finished = earlier.map(|it| (era, it)).fold(self.finished, Ord::max);
            }
            Reply::Done | Reply::DoneInPart if let Some(gap) = task.reconciles => {
                let told = self.reconciled.entry(task.place).or_insert(gap);
                *told = gap.max(*told);
                match reply {
                    Reply::Done => drop(self.reliable.insert(task.place)),
                    _ => self.has_one_forgotten = true,
                }
            }
            _ => {}
        }
        let gap = self.gap(map);
        let is_done = audit.places.iter().all(|it| self.reconciled.get(it) >= Some(&gap));
        is_done.then_some(Edit::FinishAudit(audit.number))
    }

    fn note(&mut self, from: PlaceId, facts: impl Iterator<Item = (PlaceId, Fact)>) {
        self.recalled.insert(from);
        facts.for_each(|(about, fact)| self.facts.entry(about).or_default().push(fact));
    }
}
