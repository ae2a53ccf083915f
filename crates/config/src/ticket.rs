//! The *ticket*: a file that lets the operator found a new cluster, once.
//!
//! `init` writes into it the file's own inode and time of birth, and the inode of the cluster's directory. No copy
//! has those, so the copies that go to the nodes, or into an archive, found nothing. To use the ticket is to replace
//! it with the cluster's first map, which names the founders' disks. From then on it can only give that same map to
//! those same disks. It is deleted once they have it.
//!
//! An image of the whole disk does bring an unused ticket back. So `init` also leaves its *stub*, an empty file in the
//! kernel's memory, which goes when the ticket is used. Without the stub, only `cluster found` uses the ticket.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use waypoint_map::ClusterMap;

use crate::files::{self, SECRET};
use crate::{Backup, Cluster, Error, WaitingHook};

/// Its files last until a reboot, and are in no image of a disk.
const SHARED_MEMORY: &str = "/dev/shm";

pub enum Ticket {
    Unused,
    Used(Box<ClusterMap>),
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Contents {
    Unused { inodes: [u64; 2], born_at: Option<SystemTime> },
    Used(Box<ClusterMap>),
}

impl Contents {
    fn to_json(&self) -> String {
        serde_json::to_string(self).expect("a ticket is plain data") + "\n"
    }
}

impl Cluster {
    pub(crate) fn write_ticket(&self) -> Result<(), Error> {
        let path = self.layout.ticket();
        files::create(&path, SECRET, "")?;
        let written = fs::write(&path, self.unused_ticket()?.to_json());
        let synced = written.and_then(|()| fs::File::open(&path)?.sync_all());
        synced.map_err(|cause| Error::io("write", &path, cause))?;
        // Without it, the first command says what to do.
        let _ = files::create(&self.ticket_stub(), SECRET, "");
        Ok(())
    }

    fn ticket_stub(&self) -> PathBuf {
        Path::new(SHARED_MEMORY).join(format!("waypoint-{}.ticket", self.id()))
    }

    /// Whether this machine knows that the ticket has never been used. Any user can make a file of that name.
    pub fn has_ticket_stub(&self) -> bool {
        let owner = |path| fs::symlink_metadata(path).map(|it| it.uid()).ok();
        owner(self.ticket_stub()).is_some_and(|it| Some(it) == owner(self.layout.ticket()))
    }

    pub fn discard_ticket_stub(&self) {
        let _ = fs::remove_file(self.ticket_stub());
    }

    /// What the file holds if it is the one that `init` wrote.
    fn unused_ticket(&self) -> Result<Contents, Error> {
        let stat =
            |path: PathBuf| fs::metadata(&path).map_err(|cause| Error::io("read", &path, cause));
        let (file, folder) = (stat(self.layout.ticket())?, stat(self.dir().to_owned())?);
        Ok(Contents::Unused { inodes: [file.ino(), folder.ino()], born_at: file.created().ok() })
    }

    /// `None` if the cluster has been founded, or cannot be from this directory.
    pub fn ticket(&self) -> Result<Option<Ticket>, Error> {
        if !self.layout.ticket().exists() {
            return Ok(None);
        }
        let _lock = files::lock(self.dir())?;
        self.read_ticket()
    }

    fn read_ticket(&self) -> Result<Option<Ticket>, Error> {
        let path = self.layout.ticket();
        let json = match fs::read(&path) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.map_err(|cause| Error::io("read", &path, cause))?,
        };
        match serde_json::from_slice(&json).map_err(|error| Error::damaged(&path, error))? {
            // The command that used it may have been killed before that was durable.
            Contents::Used(map) => {
                files::sync_directory(&self.layout.credentials())?;
                self.discard_ticket_stub();
                Ok(Some(Ticket::Used(map)))
            }
            unused => Ok((unused == self.unused_ticket()?).then_some(Ticket::Unused)),
        }
    }

    /// Durably makes this the cluster's first map, unless the ticket has been used already.
    pub fn use_ticket(&self, first_map: ClusterMap) -> Result<(), Error> {
        let _lock = files::lock(self.dir())?;
        if let Some(Ticket::Unused) = self.read_ticket()? {
            let used = Contents::Used(Box::new(first_map));
            files::replace(&self.layout.ticket(), SECRET, &used.to_json())?;
        }
        Ok(())
    }

    /// The backup that the nodes of a restored cluster are to load, once they have been founded.
    pub async fn backup_to_load(&self, on_waiting: WaitingHook) -> Result<Backup, Error> {
        Backup::kept_in(&self.layout.restore(), on_waiting).await
    }

    /// Deletes the ticket, and the backup that came with it. If that fails, the next command tries again.
    pub fn discard_ticket(&self) {
        let _lock = files::lock(self.dir());
        // Only the ticket still says that the cluster was restored, so it goes last.
        if matches!(self.read_ticket(), Ok(Some(Ticket::Used(map))) if map.is_loading())
            && fs::remove_dir_all(self.layout.restore())
                .is_err_and(|it| it.kind() != ErrorKind::NotFound)
        {
            return;
        }
        self.discard_ticket_stub();
        let _ = fs::remove_file(self.layout.ticket());
    }
}
