//! Keeps a node's [`Bookmark`] in the kernel's memory, as the file `/dev/shm/waypoint-UID/CLUSTER.NODE`.
//!
//! A node that has no bookmark only recovers as after a reboot, so no failure here stops it. The danger is an
//! *old* bookmark beside an old disk: the node may since have run where it could not reach the file, as another user,
//! in a container or on another machine. So a bookmark counts only if
//!
//! - the last process that wrote the watermark has written or *endorsed* it, and
//! - that process ran a moment ago. An idle node renews its bookmark every second.
//!
//! A process writes the watermark before its first bookmark. So it endorses the one that it finds, if that counts.
//!
//! If the node has run on another machine within that moment, its neighbours notice (`node/src/node/lineage.rs`).
//!
//! Any other bookmark can still show that a disk is *old*. So the file names the node's data directory, and is
//! deleted only once that is gone.

use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File, Metadata};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use twox_hash::XxHash3_64;
use waypoint_node::{BlobKey, Bookmark, ClusterMap, Stored};
use waypoint_place::VERSION_14;

use crate::watermark::RunId;

/// Long enough to restart a process, and short for moving a node to another machine and back.
const AGE_MAX: Duration = Duration::from_secs(120);
const PRIVATE: u32 = 0o700;
/// Where the endorsements begin, beyond the longest bookmark.
const ENDORSEMENTS_OFFSET: usize = 96;
/// Where the path of the data directory begins.
const PATH_OFFSET: usize = 128;
const ANY_RUN: RunId = RunId(0);

pub struct BookmarkFile {
    /// `None` if the bookmark cannot be kept.
    file: Option<(PathBuf, File)>,
    /// It goes with the first bookmark, since an earlier write would make an old bookmark look recent.
    unwritten_data_path: Option<PathBuf>,
    run: RunId,
    found: Found,
}

/// What the last process on this machine left.
#[derive(Clone, Copy, Default)]
pub struct Found {
    pub trusted: Option<Bookmark>,
    /// Even one that cannot vouch for a disk can show that it is old.
    pub any: Option<Bookmark>,
    /// That of the node's map when it kept the bookmark. Release 0.3 kept none.
    map_version: Option<u64>,
}

impl Found {
    /// Whether it is certain that the node has had no later map on this machine.
    pub fn had_no_map_after(&self, version: u64) -> bool {
        self.map_version.is_some_and(|kept| kept <= version)
    }

    /// The bookmark, unless the disk has a later map. The node has then run elsewhere since, and has come back.
    pub fn unless_before(&self, stored: &Stored) -> Option<Bookmark> {
        let map = stored.blobs.get(&BlobKey::Map).and_then(|it| ClusterMap::decode(it));
        let is_later = |map: ClusterMap| match self.map_version {
            Some(kept) => (1..map.version).contains(&kept),
            // Release 0.3 cannot have run in a later format.
            None => map.cluster_version > VERSION_14,
        };
        self.any.filter(|_| !map.is_some_and(is_later))
    }
}

impl BookmarkFile {
    /// `last_run` is the process that last wrote the watermark, if that was since the machine booted.
    pub fn open(
        root: &Path,
        (name, data): (&str, &Path),
        last_run: Option<RunId>,
        run: RunId,
    ) -> BookmarkFile {
        let mut found = Found::default();
        let mut open = || {
            let directory = private_directory(root)?;
            let path = directory.join(name);
            let file = File::options().write(true).create(true).truncate(false).open(&path)?;
            let (bytes, is_recent) = (fs::read(&path)?, !has_expired(&file.metadata()?));
            let trusted = last_run.filter(|_| is_recent).and_then(|run| decode(&bytes, run));
            if let Some((bookmark, last_run)) = trusted.zip(last_run) {
                // This process may be killed before it writes the watermark, or after. A failure only costs time.
                let endorsements = [last_run, run].map(|it| checksum(&encode(bookmark), it));
                let _ = file.write_all_at(endorsements.as_flattened(), ENDORSEMENTS_OFFSET as u64);
            }
            let (any, map_version) = (postcard::from_bytes(&bytes).ok(), map_version_in(&bytes));
            found = Found { trusted, any, map_version };
            tidy(&directory, &path);
            Ok((path, file, std::path::absolute(data)?))
        };
        let (file, data) = match open() {
            Ok((path, file, data)) => (Some((path, file)), Some(data)),
            Err(error) => {
                warn(root, &error);
                (None, None)
            }
        };
        BookmarkFile { file, unwritten_data_path: data, run, found }
    }

    pub fn found(&self) -> Found {
        self.found
    }

    /// After a failure the file may be behind. The error says that it could not be removed either.
    pub fn keep(&mut self, bookmark: Bookmark, map_version: u64) -> io::Result<()> {
        let Some((path, file)) = &self.file else { return Ok(()) };
        let mut bytes = encode(bookmark);
        bytes.extend(checksum(&bytes, self.run));
        bytes.extend(map_version.to_le_bytes());
        bytes.extend(checksum(&bytes, ANY_RUN));
        if let Some(data) = self.unwritten_data_path.take() {
            bytes.resize(PATH_OFFSET, 0);
            bytes.extend(data.as_os_str().as_bytes().iter().chain(&[0]));
        }
        let Err(error) = file.write_all_at(&bytes, 0) else { return Ok(()) };
        warn(path, &error);
        self.discard()
    }

    pub fn discard(&mut self) -> io::Result<()> {
        self.file.take().map_or(Ok(()), |(_, file)| file.set_len(0))
    }
}

/// Makes this user's directory.
fn private_directory(root: &Path) -> io::Result<PathBuf> {
    let user = rustix::process::geteuid().as_raw();
    let path = root.join(format!("waypoint-{user}"));
    let created = DirBuilder::new().mode(PRIVATE).create(&path);
    let found = fs::symlink_metadata(&path).map_err(|error| created.err().unwrap_or(error))?;
    if !found.is_dir() || found.uid() != user || found.mode() & 0o777 != PRIVATE {
        return Err(io::Error::other(format!("{} is not this user's alone", path.display())));
    }
    Ok(path)
}

/// Deletes the expired bookmarks of other nodes whose data directories are gone, whichever cluster left them.
fn tidy(directory: &Path, own: &Path) {
    let has_data = |file: &Path| {
        let bytes = fs::read(file).unwrap_or_default();
        let data = bytes.get(PATH_OFFSET..).and_then(|it| it.split(|byte| *byte == 0).next());
        data.is_some_and(|it| Path::new(OsStr::from_bytes(it)).try_exists().unwrap_or(true))
    };
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        let path = entry.path();
        if path != own && entry.metadata().is_ok_and(|it| has_expired(&it)) && !has_data(&path) {
            let _ = fs::remove_file(path);
        }
    }
}

fn has_expired(file: &Metadata) -> bool {
    let age = file.modified().map(|at| at.elapsed().unwrap_or_else(|ahead| ahead.duration()));
    !age.is_ok_and(|age| age <= AGE_MAX)
}

fn checksum(bytes: &[u8], run: RunId) -> [u8; 8] {
    XxHash3_64::oneshot_with_seed(run.0, bytes).to_le_bytes()
}

fn encode(bookmark: Bookmark) -> Vec<u8> {
    postcard::to_stdvec(&bookmark).expect("writing to a vector cannot fail")
}

/// The file is overwritten in place, so the end of a longer bookmark may follow the checksum.
fn decode(bytes: &[u8], run: RunId) -> Option<Bookmark> {
    let (bookmark, rest) = postcard::take_from_bytes(bytes).ok()?;
    let expected = checksum(&bytes[..bytes.len() - rest.len()], run);
    let endorsements = bytes.get(ENDORSEMENTS_OFFSET..).unwrap_or_default().chunks(expected.len());
    (rest.starts_with(&expected) || endorsements.take(2).any(|it| it == expected))
        .then_some(bookmark)
}

/// It follows the bookmark and its checksum, and has a checksum of its own that ties it to them.
fn map_version_in(bytes: &[u8]) -> Option<u64> {
    let (_, rest) = postcard::take_from_bytes::<Bookmark>(bytes).ok()?;
    let (version, rest) = rest.get(size_of::<u64>()..)?.split_first_chunk()?;
    let is_whole = rest.starts_with(&checksum(&bytes[..bytes.len() - rest.len()], ANY_RUN));
    is_whole.then(|| u64::from_le_bytes(*version))
}

fn warn(path: &Path, error: &io::Error) {
    tracing::warn!(
        event = "bookmark_unwritten",
        "cannot write in {}: {error}. If this node restarts just as a neighbour dies, the places \
         that they share will wait for that neighbour. Let it write there",
        path.display()
    );
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;
    use std::time::SystemTime;

    use super::*;

    /// Run 1 of the node "a" has left a bookmark at the path.
    fn machine() -> (tempfile::TempDir, PathBuf) {
        let root = tempfile::tempdir().unwrap();
        let mut file =
            BookmarkFile::open(root.path(), ("a", &root.path().join("data")), None, RunId(1));
        file.keep(postcard::from_bytes(&[7; 32]).unwrap(), 5).unwrap();
        assert!(is_found(root.path(), "a", Some(1)));
        (root, file.file.unwrap().0)
    }

    fn is_found(root: &Path, name: &str, last_run: Option<u64>) -> bool {
        find(root, name, last_run).trusted.is_some()
    }

    fn find(root: &Path, name: &str, last_run: Option<u64>) -> Found {
        BookmarkFile::open(root, (name, root), last_run.map(RunId), RunId(9)).found()
    }

    #[test]
    fn a_bookmark_counts_only_for_its_own_node_and_if_that_has_not_run_since() {
        let (root, _) = machine();
        assert!(!is_found(root.path(), "b", Some(1)));
        assert!(!is_found(root.path(), "a", Some(2)));
        assert!(!is_found(root.path(), "a", None));
    }

    #[test]
    fn a_bookmark_outlasts_processes_that_are_killed_before_they_keep_their_own() {
        let (root, _) = machine();
        let start = |last_run, run| {
            BookmarkFile::open(root.path(), ("a", root.path()), Some(RunId(last_run)), RunId(run))
        };
        // Runs 2 and 4 get as far as the watermark, and run 3 does not.
        for (last_run, run) in [(1, 2), (2, 3), (2, 4), (4, 5)] {
            assert!(start(last_run, run).found().trusted.is_some(), "run {run}");
        }
        // Run 6 could not reach the file, so no later one may vouch for that.
        assert!(start(6, 7).found().trusted.is_none() && start(7, 8).found().trusted.is_none());
    }

    #[test]
    fn a_bookmark_expires() {
        let (root, path) = machine();
        File::open(path).unwrap().set_modified(SystemTime::now() - 2 * AGE_MAX).unwrap();
        assert!(!is_found(root.path(), "a", Some(1)));
    }

    #[test]
    fn an_expired_bookmark_is_kept_as_evidence_for_as_long_as_its_data_directory() {
        let (root, path) = machine();
        fs::create_dir(root.path().join("data")).unwrap();
        File::open(&path).unwrap().set_modified(SystemTime::now() - 2 * AGE_MAX).unwrap();
        for name in ["b", "a", "a"] {
            let found = find(root.path(), name, Some(1));
            assert!(found.trusted.is_none() && found.any.is_some() == (name == "a"));
        }
        fs::remove_dir(root.path().join("data")).unwrap();
        find(root.path(), "b", None);
        assert!(!path.exists());
    }

    #[test]
    fn the_maps_version_is_forgotten_if_an_earlier_release_writes_over_its_bookmark() {
        let (root, path) = machine();
        assert_eq!(find(root.path(), "a", None).map_version, Some(5));
        File::options().write(true).open(path).unwrap().write_all_at(&[8], 0).unwrap();
        let found = find(root.path(), "a", None);
        assert!(found.any.is_some() && found.map_version.is_none());
    }

    #[test]
    fn a_directory_that_is_missing_or_open_to_others_is_done_without() {
        let (root, path) = machine();
        fs::set_permissions(path.parent().unwrap(), fs::Permissions::from_mode(0o777)).unwrap();
        assert!(!is_found(root.path(), "a", Some(1)));
        assert!(!is_found(&root.path().join("missing"), "a", Some(1)));
    }

    fn is_outdated_by_a_bookmark_of_release_03(format: u8) -> bool {
        let map = ClusterMap::new(vec![Default::default()], 1, 1);
        let map = ClusterMap { cluster_version: format, ..map }.encode();
        let stored = Stored { blobs: [(BlobKey::Map, map)].into(), ..Stored::default() };
        let any = postcard::from_bytes(&[0; ENDORSEMENTS_OFFSET]).ok();
        Found { any, ..Found::default() }.unless_before(&stored).is_some()
    }

    #[test]
    fn a_disk_in_a_later_format_is_newer_than_any_bookmark_of_release_03() {
        assert!(!is_outdated_by_a_bookmark_of_release_03(VERSION_14 + 1));
    }

    /// Nothing shows whether such a disk is an old copy, or has run elsewhere and come back.
    #[test]
    #[should_panic(expected = "the move halts")]
    fn known_issue_a_disk_in_the_format_of_release_03_moves_back_to_its_bookmark() {
        assert!(!is_outdated_by_a_bookmark_of_release_03(VERSION_14), "the move halts");
    }
}
