//! The coordinator, which carries out the retirements and the loss recovery that the cluster map calls
//! for.
//!
//! The coordinator is the node that leads the metadata group. An operator's command only records its
//! intent in the map, so interrupting the command leaves nothing half done. The coordinator then sends
//! commands (*tasks*) to places, and edits the map according to their replies.
//!
//! The coordinator has no durable state of its own. Every task can be repeated, and the next
//! coordinator starts again from the map. Two coordinators at once would only duplicate each other's
//! work.

use std::collections::{BTreeMap, BTreeSet};

use waypoint_map::{BackupEdit, ClusterMap, Edit, Handover, METADATA_GROUP};
use waypoint_place::{
    BackupCommand, Command, Era, LossRecoveryOrder, Moment, Name, Phase, PlaceId, Reply, Standing,
};

use crate::audit::{AuditTask, Auditor};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CoordinatorTask {
    /// Closes a retiring place that is not handing over, or thaws it if it believes that it is.
    Close(PlaceId),
    /// Checks that the successor is up and has room before a handover begins, because a frozen place answers nobody.
    PingSuccessor {
        place: PlaceId,
        successor: PlaceId,
    },
    Freeze {
        attempt: u64,
    },
    /// Waits until the successor is not the only place that knows of any launch.
    DeliverCopies {
        attempt: u64,
    },
    /// The same for a place that has once been without a witness.
    DeliverOldCopies {
        place: PlaceId,
        directory_version: u64,
    },
    LossRecovery {
        era: Era,
        phase: Phase,
        place: PlaceId,
    },
    /// Ends the backup with this id if its client falls silent.
    AwaitSilence(u32),
    Audit(AuditTask),
}

#[derive(Default)]
pub struct Coordinator {
    pub due: Moment,
    loss_recovery: Progress,
    auditor: Auditor,
    /// The retiring places that were ready to hand over when they last answered, and how much that would be at most.
    ready: BTreeMap<PlaceId, u64>,
    /// The retiring places whose successors had too little room for that, and how much they had.
    successor_room_bytes: BTreeMap<PlaceId, u64>,
    /// The latest attempt whose handover state is known to have reached the successor.
    handed_over: Option<u64>,
}

#[derive(Default)]
struct Progress {
    era: Era,
    phase: Phase,
    finished: BTreeSet<PlaceId>,
    batches: BTreeSet<Name>,
    /// The batches that earlier losses left in doubt, if any place that was told of them is left.
    doubtful: Option<BTreeSet<Name>>,
}

impl Coordinator {
    pub fn has_work(map: &ClusterMap) -> bool {
        map.loss_recovery.is_some()
            || map.backup.is_some()
            || map.audit.is_some()
            || retiring(map).chain(map.places_with_copies_due()).next().is_some()
    }

    /// The tasks that should be running now, each with the place to send it to and its command.
    /// `awaits_outcomes` holds back the judgement of the launches whose homes are lost.
    pub fn tasks(
        &mut self,
        map: &ClusterMap,
        awaits_outcomes: bool,
    ) -> BTreeMap<CoordinatorTask, (PlaceId, Command)> {
        let mut tasks = self.loss_recovery_tasks(map);
        tasks.retain(|_, _| !awaits_outcomes || self.loss_recovery.phase < Phase::Judge);
        let audit = self.auditor.tasks(map).into_iter();
        tasks.extend(audit.map(|(task, command)| (CoordinatorTask::Audit(task), command)));
        match map.handover {
            Some(Handover { attempt, successor, .. }) if self.handed_over == Some(attempt) => {
                let task = CoordinatorTask::DeliverCopies { attempt };
                tasks.insert(task, (successor, Command::DeliverCopies));
            }
            Some(Handover { attempt, place, successor }) => {
                let drops_tables = map.places[place.0 as usize].drops_tables;
                let freeze = Command::Freeze { attempt, successor, drops_tables };
                tasks.insert(CoordinatorTask::Freeze { attempt }, (place, freeze));
            }
            None => {}
        }
        if let Some(backup) = map.backup {
            let command = Command::Backup(BackupCommand::AwaitSilence(backup.order.number));
            tasks.insert(CoordinatorTask::AwaitSilence(backup.id), (METADATA_GROUP, command));
        }
        for place in map.places_with_copies_due() {
            let directory_version = map.directory_version;
            let task = CoordinatorTask::DeliverOldCopies { place, directory_version };
            tasks.insert(task, (place, Command::DeliverCopies));
        }
        for place in retiring(map).filter(|it| map.handover.is_none_or(|other| other.place != *it))
        {
            // An attempt has the number of the version that it was added to, so later ones are spared.
            let thaw = Command::Thaw {
                attempt: map.version.saturating_sub(1),
                successor_room_bytes: self.successor_room_bytes.get(&place).copied(),
            };
            tasks.insert(CoordinatorTask::Close(place), (place, thaw));
            // In a paused cluster the handover could wait behind hops, and the frozen place would answer nobody.
            if map.handover.is_none()
                && map.restoration.is_none()
                && self.ready.contains_key(&place)
                && let Ok(successor) = map.heir_of(place)
            {
                let task = CoordinatorTask::PingSuccessor { place, successor };
                tasks.insert(task, (successor, Command::GetOccupancy));
            }
        }
        tasks
    }

    fn loss_recovery_tasks(
        &mut self,
        map: &ClusterMap,
    ) -> BTreeMap<CoordinatorTask, (PlaceId, Command)> {
        let Some(loss_recovery) = &map.loss_recovery else { return BTreeMap::new() };
        if self.loss_recovery.era != loss_recovery.era {
            self.loss_recovery = Progress { era: loss_recovery.era, ..Progress::default() };
        }
        let Progress { era, phase, ref finished, ref batches, ref doubtful } = self.loss_recovery;
        let batches =
            doubtful.as_ref().filter(|_| map.inherits_hidden_launches()).unwrap_or(batches);
        let directory = map.directory();
        let order = LossRecoveryOrder {
            era,
            phase,
            lost: loss_recovery.lost.iter().map(|lost| (*lost, directory.resolve(*lost))).collect(),
            registrars: map.registrars(),
            batches: (phase == Phase::Judge && map.may_have_hidden_launches())
                .then(|| batches.iter().cloned().collect()),
        };
        let remaining = directory.living().filter(|place| !finished.contains(place));
        remaining
            .map(|place| {
                (
                    CoordinatorTask::LossRecovery { era, phase, place },
                    (place, Command::LossRecovery(order.clone())),
                )
            })
            .collect()
    }

    /// Handles the reply to a task, and returns the edit of the map that should follow, if any.
    pub fn handle_reply(
        &mut self,
        map: &ClusterMap,
        task: CoordinatorTask,
        reply: Reply,
    ) -> Option<Edit> {
        match (task, reply) {
            (CoordinatorTask::Audit(task), reply) => self.auditor.handle_reply(map, task, reply),
            (CoordinatorTask::AwaitSilence(id), Reply::Done) => {
                Some(Edit::Backup(BackupEdit::End(id)))
            }
            (CoordinatorTask::Close(place), Reply::Occupancy(occupancy)) => {
                let drops_tables = map.places[place.0 as usize].drops_tables;
                if occupancy.allows_freezing(drops_tables) && !occupancy.has_overdue_letters {
                    self.ready.insert(place, occupancy.stored_bytes());
                } else {
                    self.ready.remove(&place);
                    self.successor_room_bytes.remove(&place);
                }
                None
            }
            (CoordinatorTask::PingSuccessor { place, successor }, Reply::Occupancy(occupancy))
                if map.heir_of(place) == Ok(successor) =>
            {
                if self.ready.remove(&place)? > occupancy.room_bytes {
                    self.successor_room_bytes.insert(place, occupancy.room_bytes);
                    return None;
                }
                self.successor_room_bytes.remove(&place);
                // Under another directory the handover might go to a successor that has not been asked.
                let edit = Box::new(Edit::BeginHandover(place));
                Some(Edit::IfUnchanged { directory_version: map.directory_version, edit })
            }
            (CoordinatorTask::Freeze { attempt }, Reply::Done) => {
                (self.handed_over, self.due) = (Some(attempt), Moment::default());
                None
            }
            (CoordinatorTask::DeliverCopies { attempt }, Reply::Done) => {
                Some(Edit::FinishHandover { attempt })
            }
            (CoordinatorTask::DeliverOldCopies { place, directory_version }, Reply::Done) => {
                let edit = Box::new(Edit::CopiesDelivered(place));
                Some(Edit::IfUnchanged { directory_version, edit })
            }
            (CoordinatorTask::Freeze { attempt }, Reply::Occupancy(_)) => {
                Some(Edit::AbandonHandover { attempt })
            }
            (
                CoordinatorTask::LossRecovery { era, phase, place },
                Reply::Batches { known, doubtful },
            ) if (era, phase) == (self.loss_recovery.era, self.loss_recovery.phase) => {
                self.loss_recovery.finished.insert(place);
                self.loss_recovery.batches.extend(known);
                if let Some(doubtful) = doubtful {
                    self.loss_recovery.batches.extend(doubtful.iter().cloned());
                    self.loss_recovery.doubtful.get_or_insert_default().extend(doubtful);
                }
                self.review_loss_recovery(map)
            }
            _ => None,
        }
    }

    /// Starts the next phase of loss recovery if every place has finished the current one. After the
    /// last phase, returns the edit that ends the recovery.
    pub fn review_loss_recovery(&mut self, map: &ClusterMap) -> Option<Edit> {
        let loss_recovery = &mut self.loss_recovery;
        let is_over =
            |place| map.replicas(place).is_empty() || loss_recovery.finished.contains(&place);
        if map.loss_recovery.as_ref()?.era != loss_recovery.era || !map.place_ids().all(is_over) {
            return None;
        }
        let Some(next) = loss_recovery.phase.next() else {
            return Some(Edit::FinishLossRecovery { era: loss_recovery.era });
        };
        loss_recovery.phase = next;
        loss_recovery.finished.clear();
        self.due = Moment::default();
        None
    }
}

fn retiring(map: &ClusterMap) -> impl Iterator<Item = PlaceId> {
    map.place_ids().filter(|place| map.standing(*place) == Some(Standing::Retiring))
}
