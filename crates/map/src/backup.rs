//! What the map says of a backup that is under way, and the first map of a cluster that is restored from one.
//!
//! A backup holds the version of the map that orders its cuts. Every earlier edit rests on what places did before
//! their cuts, and no place acts on a later one before its cut, so that map fits the places' copies.

use serde::{Deserialize, Serialize};
use waypoint_place::{BackupOrder, Restoration};

use crate::{ClusterMap, EditError, LossRecovery, NodeEntry, deal_in_ring};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backup {
    /// A random number by which the client repeats its requests.
    pub id: u32,
    pub order: BackupOrder,
    /// The version of the map that ordered the cuts, or 0.
    pub cut_version: u64,
}

/// The first three name a backup by its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackupEdit {
    Begin(u32),
    /// Every place has been prepared.
    Cut(u32),
    End(u32),
    /// Every place of a restored cluster has its state.
    FinishLoading,
    Resume,
}

impl ClusterMap {
    pub(super) fn edit_backup(&mut self, edit: BackupEdit) -> Result<(), EditError> {
        match (edit, &mut self.backup) {
            (BackupEdit::Begin(id), Some(backup)) if backup.id == id => {}
            (BackupEdit::Begin(_), Some(_)) => return Err(EditError::UnderWay("another backup")),
            (BackupEdit::Begin(_) | BackupEdit::Resume, _)
                if self.restoration == Some(Restoration::Loading) =>
            {
                return Err(EditError::UnderWay("the restore"));
            }
            (BackupEdit::Begin(id), None) => {
                self.check_backup_may_cut()?;
                let order = BackupOrder { number: self.version + 1, is_cut: false };
                self.backup = Some(Backup { id, order, cut_version: 0 });
            }
            (BackupEdit::Cut(id), Some(backup)) if backup.id == id && !backup.order.is_cut => {
                (backup.order.is_cut, backup.cut_version) = (true, self.version + 1)
            }
            (BackupEdit::Cut(_), _) => {}
            (BackupEdit::End(id), backup) => drop(backup.take_if(|it| it.id == id)),
            (BackupEdit::FinishLoading, _) => {
                self.restoration = self.restoration.map(|_| Restoration::Paused)
            }
            (BackupEdit::Resume, _) => self.restoration = None,
        }
        Ok(())
    }

    /// The one rule for what may overlap a backup. It is checked after every edit until the backup is cut.
    pub(super) fn check_backup_may_cut(&self) -> Result<(), EditError> {
        if self.loss_recovery.is_some() {
            // What nodes have salvaged from a lost place is in no place's state yet.
            Err(EditError::LossRecoveryUnderWay)
        } else if self.audit.is_some() {
            Err(EditError::UnderWay("the audit that follows `place accept-loss`"))
        } else if self.handover.is_some() {
            // The place would probably be gone before its copy had been read.
            Err(EditError::UnderWay("the handover of a retiring place"))
        } else {
            Ok(())
        }
    }

    pub fn is_loading(&self) -> bool {
        self.restoration == Some(Restoration::Loading)
    }

    /// The first map of a cluster of these nodes that has this map's places. If the nodes have regions,
    /// each place stays in its own. The versions go on rising, because places remember some.
    pub fn restored_on(&self, nodes: Vec<NodeEntry>) -> Result<ClusterMap, EditError> {
        let mut map = ClusterMap::new(nodes, self.places.len() as u32, self.initial_capacity);
        let mut dealt = std::collections::BTreeMap::new();
        for ((new, old), id) in map.places.iter_mut().zip(&self.places).zip(self.place_ids()) {
            let (mut replicas, mut region) = (std::mem::take(&mut new.replicas), new.region.take());
            if old.replicas.is_empty() {
                (replicas, region) = (Vec::new(), None);
            } else if self.spans_regions(id) {
                (replicas, region) =
                    (crate::registries::deal_across_regions(&map.nodes, id.0 as usize), None);
            } else if let Some(own) = old.region.as_ref().filter(|_| region.is_some()) {
                region = Some(own.clone());
                if !map.nodes.iter().any(|node| node.region == region) {
                    let (region, needed) = (own.clone(), crate::REPLICAS_MAX);
                    return Err(EditError::TooFewHosts { region, hosts: 0, needed });
                }
                let earlier = dealt.entry(own).and_modify(|count| *count += 1).or_insert(0);
                replicas = deal_in_ring(&map.nodes, &region, *earlier);
            }
            *new = crate::PlaceEntry { replicas, region, ..old.clone() };
        }
        map.return_to_chosen_hosts(self);
        map.check_regions()?;
        (map.first_registrar, map.first_places) = (self.first_registrar, self.first_places);
        map.deal_panels_again();
        let restored = ClusterMap {
            version: self.version + 1,
            first_places: self.first_places,
            first_registrar: self.first_registrar,
            initial_capacity: self.initial_capacity,
            initial_tables: self.initial_tables.clone(),
            added_tables: self.added_tables.clone(),
            cluster_version: match self.awaits_raising() {
                true => waypoint_place::VERSION,
                false => self.cluster_version,
            },
            // ca691e6b could cut during these. The places call off a handover that the map lacks.
            loss_recovery: (self.loss_recovery.clone())
                .map(|it| LossRecovery { holders: Default::default(), ..it }),
            audit: self.audit.clone(),
            handover: None,
            backup: None,
            restoration: Some(Restoration::Loading),
            // The rest describes the new nodes, or comes with the places' states.
            directory_version: map.directory_version,
            nodes: map.nodes,
            places: map.places,
            initial_capacities: map.initial_capacities,
            access: map.access,
            metadata_replicas: map.metadata_replicas,
            slot_assignments: map.slot_assignments,
            down: map.down,
            milestones: map.milestones,
            founding: map.founding,
        };
        restored.check_zones_are_known().map(|()| restored)
    }
}

#[cfg(test)]
mod tests {
    use waypoint_place::PlaceId;

    use super::*;
    use crate::Edit;

    fn nodes(regions: &[&str]) -> Vec<NodeEntry> {
        let entry = |(n, region): (usize, &&str)| NodeEntry {
            host: format!("h{n}"),
            region: Some(region.to_string()).filter(|it| !it.is_empty()),
            ..NodeEntry::default()
        };
        regions.iter().enumerate().map(entry).collect()
    }

    #[test]
    fn one_backup_runs_at_a_time_and_a_late_edit_does_not_touch_the_next() {
        let edit = |map: &ClusterMap, edit| map.edited(&Edit::Backup(edit));
        let map = ClusterMap::new(nodes(&[""]), 1, 1);
        let map = edit(&map, BackupEdit::Begin(2)).unwrap().unwrap();
        assert_eq!(edit(&map, BackupEdit::Begin(3)), Err(EditError::UnderWay("another backup")));
        for late in [BackupEdit::Begin(2), BackupEdit::Cut(1), BackupEdit::End(1)] {
            assert_eq!(edit(&map, late), Ok(None));
        }
        let cut = edit(&map, BackupEdit::Cut(2)).unwrap().unwrap();
        assert_eq!(cut.directory_version, cut.version);
    }

    #[test]
    fn whatever_keeps_a_backup_from_beginning_ends_one_that_is_not_cut() {
        let edit = |map: &ClusterMap, edit: &Edit| map.edited(edit).unwrap().unwrap();
        let (place, begin) = (PlaceId(1), Edit::Backup(BackupEdit::Begin(2)));
        let map = ClusterMap::new(nodes(&[""; 3]), 3, 1);
        let map = edit(&map, &Edit::Retire { place, drops_tables: false });
        for other in
            [Edit::DeclareLost(place), Edit::BeginAudit([place].into()), Edit::BeginHandover(place)]
        {
            assert!(edit(&map, &other).edited(&begin).is_err(), "{other:?}");
            let begun = edit(&map, &begin);
            assert_eq!(edit(&begun, &other).backup, None, "{other:?}");
            let cut = edit(&begun, &Edit::Backup(BackupEdit::Cut(2)));
            assert_eq!(edit(&cut, &other).backup, cut.backup, "{other:?}");
        }
    }

    #[test]
    fn the_places_and_the_format_stay_as_they_are_until_the_backup_has_been_loaded() {
        let old = ClusterMap::new(nodes(&[""; 3]), 2, 1);
        let old = ClusterMap { cluster_version: waypoint_place::VERSION - 1, ..old };
        let loading = old.restored_on(nodes(&[""; 3])).unwrap();
        let loaded = loading.edited(&Edit::Backup(BackupEdit::FinishLoading)).unwrap().unwrap();
        for edit in [
            Edit::AddPlace { name: "annex".into(), region: None, up: Default::default() },
            Edit::Retire { place: PlaceId(1), drops_tables: false },
            Edit::RaiseVersion(waypoint_place::VERSION),
        ] {
            assert_eq!(loading.edited(&edit), Err(EditError::UnderWay("the restore")));
            assert!(loaded.edited(&edit).unwrap().is_some(), "{edit:?}");
        }
    }

    #[test]
    fn a_restored_place_stays_in_its_region_if_the_new_cluster_has_regions() {
        let old = ClusterMap::new(nodes(&["eu", "us", "eu", "us", "eu", "us"]), 4, 1);
        let new = old.restored_on(nodes(&["us", "us", "us", "us", "eu", "eu", "eu"])).unwrap();
        for place in old.place_ids() {
            let regions = new.replicas(place).iter().map(|node| new.region_of_node(*node));
            assert!(regions.eq([old.region_of_place(place); 3]));
        }
        assert!(old.restored_on(nodes(&["us"; 3])).is_err());
        assert_eq!(old.restored_on(nodes(&[""])).unwrap().region_of_place(PlaceId(1)), None);
    }
}
