//! Reading and checking a backup.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use waypoint_map::ClusterMap;
use waypoint_place::{LOAD_BYTES_MAX, PIECE_BYTES};

use super::manifest::{Listed, Manifest};
use super::store::{Location, Store, WaitingHook};
use super::tasks::{in_a_task, on_a_thread};
use super::{MANIFEST, Part};
use crate::Error;

/// The most that is read at once. A place loads as much with one request.
pub const SPAN_BYTES: usize = LOAD_BYTES_MAX;
const READS_AT_ONCE: usize = 16;
/// That of 10 TB is smaller.
const MANIFEST_BYTES_MAX: u64 = 1 << 30;

/// A backup whose manifest and map are sound. [`Backup::verify`] checks the rest.
pub struct Backup {
    pub(super) location: Location,
    pub(super) manifest: Manifest,
    store: Arc<dyn Store>,
    map: ClusterMap,
}

/// A file that has the size which the manifest gives.
#[derive(Clone)]
pub struct BackupFile {
    store: Arc<dyn Store>,
    name: String,
    checksums: Arc<[String]>,
    pub size_bytes: u64,
}

pub(super) fn damaged(path: &Path, reason: impl ToString) -> Error {
    Error::DamagedBackup { path: path.to_owned(), reason: reason.to_string() }
}

impl Backup {
    pub async fn open(location: &Location, on_waiting: WaitingHook) -> Result<Backup, Error> {
        let store = location.open(on_waiting)?;
        let path = store.path(MANIFEST);
        let bytes = match store.size(MANIFEST).await? {
            None => return Err(Error::NoBackup(path)),
            Some(size @ 1..=MANIFEST_BYTES_MAX) => store.read(MANIFEST, 0..size).await?,
            Some(size) => return Err(damaged(&path, format!("it has {size} bytes"))),
        };
        let manifest = Manifest::decode(&bytes).map_err(|reason| damaged(&path, reason))?;
        let check_format = |format| match format > waypoint_place::VERSION {
            true => Err(Error::LaterBackup { path: location.to_string().into(), format }),
            false => Ok(()),
        };
        check_format(manifest.format)?;
        let file = BackupFile::open(&store, &manifest, &Part::Map.name()).await?;
        let map = ClusterMap::decode(&file.read_all().await?);
        let map = map.ok_or_else(|| damaged(&store.path(&file.name), "it holds no map"))?;
        check_format(map.cluster_version)?;
        Ok(Backup { location: location.clone(), manifest, store, map })
    }

    pub fn map(&self) -> &ClusterMap {
        &self.map
    }

    /// The cluster that it was taken from.
    pub(crate) fn cluster(&self) -> Result<crate::ClusterId, Error> {
        let id = self.manifest.cluster.clone().try_into();
        id.map_err(|error| damaged(&self.store.path(MANIFEST), error))
    }

    pub fn began_at(&self) -> &str {
        &self.manifest.began_at
    }

    pub fn size_bytes(&self) -> u64 {
        self.manifest.files.values().fold(0, |sum, file| sum.saturating_add(file.bytes))
    }

    pub async fn file(&self, part: Part<'_>) -> Result<BackupFile, Error> {
        BackupFile::open(&self.store, &self.manifest, &part.name()).await
    }

    /// The programs that a place needs.
    pub fn programs_of(&self, place: u32) -> Result<&[String], Error> {
        Ok(&listed(&*self.store, &self.manifest, &Part::Place(place).name())?.programs)
    }

    /// Reads every byte, and reports the size of each read to `on_read`.
    pub async fn verify(&self, on_read: impl Fn(u64)) -> Result<(), Error> {
        let open = |name| BackupFile::open(&self.store, &self.manifest, name);
        let names = self.manifest.files.keys().map(String::as_str);
        let files = stream::iter(names).map(open).buffered(READS_AT_ONCE);
        let files: Vec<BackupFile> = files.try_collect().await?;
        let spans = files.iter().flat_map(|file| file.offsets().map(|at| file.read_span(at)));
        let mut spans = stream::iter(spans).buffered(READS_AT_ONCE);
        while let Some((bytes, _)) = spans.try_next().await? {
            on_read(bytes.len() as u64);
        }
        for place in self.map.directory().living() {
            for program in self.programs_of(place.0)? {
                listed(&*self.store, &self.manifest, &Part::Program(program).name())?;
            }
        }
        Ok(())
    }
}

fn listed<'a>(store: &dyn Store, manifest: &'a Manifest, name: &str) -> Result<&'a Listed, Error> {
    let unlisted = || damaged(&store.path(name), "the manifest does not list it");
    manifest.files.get(name).ok_or_else(unlisted)
}

impl BackupFile {
    async fn open(
        store: &Arc<dyn Store>,
        manifest: &Manifest,
        name: &str,
    ) -> Result<BackupFile, Error> {
        let (listed, path) = (listed(&**store, manifest, name)?, store.path(name));
        let size_bytes = store.size(name).await?.ok_or_else(|| damaged(&path, "it is missing"))?;
        if size_bytes != listed.bytes {
            return Err(damaged(&path, format!("it has {size_bytes} bytes, not {}", listed.bytes)));
        }
        let checksums = listed.pieces.as_slice().into();
        Ok(BackupFile { store: store.clone(), name: name.to_owned(), checksums, size_bytes })
    }

    fn offsets(&self) -> impl Iterator<Item = u64> + use<> {
        (0..self.size_bytes).step_by(SPAN_BYTES)
    }

    /// Up to [`SPAN_BYTES`] from the start of a piece, and their hash. At the end of the file there are none.
    /// The read begins at once.
    pub fn read_span(
        &self,
        offset: u64,
    ) -> impl Future<Output = Result<(Bytes, blake3::Hash), Error>> + use<> {
        let file = self.clone();
        in_a_task(async move {
            let range = offset..file.size_bytes.min(offset.saturating_add(SPAN_BYTES as u64));
            let bytes = match range.is_empty() {
                true => Bytes::new(),
                false => file.store.read(&file.name, range).await?,
            };
            on_a_thread(move || file.check(offset, &bytes).map(|hash| (bytes, hash))).await
        })
    }

    fn check(&self, offset: u64, bytes: &[u8]) -> Result<blake3::Hash, Error> {
        for (at, piece) in (offset..).step_by(PIECE_BYTES).zip(bytes.chunks(PIECE_BYTES)) {
            let checksum = blake3::hash(piece).to_string();
            if self.checksums.get(at as usize / PIECE_BYTES) != Some(&checksum) {
                let reason = format!("the piece at byte {at} has the wrong checksum");
                return Err(damaged(&self.store.path(&self.name), reason));
            }
        }
        Ok(blake3::hash(bytes))
    }

    pub async fn read_all(&self) -> Result<Vec<u8>, Error> {
        let mut bytes = Vec::new();
        for offset in self.offsets() {
            bytes.extend_from_slice(&self.read_span(offset).await?.0);
        }
        Ok(bytes)
    }
}
