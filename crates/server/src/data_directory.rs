//! The directory that holds all of one node's state.
//!
//! ```text
//! identity.json   which node of which cluster this is, and its format; written before anything else
//! release         the binary that last started from this log
//! origin          shows whether these files are copies; see `watermark.rs`
//! log/            the shared log
//! store/          the replicas' states, as of their last checkpoints
//! damaged-1/      a log and a store that could not be trusted, kept unless the room is needed
//! lost/           what was left of places that were declared lost, kept until the operator deletes it
//! ```
//!
//! If two processes wrote one log, or a node ran on another node's log, committed data could be
//! lost. So a node refuses to start in either case, before it changes anything. It takes a kernel
//! lock on the directory itself, which needs no lock file and is released however the process ends.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;
use waypoint_engine::disk::{Trouble, read_all_uncached};

use crate::damage::CurrentCopies;
use crate::error::ServeError;

const IDENTITY_FILE: &str = "identity.json";
const IDENTITY_DRAFT_FILE: &str = "identity.json.new";
const RELEASE_FILE: &str = "release";
const LOG_DIRECTORY: &str = "log";
const STORE_DIRECTORY: &str = "store";

/// The newest version of the layout and of the log's contents.
pub const FORMAT: u32 = waypoint_place::VERSION as u32;
/// A directory has this one until its cluster is known to have a later one.
const BASE_FORMAT: u32 = waypoint_place::BASE_VERSION as u32;
/// A directory from before this one is raised at the start. See `stopped_upgrade.rs`.
const ROLLING_FORMAT_MIN: u32 = waypoint_place::VERSION_14 as u32;
/// That of the first release. Every format from this one on is opened.
pub const FORMAT_MIN: u32 = 12;

/// A process that was killed a moment ago holds its lock until the kernel has freed its memory.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// The contents of `identity.json`, which say which node of which cluster owns a data directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    format: u32,
    cluster: String,
    node: String,
    /// Distinguishes a damaged file from another node's file. Format 1 had no checksum.
    checksum: Option<String>,
}

impl Identity {
    pub fn new(cluster: String, node: String) -> Identity {
        Identity { format: 0, cluster, node, checksum: None }.in_format(BASE_FORMAT)
    }

    pub fn in_format(self, format: u32) -> Identity {
        let identity = Identity { format, ..self };
        Identity { checksum: Some(identity.right_checksum()), ..identity }
    }

    /// Returns `None` if the bytes are damaged.
    fn decode(bytes: &[u8]) -> Option<Identity> {
        let found: Identity = serde_json::from_slice(bytes).ok()?;
        let is_sound = match &found.checksum {
            Some(checksum) => *checksum == found.right_checksum(),
            None => found.format == 1,
        };
        is_sound.then_some(found)
    }

    fn right_checksum(&self) -> String {
        let Identity { format, cluster, node, .. } = self;
        checksum(&format!("{format} {cluster} {node}"))
    }
}

fn checksum(text: &str) -> String {
    format!("{:016x}", XxHash3_64::oneshot(text.as_bytes()))
}

/// This node's data directory. No other process can claim the directory until this value is
/// dropped.
#[derive(Debug)]
pub struct DataDirectory {
    path: PathBuf,
    locked: File,
    owner: u64,
    copies: CurrentCopies,
    /// What `identity.json` says. It is locked while that file is replaced.
    identity: Mutex<Identity>,
    /// The identity to write in place of an older release's, once all that release's data has been read.
    upgraded_identity: Option<Identity>,
}

/// Whether other nodes have replicas of every place on this node. If they do not, a damaged log
/// must not be set aside, because the node could not recover its contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Copies {
    Elsewhere,
    OnlyHere,
}

impl DataDirectory {
    /// Locks the directory, and makes it this node's if it is missing or holds no node's state.
    pub fn claim(
        path: &Path,
        identity: &Identity,
        copies: Copies,
    ) -> Result<DataDirectory, ServeError> {
        let unusable = |source| ServeError::DataUnusable { path: path.to_owned(), source };
        create_durably(path).map_err(unusable)?;
        let locked = File::open(path).map_err(unusable)?;
        if !lock(&locked).map_err(unusable)? {
            return Err(ServeError::DataInUse { path: path.to_owned() });
        }

        let owner =
            XxHash3_64::oneshot(format!("{} {}", identity.cluster, identity.node).as_bytes());
        let mut directory = DataDirectory {
            path: path.to_owned(),
            locked,
            owner,
            copies: copies.into(),
            identity: identity.clone().into(),
            upgraded_identity: None,
        };
        let found = match fs::read(path.join(IDENTITY_FILE)) {
            Ok(bytes) => Identity::decode(&bytes),
            Err(error) if Trouble::of(&error) == Trouble::Damage => None,
            Err(error) => return Err(unusable(error)),
        };
        if let Some(found) = found {
            let is_old = found.format < identity.format.min(ROLLING_FORMAT_MIN);
            directory.upgraded_identity = is_old.then(|| identity.clone());
            *directory.identity.get_mut() = found.clone();
            directory.check_identity(found, identity)?;
        } else {
            // The log may belong to another node, so it must be moved before this node's identity
            // is written.
            if directory.log_path().exists() {
                directory.set_log_aside("identity.json is missing or damaged", |_| ())?;
            }
            directory.write_identity(identity).map_err(unusable)?;
        }
        create_durably(&directory.log_path()).map_err(unusable)?;
        Ok(directory)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn log_path(&self) -> PathBuf {
        self.path.join(LOG_DIRECTORY)
    }

    pub fn store_path(&self) -> PathBuf {
        self.path.join(STORE_DIRECTORY)
    }

    /// A number that stands for this node of this cluster.
    pub fn owner(&self) -> u64 {
        self.owner
    }

    pub fn copies(&self) -> CurrentCopies {
        self.copies.clone()
    }

    /// Raises the directory's format, after which an older release refuses it. Call this when all the data has been
    /// read, and before anything of the new format is written.
    pub fn finish_upgrade(&self) -> Result<(), ServeError> {
        let Some(identity) = &self.upgraded_identity else { return Ok(()) };
        self.upgrade(identity)
            .map_err(|source| ServeError::DataUnusable { path: self.path.clone(), source })
    }

    /// The same for a running node, whose cluster has switched to this format.
    pub fn raise_format(&self, format: u32) -> io::Result<()> {
        let found = self.identity.lock().clone();
        if found.format < format { self.upgrade(&found.in_format(format)) } else { Ok(()) }
    }

    /// Writes `identity.json` again if the disk has damaged it, because a start would then set all the data aside.
    pub fn repair_identity(&self) -> io::Result<()> {
        let identity = self.identity.lock();
        let is_damaged = match read_all_uncached(&self.path.join(IDENTITY_FILE)) {
            Ok(bytes) => Identity::decode(&bytes).is_none(),
            // `disown` removes it on purpose.
            Err(error) => {
                error.kind() != ErrorKind::NotFound && Trouble::of(&error) == Trouble::Damage
            }
        };
        if !is_damaged {
            return Ok(());
        }
        tracing::error!(
            event = "identity_damaged",
            "{IDENTITY_FILE} is damaged, and is written again. Check the disk"
        );
        self.replace_identity_file(&identity)
    }

    fn upgrade(&self, identity: &Identity) -> io::Result<()> {
        self.write_identity(identity)?;
        tracing::info!(
            event = "data_upgraded",
            "this node's data now has format {}, which earlier releases cannot open",
            identity.format
        );
        Ok(())
    }

    /// Records which release is running on this log. The record is only a hint, so it is not
    /// synced, and a failure to write it (on a full disk, for example) is ignored.
    pub fn note_release(&self, release: &str) {
        if self.last_release().as_deref() != Some(release) {
            let line = format!("{release} {}\n", checksum(release));
            let _ = fs::write(self.path.join(RELEASE_FILE), line);
        }
    }

    pub fn is_new_release(&self, release: &str) -> bool {
        self.last_release().is_some_and(|last| last != release)
    }

    fn last_release(&self) -> Option<String> {
        let earlier = || self.upgraded_identity.as_ref().map(|_| "an earlier release".to_owned());
        self.noted_release().or_else(earlier)
    }

    fn noted_release(&self) -> Option<String> {
        let line = fs::read_to_string(self.path.join(RELEASE_FILE)).ok()?;
        let (release, sum) = line.trim_end().rsplit_once(' ')?;
        (sum == checksum(release)).then(|| release.to_owned())
    }

    /// Fails if a different release was the last to run on this log.
    ///
    /// Call this before setting aside a log whose checksums are right but whose contents cannot be
    /// used. To a new release, a format change that was given no new version number looks just like
    /// damage. Without this check, a rolling upgrade would then set aside the log of every node in
    /// turn.
    pub fn check_release(&self, release: &str, reason: &str) -> Result<(), ServeError> {
        let Some(release) = self.last_release().filter(|last| last != release) else {
            return Ok(());
        };
        let (path, reason) = (self.path.clone(), reason.to_owned());
        Err(ServeError::DataOfAnotherRelease { path, release, reason })
    }

    /// Moves the log and the store to a `damaged-N` directory and creates an empty log. Nothing is deleted,
    /// because this may be the best remaining copy if the other replicas are damaged too.
    /// `mark` is given that directory before the new log is made, for which there may be no room.
    pub fn set_log_aside(&self, reason: &str, mark: fn(&Path)) -> Result<(), ServeError> {
        if !self.copies.are_elsewhere() {
            let (path, reason) = (self.path.clone(), reason.to_owned());
            return Err(ServeError::OnlyCopyDamaged { path, reason });
        }
        let unusable = |source| ServeError::DataUnusable { path: self.path.clone(), source };
        let mut paths = (1..=u32::MAX).map(|number| self.path.join(format!("damaged-{number}")));
        let aside = paths.find(|path| !path.exists()).unwrap_or_default();
        fs::rename(self.log_path(), &aside).map_err(unusable)?;
        mark(&aside);
        // If the node stops here, its next start finds a store without a log, and sets that aside too.
        if self.store_path().exists() {
            fs::rename(self.store_path(), aside.join(STORE_DIRECTORY)).map_err(unusable)?;
        }
        tracing::error!(
            event = "log_set_aside",
            "this node's data cannot be trusted: {reason}. It has been moved to {}, and it will \
             catch up from the other replicas. Check the disk, and delete that directory once the \
             node has recovered",
            aside.display()
        );
        create_durably(&self.log_path()).map_err(unusable)
    }

    pub fn has_set_a_log_aside(&self) -> bool {
        self.path.join("damaged-1").exists()
    }

    fn check_identity(&self, found: Identity, expected: &Identity) -> Result<(), ServeError> {
        let path = self.path.clone();
        if found.cluster != expected.cluster {
            return Err(ServeError::DataOfAnotherCluster { path, cluster: found.cluster });
        }
        if found.node != expected.node {
            return Err(ServeError::DataOfAnotherNode { path, node: found.node });
        }
        if !(FORMAT_MIN..=FORMAT).contains(&found.format) {
            return Err(ServeError::DataOfAnotherVersion { path, format: found.format });
        }
        Ok(())
    }

    fn write_identity(&self, identity: &Identity) -> io::Result<()> {
        let mut current = self.identity.lock();
        self.replace_identity_file(identity).map(|()| *current = identity.clone())
    }

    /// Writes a temporary file and renames it, so that a power cut leaves the whole identity or
    /// none.
    fn replace_identity_file(&self, identity: &Identity) -> io::Result<()> {
        let draft_path = self.path.join(IDENTITY_DRAFT_FILE);
        let mut draft = File::create(&draft_path)?;
        writeln!(draft, "{}", serde_json::to_string(identity)?)?;
        draft.sync_all()?;
        fs::rename(draft_path, self.path.join(IDENTITY_FILE))?;
        self.locked.sync_all()
    }
}

/// The format of the directory, if it has one.
pub fn format_of(path: &Path) -> Option<u32> {
    Some(Identity::decode(&fs::read(path.join(IDENTITY_FILE)).ok()?)?.format)
}

/// Makes the next start set the log aside. A running node cannot do that, because it has the log open.
pub fn disown(path: &Path) -> io::Result<()> {
    fs::remove_file(path.join(IDENTITY_FILE))?;
    File::open(path)?.sync_all()
}

/// Returns false if another process keeps the lock.
fn lock(directory: &File) -> io::Result<bool> {
    let started = Instant::now();
    loop {
        match directory.try_lock() {
            Ok(()) => return Ok(true),
            Err(TryLockError::Error(error)) => return Err(error),
            Err(TryLockError::WouldBlock) if started.elapsed() > LOCK_TIMEOUT => return Ok(false),
            Err(TryLockError::WouldBlock) => thread::sleep(LOCK_RETRY_INTERVAL),
        }
    }
}

/// Creates a directory and those above it. A synced file is still lost in a power cut if the entry
/// of a directory on its path was not synced.
pub fn create_durably(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_durably(parent)?;
    fs::create_dir_all(&path)?;
    File::open(parent)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn claim(path: &Path, cluster: &str, node: &str) -> Result<DataDirectory, ServeError> {
        DataDirectory::claim(path, &Identity::new(cluster.into(), node.into()), Copies::Elsewhere)
    }

    #[test]
    fn a_directory_serves_one_process_at_a_time() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("deep/n0");
        let first = claim(&path, "c", "n0").unwrap();
        assert!(matches!(claim(&path, "c", "n0"), Err(ServeError::DataInUse { .. })));
        drop(first);
        claim(&path, "c", "n0").unwrap();
    }

    #[test]
    fn a_strangers_directory_is_refused_and_left_as_it_was() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path();
        drop(claim(path, "c", "n0").unwrap());
        assert!(matches!(claim(path, "d", "n0"), Err(ServeError::DataOfAnotherCluster { .. })));
        assert!(matches!(claim(path, "c", "n1"), Err(ServeError::DataOfAnotherNode { .. })));
        drop(claim(path, "c", "n0").unwrap());
    }

    #[test]
    fn another_format_is_refused_and_left_as_it_was() {
        let root = tempfile::tempdir().unwrap();
        let data = claim(root.path(), "c", "n0").unwrap();
        let mut newer = Identity { format: FORMAT + 1, ..Identity::new("c".into(), "n0".into()) };
        newer.checksum = Some(newer.right_checksum());
        data.write_identity(&newer).unwrap();
        drop(data);
        let refusal = claim(root.path(), "c", "n0");
        assert!(matches!(refusal, Err(ServeError::DataOfAnotherVersion { .. })));
        assert!(!root.path().join("damaged-1").exists());
    }

    #[test]
    fn an_older_format_is_never_called_damaged_and_is_raised_only_on_request() {
        let root = tempfile::tempdir().unwrap();
        let mut older = Identity { format: FORMAT_MIN, ..Identity::new("c".into(), "n0".into()) };
        older.checksum = Some(older.right_checksum());
        claim(root.path(), "c", "n0").unwrap().write_identity(&older).unwrap();
        let stored = || Identity::decode(&fs::read(root.path().join(IDENTITY_FILE)).unwrap());

        // The file `release` is not synced, so it may be missing, as it is here.
        let data = claim(root.path(), "c", "n0").unwrap();
        assert!(data.is_new_release("new") && data.check_release("new", "").is_err());
        assert_eq!(stored(), Some(older));
        data.finish_upgrade().unwrap();
        assert_eq!(stored(), Some(Identity::new("c".into(), "n0".into())));
    }

    #[test]
    fn only_the_release_that_last_ran_may_call_a_log_damaged() {
        let root = tempfile::tempdir().unwrap();
        let data = claim(root.path(), "c", "n0").unwrap();
        data.note_release("old");
        data.check_release("old", "").unwrap();
        let refusal = data.check_release("new", "");
        assert!(matches!(refusal, Err(ServeError::DataOfAnotherRelease { .. })));
        // A damaged `release` file must not prevent a node from recovering.
        let hint = root.path().join(RELEASE_FILE);
        fs::write(&hint, fs::read_to_string(&hint).unwrap().replace("old", "odd")).unwrap();
        data.check_release("old", "").unwrap();
    }

    #[test]
    fn a_log_without_a_sound_identity_is_set_aside() {
        let root = tempfile::tempdir().unwrap();
        let (path, identity) = (root.path(), root.path().join(IDENTITY_FILE));
        fs::write(claim(path, "c", "n0").unwrap().log_path().join("file"), "").unwrap();
        fs::write(&identity, fs::read_to_string(&identity).unwrap().replace("n0", "n1")).unwrap();
        assert!(!claim(path, "c", "n0").unwrap().log_path().join("file").exists());
        fs::remove_file(identity).unwrap();
        let alone =
            DataDirectory::claim(path, &Identity::new("c".into(), "n0".into()), Copies::OnlyHere);
        assert!(matches!(alone, Err(ServeError::OnlyCopyDamaged { .. })));
        drop(claim(path, "c", "n0").unwrap());
        assert!(path.join("damaged-1/file").exists() && path.join("damaged-2").exists());
    }
}
