//! An in-memory file system that injects the worst faults that a real one is allowed to have.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use fastrand::Rng;
use parking_lot::{Mutex, MutexGuard};

use crate::log::files::{BLOCK_BYTES, Files};

const SECTOR_BYTES: usize = 512;

#[derive(Clone, Default)]
pub struct Disk(Arc<Mutex<Contents>>);

#[derive(Default)]
pub struct Contents {
    /// As the process sees them, by the files' numbers.
    pub files: Vec<Vec<u8>>,
    pub names: BTreeMap<String, usize>,
    pub capacity_bytes: Option<usize>,
    /// After so many more changes, every one fails, as if the process had died.
    pub changes_left: Option<usize>,
    /// The next sync fails in this way, and later ones succeed. As on Linux, what it should have
    /// written can still be read from the cache, but is never written.
    pub sync_failure: Option<ErrorKind>,
    pub reads: usize,
    synced_files: Vec<Vec<u8>>,
    synced_names: BTreeMap<String, usize>,
    unsynced: Vec<(usize, usize, Vec<u8>)>,
    /// Each file's new name, or none if it was removed.
    unsynced_names: Vec<(usize, Option<String>)>,
}

impl Disk {
    pub fn contents(&self) -> MutexGuard<'_, Contents> {
        self.0.lock()
    }

    fn change(&self) -> io::Result<MutexGuard<'_, Contents>> {
        let mut contents = self.contents();
        if let Some(left) = &mut contents.changes_left {
            *left = left.checked_sub(1).ok_or(ErrorKind::Other)?;
        }
        Ok(contents)
    }
}

impl Contents {
    pub fn used_bytes(&self) -> usize {
        self.names.values().map(|file| self.files[*file].len()).sum()
    }

    fn available_bytes(&self) -> usize {
        self.capacity_bytes.unwrap_or(usize::MAX).saturating_sub(self.used_bytes())
    }

    /// Each unsynced sector is kept, lost or garbled, and each change of name kept or lost, by itself.
    pub fn lose_power(&mut self, random: &mut Rng) {
        self.lose_power_keeping([0, 50, 95, 100][random.usize(..4)], random);
    }

    pub fn lose_power_keeping(&mut self, percent_kept: u8, random: &mut Rng) {
        for (file, offset, bytes) in std::mem::take(&mut self.unsynced) {
            for (number, sector) in bytes.chunks(SECTOR_BYTES).enumerate() {
                let mut sector = sector.to_vec();
                if random.u8(..100) >= percent_kept {
                    if random.u8(..8) > 0 {
                        continue;
                    }
                    random.fill(&mut sector);
                }
                put(&mut self.synced_files[file], offset + number * SECTOR_BYTES, &sector);
            }
        }
        for (file, new) in std::mem::take(&mut self.unsynced_names) {
            if random.bool() {
                self.synced_names.retain(|_, named| *named != file);
                self.synced_names.extend(new.map(|name| (name, file)));
            }
        }
        (self.files, self.names) = (self.synced_files.clone(), self.synced_names.clone());
    }

    fn change_name(&mut self, file: usize, old: Option<&str>, new: Option<&str>) {
        old.map(|name| self.names.remove(name));
        self.names.extend(new.map(|name| (name.to_owned(), file)));
        self.unsynced_names.push((file, new.map(str::to_owned)));
    }
}

fn put(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    file.resize(file.len().max(offset + bytes.len()), 0);
    file[offset..][..bytes.len()].copy_from_slice(bytes);
}

impl Files for Disk {
    fn list(&mut self) -> io::Result<Vec<String>> {
        Ok(self.contents().names.keys().cloned().collect())
    }

    fn size_bytes(&mut self, name: &str) -> io::Result<usize> {
        let disk = self.contents();
        Ok(disk.files[disk.names[name]].len())
    }

    fn read(&mut self, name: &str, offset: usize, into: &mut [u8]) -> io::Result<()> {
        let mut disk = self.contents();
        disk.reads += 1;
        let bytes = disk.files[disk.names[name]].get(offset..offset + into.len());
        into.copy_from_slice(bytes.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn create(&mut self, name: &str, size_bytes: usize) -> io::Result<()> {
        let mut disk = self.change()?;
        if size_bytes >= disk.available_bytes() {
            return Err(ErrorKind::StorageFull.into());
        }
        let file = disk.files.len();
        disk.files.push(vec![0; size_bytes]);
        disk.synced_files.push(Vec::new());
        disk.change_name(file, None, Some(name));
        Ok(())
    }

    fn write(&mut self, name: &str, offset: usize, parts: &[&[u8]]) -> io::Result<()> {
        let (mut disk, mut bytes) = (self.change()?, parts.concat());
        assert!(offset.is_multiple_of(BLOCK_BYTES) && bytes.len().is_multiple_of(BLOCK_BYTES));
        let (file, wanted_bytes) = (disk.names[name], bytes.len());
        let end_max = disk.files[file].len().saturating_add(disk.available_bytes());
        bytes.truncate(end_max.saturating_sub(offset));
        let fits = bytes.len() == wanted_bytes;
        put(&mut disk.files[file], offset, &bytes);
        disk.unsynced.push((file, offset, bytes));
        if fits { Ok(()) } else { Err(ErrorKind::StorageFull.into()) }
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        let disk = &mut *self.change()?;
        let file = disk.names[name];
        if let Some(kind) = disk.sync_failure.take() {
            disk.unsynced.retain(|(written, ..)| *written != file);
            return Err(kind.into());
        }
        for (_, offset, bytes) in disk.unsynced.extract_if(.., |(written, ..)| *written == file) {
            put(&mut disk.synced_files[file], offset, &bytes);
        }
        Ok(())
    }

    fn drop_cache(&mut self, name: &str) -> io::Result<()> {
        let disk = &mut *self.contents();
        let file = disk.names[name];
        let size_bytes = disk.files[file].len();
        disk.files[file] = disk.synced_files[file].clone();
        disk.files[file].resize(size_bytes, 0);
        Ok(())
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        let mut disk = self.change()?;
        let file = disk.names[from];
        disk.change_name(file, Some(from), Some(to));
        Ok(())
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        let mut disk = self.change()?;
        let file = disk.names[name];
        disk.change_name(file, Some(name), None);
        Ok(())
    }

    fn sync_names(&mut self) -> io::Result<()> {
        let disk = &mut *self.change()?;
        for (file, ..) in disk.unsynced_names.drain(..).filter(|(.., new)| new.is_none()) {
            (disk.files[file], disk.synced_files[file]) = Default::default();
        }
        disk.synced_names = disk.names.clone();
        Ok(())
    }

    fn available_bytes(&mut self) -> io::Result<usize> {
        Ok(self.contents().available_bytes())
    }
}
