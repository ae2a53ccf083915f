//! A backup in a directory on this machine.
//!
//! Every read goes to the disk, because the page cache may have a sound copy of a file that the disk has spoilt.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::future::{BoxFuture, FutureExt};
use waypoint_engine::disk::{Trouble, read_uncached};

use super::manifest::Manifest;
use super::store::{Store, Upload, changed};
use super::tasks::on_a_thread;
use super::{FOLDERS, MANIFEST, Part};
use crate::Error;
use crate::files::{self, SECRET, SECRET_DIRECTORY};

pub(super) struct Folder {
    pub root: PathBuf,
}

struct FileUpload {
    path: PathBuf,
    file: Arc<File>,
    /// Each piece is written while the caller gets the next.
    writing: Option<BoxFuture<'static, io::Result<()>>>,
}

impl Folder {
    /// Makes a copy in a new directory. On the same file system, the two share their files.
    pub fn copy_to(&self, copy: &Folder, manifest: &Manifest) -> Result<(), Error> {
        copy.make_folders()?;
        for name in manifest.files.keys() {
            let (from, to) = (self.path(name), copy.path(name));
            let copy = |_| fs::copy(&from, &to).and_then(|_| File::open(&to)?.sync_all());
            let linked = fs::canonicalize(&from).and_then(|from| fs::hard_link(from, &to));
            linked.or_else(copy).map_err(|cause| Error::io("write", &to, cause))?;
        }
        copy.write_manifest(&manifest.encode())
    }

    fn make_folders(&self) -> Result<(), Error> {
        if !files::is_new_or_empty(&self.root)? {
            return Err(Error::BackupExists(self.root.clone()));
        }
        FOLDERS.map(|folder| self.path(folder)).iter().try_for_each(|path| {
            let created = DirBuilder::new().mode(SECRET_DIRECTORY).create(path);
            created.map_err(|cause| Error::io("create", path, cause))
        })
    }

    fn write_manifest(&self, manifest: &str) -> Result<(), Error> {
        let mut folders = FOLDERS.iter().chain(&[".", ".."]);
        folders.try_for_each(|folder| files::sync_directory(&self.path(folder)))?;
        files::create(&self.path(MANIFEST), SECRET, manifest)?;
        files::sync_directory(&self.root)
    }
}

#[async_trait]
impl Store for Folder {
    fn path(&self, name: &str) -> PathBuf {
        self.root.join(name)
    }

    async fn claim(&self) -> Result<(), Error> {
        self.make_folders()
    }

    async fn begin(&self, name: &str) -> Result<Box<dyn Upload>, Error> {
        let path = self.path(name);
        // A write of an abandoned attempt may still be under way, so its file is not used again.
        let _ = fs::remove_file(&path);
        let file = File::options().write(true).create_new(true).mode(SECRET).open(&path);
        let file = file.map_err(|cause| Error::io("write", &path, cause))?.into();
        Ok(Box::new(FileUpload { path, file, writing: None }))
    }

    async fn seal(&self, manifest: &Manifest) -> Result<(), Error> {
        for (name, listed) in &manifest.files {
            let path = self.path(name);
            if !fs::metadata(&path).is_ok_and(|it| it.len() == listed.bytes) {
                return Err(changed(&path));
            }
        }
        self.write_manifest(&manifest.encode())
    }

    async fn clear(&self) {
        let folders = FOLDERS.iter().filter_map(|it| fs::read_dir(self.path(it)).ok());
        let paths = folders.flatten().flatten().map(|entry| entry.path());
        paths.chain([self.path(&Part::Map.name())]).for_each(|it| drop(fs::remove_file(it)));
    }

    async fn discard(&self) -> bool {
        let _ = fs::remove_file(self.path(MANIFEST));
        self.clear().await;
        FOLDERS.iter().for_each(|folder| drop(fs::remove_dir(self.path(folder))));
        !FOLDERS.iter().any(|folder| self.path(folder).exists())
    }

    async fn size(&self, name: &str) -> Result<Option<u64>, Error> {
        let path = self.path(name);
        on_a_thread(move || match synced_size(&path) {
            Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                Ok(None)
            }
            size => size.map_err(|cause| Error::io("read", &path, cause)),
        })
        .await
    }

    async fn read(&self, name: &str, range: Range<u64>) -> Result<Bytes, Error> {
        let path = self.path(name);
        on_a_thread(move || {
            let mut bytes = vec![0; (range.end - range.start) as usize];
            let read = read_uncached(&path, range.start, &mut bytes);
            read.map(|()| bytes.into()).map_err(|cause| Error::io("read", &path, cause))
        })
        .await
    }
}

/// A copy that has just been made may not have reached the disk yet.
fn synced_size(path: &Path) -> io::Result<Option<u64>> {
    let metadata = fs::metadata(path)?;
    if !metadata.is_file() {
        return Ok(None);
    }
    File::open(path)?.sync_data().or_else(|error| match Trouble::of(&error) {
        Trouble::Damage | Trouble::NoRoom => Err(error),
        // Read-only media refuse it.
        Trouble::OutOfFiles | Trouble::Other => Ok(()),
    })?;
    Ok(Some(metadata.len()))
}

impl FileUpload {
    async fn settle(&mut self) -> Result<(), Error> {
        let Some(writing) = self.writing.take() else { return Ok(()) };
        writing.await.map_err(|cause| Error::io("write", &self.path, cause))
    }

    async fn then(
        &mut self,
        work: impl FnOnce(&File) -> io::Result<()> + Send + 'static,
    ) -> Result<(), Error> {
        self.settle().await?;
        let file = self.file.clone();
        self.writing = Some(on_a_thread(move || work(&file)).boxed());
        Ok(())
    }
}

#[async_trait]
impl Upload for FileUpload {
    async fn append(&mut self, piece: Bytes) -> Result<(), Error> {
        self.then(move |mut file| file.write_all(&piece)).await
    }

    async fn finish(mut self: Box<Self>) -> Result<(), Error> {
        self.then(File::sync_all).await?;
        self.settle().await
    }
}
