//! Builds a node from the contents of its log and its store, which is the first step of every start.
//!
//! A damaged log is set aside, and the node starts empty and catches up from the other replicas. If
//! the checksums are right but a new release cannot read the contents, the node refuses to start
//! instead, and leaves the log for the release that wrote it.

use std::io;
use std::sync::Arc;

use waypoint_engine::Error::Damaged;
use waypoint_node::{ClusterMap, Node, NodeId, Settings, StartError, Watermark};

use crate::bookmark::Found;
use crate::clock::Clock;
use crate::data_directory::DataDirectory;
use crate::error::ServeError;
use crate::log::{Directory, Log, LogError, Space};
use crate::memory_limit::{log_bytes_max, replay_bytes_max};
use crate::store::DiskStore;
use crate::watermark::WatermarkFile;

const GROUPS_PER_THREAD_MIN: usize = 16;

/// Opens the log and builds the node. Damage anywhere causes all the data to be set aside. A
/// replica can safely forget everything, because it consults its peers before it votes again, but
/// it must not act on only a part of what it had stored.
pub fn recover(
    settings: &Settings,
    map: &Arc<ClusterMap>,
    id: NodeId,
    data: &DataDirectory,
    (watermark, bookmark): (&mut WatermarkFile, Found),
    clock: &Clock,
    release: &str,
) -> Result<(Log<Directory>, DiskStore, Node), ServeError> {
    let unless_upgraded = |reason: String| data.check_release(release, &reason).map(|()| reason);
    let reason =
        match start_from_log(settings, map, id, data, (watermark, bookmark), clock, release) {
            // A wrong checksum means that the disk is at fault, whichever release finds it.
            Err(ServeError::LogUnreadable { source: LogError::Damaged(reason), .. }) => reason,
            Err(ServeError::StoreUnreadable { source: error @ Damaged(_), .. }) => {
                error.to_string()
            }
            Err(ServeError::LogUnreadable { source: error @ LogError::Senseless, .. }) => {
                unless_upgraded(error.to_string())?
            }
            Err(ServeError::Node(error @ StartError::DamagedGroup { .. })) => {
                unless_upgraded(error.to_string())?
            }
            Err(ServeError::Node(error @ StartError::Mismatch { .. })) => error.to_string(),
            outcome => return outcome,
        };
    data.set_log_aside(&reason, crate::damaged_data::mark_expendable)?;
    start_from_log(settings, map, id, data, (watermark, bookmark), clock, release)
}

fn start_from_log(
    settings: &Settings,
    map: &Arc<ClusterMap>,
    id: NodeId,
    data: &DataDirectory,
    (watermark, bookmark): (&mut WatermarkFile, Found),
    clock: &Clock,
    release: &str,
) -> Result<(Log<Directory>, DiskStore, Node), ServeError> {
    let no_randomness = |error: getrandom::Error| io::Error::other(error.to_string());
    let (mut seed, log_seed) = ([0; 32], getrandom::u64().map_err(no_randomness)?);
    getrandom::fill(&mut seed).map_err(no_randomness)?;

    let path = data.log_path();
    let replicas = map.places.iter().filter(|place| place.replicas.contains(&id)).count();
    let space = Space::for_replicas(replicas)
        .with_memory(log_bytes_max(settings))
        .with_memory_for_replay(replay_bytes_max(settings));
    let (log, mut stored) = Log::open(Directory::open(&path)?, space, log_seed)
        .map_err(|source| ServeError::LogUnreadable { path, source })?;
    if data.is_new_release(release)
        && let Some(reason) = stored.find_unreadable()
    {
        data.check_release(release, &reason)?;
    }
    let unreadable = |source| ServeError::StoreUnreadable { path: data.store_path(), source };
    let store = DiskStore::open(&data.store_path(), data.owner(), settings, data.copies());
    let store = store.map_err(unreadable)?;
    let mut groups = Vec::from_iter(&mut stored.groups);
    let share = groups.len().div_ceil(settings.replica_threads).max(GROUPS_PER_THREAD_MIN);
    std::thread::scope(|threads| {
        for some in groups.chunks_mut(share) {
            // `open_states` meets any error again, and returns it.
            threads.spawn(|| some.iter_mut().try_for_each(|(id, it)| it.open(**id, &store)));
        }
    });
    stored.open_states(&store)?;
    // A log that has been set aside shows that the node has run, as well as the watermark does.
    stored.watermark = watermark.read().or(data.has_set_a_log_aside().then(Watermark::default));
    if let Some(found) = &mut stored.watermark {
        // A volume can be put back to an image without a reboot.
        found.is_latest =
            watermark.is_latest() && bookmark.had_no_map_after(found.furthest_map.version);
    }
    stored.bookmark = bookmark.trusted;
    stored.judge_by_bookmark(bookmark.any);
    // No peer would correct a node that has a place's only copy.
    let is_sealed = watermark.is_sealed() && data.copies().are_elsewhere();
    stored.judge_copy(is_sealed, bookmark.unless_before(&stored));
    watermark.begin(stored.watermark.clone(), Watermark::of(&stored));
    match Node::new(settings.clone(), id, Arc::clone(map), stored, seed, clock.now()) {
        Err(StartError::OnlyCopyLost) => Err(ServeError::OnlyCopyLost {
            path: data.path().to_owned(),
            watermark: watermark.path().to_owned(),
        }),
        Err(error) => Err(error.into()),
        Ok(node) => data.finish_upgrade().map(|()| (log, store, node)),
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use waypoint_config::{Cluster, InitOptions};
    use waypoint_node::{BlobKey, Entry, GroupId, Write};

    use super::*;
    use crate::data_directory::{Copies, Identity};

    const NONSENSE: &[u8] = b"no binary can read this checkpoint";

    struct Machine {
        map: Arc<ClusterMap>,
        data: DataDirectory,
        cluster: Cluster,
        _root: tempfile::TempDir,
    }

    impl Machine {
        /// The release "old" has run here, and has stored [`NONSENSE`].
        fn new() -> Machine {
            let (group, data) = (GroupId(0), NONSENSE.into());
            Machine::with(&[Write::Checkpoint {
                group,
                index: 1,
                term: 1,
                data,
                discards_log: true,
            }])
        }

        fn with(writes: &[Write]) -> Machine {
            let root = tempfile::tempdir().unwrap();
            let cluster = Cluster::init(&root.path().join("c"), &InitOptions::new(3, 1)).unwrap();
            let identity = Identity::new("c".into(), "n0".into());
            let data = DataDirectory::claim(&root.path().join("n0"), &identity, Copies::Elsewhere);
            let map = Arc::new(cluster.map().clone());
            let machine = Machine { map, data: data.unwrap(), cluster, _root: root };
            machine.data.note_release("old");
            let mut log = machine.start("old").unwrap();
            let map = Write::PutBlob { key: BlobKey::Map, data: machine.map.encode() };
            log.write_and_sync(&[map]).unwrap();
            log.write_and_sync(writes).unwrap();
            log.add_end_marker().unwrap();
            machine
        }

        fn start(&self, release: &str) -> Result<Log<Directory>, ServeError> {
            recover(
                &Settings::default(),
                &self.map,
                NodeId(0),
                &self.data,
                (&mut WatermarkFile::new(&self.cluster, "n0", self.data.path()), Found::default()),
                &Clock::start(),
                release,
            )
            .map(|(log, ..)| log)
        }

        fn has_set_log_aside(&self) -> bool {
            self.data.path().join("damaged-1").exists()
        }
    }

    #[test]
    fn a_new_release_leaves_a_whole_log_that_it_cannot_read() {
        let machine = Machine::new();
        assert!(matches!(machine.start("new"), Err(ServeError::DataOfAnotherRelease { .. })));
        assert!(!machine.has_set_log_aside());
        assert!(machine.start("old").is_ok() && machine.has_set_log_aside());
    }

    #[test]
    fn a_new_release_does_not_start_on_a_map_or_a_record_that_it_cannot_read() {
        let (group, data) = (GroupId(0), || NONSENSE.into());
        let entry = Entry { index: 1, term: 1, data: data(), programs: Vec::new() };
        for write in [
            Write::PutBlob { key: BlobKey::Map, data: data() },
            Write::PutBlob { key: BlobKey::Removed, data: data() },
            Write::Entries { group, entries: vec![entry] },
        ] {
            let committed = Write::HardState { group, term: 1, vote: None, commit: 1, led_term: 0 };
            let machine = Machine::with(&[write, committed]);
            assert!(matches!(machine.start("new"), Err(ServeError::DataOfAnotherRelease { .. })));
            assert!(!machine.has_set_log_aside());
        }
    }

    #[test]
    fn a_new_release_heals_a_damaged_disk() {
        let machine = Machine::new();
        for file in fs::read_dir(machine.data.log_path()).unwrap() {
            let path = file.unwrap().path();
            let mut bytes = fs::read(&path).unwrap();
            if let Some(at) = bytes.windows(NONSENSE.len()).position(|it| it == NONSENSE) {
                bytes[at] ^= 1;
                fs::write(&path, bytes).unwrap();
            }
        }
        assert!(machine.start("new").is_ok() && machine.has_set_log_aside());
    }
}
