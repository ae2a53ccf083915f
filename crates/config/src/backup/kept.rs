//! What a restored cluster's directory keeps of its backup, until the nodes have loaded that: a copy of a folder, or
//! the address of one in a bucket.

use std::path::Path;

use serde::{Deserialize, Serialize};

use super::folder::Folder;
use super::read::damaged;
use super::store::{Location, WaitingHook};
use super::{Backup, MANIFEST};
use crate::Error;
use crate::files::{self, SECRET};

const SOURCE: &str = "source.json";

#[derive(Serialize, Deserialize)]
struct Source {
    url: String,
    /// The hash of the manifest. The cluster was made for that backup, and not for a later one at the same address.
    manifest: String,
}

impl Backup {
    /// `root` is a new directory.
    pub(crate) fn keep_in(&self, root: &Path) -> Result<(), Error> {
        match &self.location {
            Location::Folder(from) => Folder { root: from.clone() }
                .copy_to(&Folder { root: root.to_owned() }, &self.manifest),
            Location::Bucket(url) => {
                let source = Source { url: url.to_string(), manifest: self.manifest_hash() };
                let json = serde_json::to_string(&source).expect("a source is plain data");
                std::fs::create_dir(root).map_err(|cause| Error::io("create", root, cause))?;
                files::create(&root.join(SOURCE), SECRET, &(json + "\n"))?;
                files::sync_directory(root)
            }
        }
    }

    pub(crate) async fn kept_in(root: &Path, on_waiting: WaitingHook) -> Result<Backup, Error> {
        let path = root.join(SOURCE);
        if !path.exists() {
            return Backup::open(&Location::Folder(root.to_owned()), on_waiting).await;
        }
        let source: Source =
            serde_json::from_slice(&files::read(&path)?).map_err(|it| Error::damaged(&path, it))?;
        let url = source.url.parse().map_err(|it| Error::damaged(&path, it))?;
        let backup = Backup::open(&Location::Bucket(url), on_waiting).await?;
        if backup.manifest_hash() != source.manifest {
            let reason = "another backup has taken its place since `cluster restore`";
            return Err(damaged(&Path::new(&source.url).join(MANIFEST), reason));
        }
        Ok(backup)
    }

    fn manifest_hash(&self) -> String {
        blake3::hash(self.manifest.encode().as_bytes()).to_string()
    }
}
