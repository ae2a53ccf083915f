//! Reading and checking a backup's directory.
//!
//! Every read goes to the disk, because the page cache may have a sound copy of a file that the disk has spoilt.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use waypoint_engine::disk::{Trouble, read_all_uncached, read_uncached};
use waypoint_map::ClusterMap;
use waypoint_place::PIECE_BYTES;

use super::manifest::Manifest;
use super::{BackupWriter, MANIFEST, Part};
use crate::Error;

/// So many threads check a large file.
const CHECKERS_MAX: usize = 4;

/// A backup whose manifest and map are sound. [`Backup::verify`] checks the rest.
pub struct Backup {
    root: PathBuf,
    manifest: Manifest,
    map: ClusterMap,
}

pub struct BackupFile {
    path: PathBuf,
    checksums: Vec<String>,
    pub size_bytes: u64,
    /// For a place, the programs that it needs.
    pub programs: Vec<String>,
}

fn damaged(path: &Path, reason: impl ToString) -> Error {
    Error::DamagedBackup { path: path.to_owned(), reason: reason.to_string() }
}

/// A copy that has just been made may not have reached the disk yet.
fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_data().or_else(|error| match Trouble::of(&error) {
        Trouble::Damage | Trouble::NoRoom => Err(error),
        // Read-only media refuse it.
        Trouble::OutOfFiles | Trouble::Other => Ok(()),
    })
}

impl Backup {
    pub fn open(root: &Path) -> Result<Backup, Error> {
        let path = root.join(MANIFEST);
        let bytes = sync(&path).and_then(|()| read_all_uncached(&path));
        let bytes = bytes.map_err(|cause| match cause.kind() {
            ErrorKind::NotFound | ErrorKind::NotADirectory => Error::NoBackup(path.clone()),
            _ => Error::io("read", &path, cause),
        })?;
        let manifest = Manifest::decode(&bytes).map_err(|reason| damaged(&path, reason))?;
        let check_format = |format| match format > waypoint_place::VERSION {
            true => Err(Error::LaterBackup { path: root.to_owned(), format }),
            false => Ok(()),
        };
        check_format(manifest.format)?;
        let file = BackupFile::open(root, &manifest, &Part::Map.name())?;
        let map = ClusterMap::decode(&file.read_all()?);
        let map = map.ok_or_else(|| damaged(&file.path, "it holds no map"))?;
        check_format(map.cluster_version)?;
        Ok(Backup { root: root.to_owned(), manifest, map })
    }

    pub fn map(&self) -> &ClusterMap {
        &self.map
    }

    /// The cluster that it was taken from.
    pub(crate) fn cluster(&self) -> Result<crate::ClusterId, Error> {
        let id = self.manifest.cluster.clone().try_into();
        id.map_err(|error| damaged(&self.root.join(MANIFEST), error))
    }

    pub fn began_at(&self) -> &str {
        &self.manifest.began_at
    }

    pub fn size_bytes(&self) -> u64 {
        self.manifest.files.values().fold(0, |sum, file| sum.saturating_add(file.bytes))
    }

    pub fn file(&self, part: Part<'_>) -> Result<BackupFile, Error> {
        BackupFile::open(&self.root, &self.manifest, &part.name())
    }

    /// Reads every piece, and reports the size of each to `on_read`.
    pub fn verify(&self, on_read: impl Fn(u64) + Sync) -> Result<(), Error> {
        for name in self.manifest.files.keys() {
            let file = BackupFile::open(&self.root, &self.manifest, name)?;
            let check = |first| {
                let mut offsets = file.offsets().skip(first).step_by(CHECKERS_MAX);
                offsets.try_for_each(|at| file.read_piece(at).map(|it| on_read(it.0.len() as u64)))
            };
            std::thread::scope(|threads| {
                let others = 1..file.offsets().take(CHECKERS_MAX).count();
                let others =
                    Vec::from_iter(others.map(|first| threads.spawn(move || check(first))));
                check(0)?;
                others.into_iter().try_for_each(|it| it.join().expect("a check does not panic"))
            })?;
        }
        for place in self.map.directory().living() {
            for program in &self.file(Part::Place(place.0))?.programs {
                self.file(Part::Program(program))?;
            }
        }
        Ok(())
    }

    /// Makes a copy in a new directory. On the same file system, the two share their files.
    pub(crate) fn copy_to(&self, root: &Path) -> Result<(), Error> {
        let writer = BackupWriter::create(root)?;
        for name in self.manifest.files.keys() {
            let (from, to) = (self.root.join(name), root.join(name));
            let copy = |_| fs::copy(&from, &to).and_then(|_| File::open(&to)?.sync_all());
            let linked = fs::canonicalize(&from).and_then(|from| fs::hard_link(from, &to));
            linked.or_else(copy).map_err(|cause| Error::io("write", &to, cause))?;
        }
        writer.seal(&self.manifest)
    }
}

impl BackupFile {
    fn open(root: &Path, manifest: &Manifest, name: &str) -> Result<BackupFile, Error> {
        let path = root.join(name);
        let listed = manifest.files.get(name);
        let listed = listed.ok_or_else(|| damaged(&path, "the manifest does not list it"))?;
        let opened = fs::metadata(&path).and_then(|it| match it.is_file() {
            true => sync(&path).map(|()| it.len()),
            false => Err(ErrorKind::NotFound.into()),
        });
        let size_bytes = opened.map_err(|cause| match cause.kind() {
            ErrorKind::NotFound => damaged(&path, "it is missing"),
            _ => Error::io("read", &path, cause),
        })?;
        if size_bytes != listed.bytes {
            return Err(damaged(&path, format!("it has {size_bytes} bytes, not {}", listed.bytes)));
        }
        let (checksums, programs) = (listed.pieces.clone(), listed.programs.clone());
        Ok(BackupFile { path, checksums, size_bytes, programs })
    }

    fn offsets(&self) -> impl Iterator<Item = u64> + use<> {
        (0..self.size_bytes).step_by(PIECE_BYTES)
    }

    /// The piece that begins at this offset, and its checksum. At the end of the file it is empty.
    pub fn read_piece(&self, offset: u64) -> Result<(Vec<u8>, String), Error> {
        let size = self.size_bytes.saturating_sub(offset).min(PIECE_BYTES as u64);
        let mut piece = vec![0; size as usize];
        let read = read_uncached(&self.path, offset, &mut piece);
        read.map_err(|cause| Error::io("read", &self.path, cause))?;
        let checksum = blake3::hash(&piece).to_string();
        if size > 0 && self.checksums.get(offset as usize / PIECE_BYTES) != Some(&checksum) {
            let reason = format!("the piece at byte {offset} has the wrong checksum");
            return Err(damaged(&self.path, reason));
        }
        Ok((piece, checksum))
    }

    pub fn read_all(&self) -> Result<Vec<u8>, Error> {
        let mut bytes = Vec::new();
        for offset in self.offsets() {
            bytes.extend(self.read_piece(offset)?.0);
        }
        Ok(bytes)
    }
}
