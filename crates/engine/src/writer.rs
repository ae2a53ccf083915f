//! Writing runs, in the order of their keys, into as few files as their size allows.

use std::sync::Arc;

use crate::Error;
use crate::codec::Codec;
use crate::cursor::WholeBlock;
use crate::file::Folder;
use crate::file_writer::FileWriter;
use crate::keys::successor;
use crate::shards::{Extent, Run};

/// Whatever it has written is deleted, unless a manifest comes to list it.
pub struct Writer {
    folder: Arc<Folder>,
    codec: Option<Codec>,
    file_bytes: u64,
    file: Option<FileWriter>,
    /// Of the unfinished file.
    extents: Vec<Extent>,
    /// Of the unfinished run.
    extent: Option<Extent>,
    last_key: Vec<u8>,
    runs: Vec<Run>,
}

impl Writer {
    pub fn new(folder: &Arc<Folder>, codec: Option<Codec>, file_bytes: u64) -> Writer {
        let (folder, (file, extents, extent, last_key, runs)) =
            (folder.clone(), Default::default());
        Writer { folder, codec, file_bytes, file, extents, extent, last_key, runs }
    }

    /// With `None` it deletes the key.
    pub fn add(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), Error> {
        let extent =
            self.extent.get_or_insert_with(|| Extent { from: key.into(), ..Extent::default() });
        extent.bytes += (key.len() + value.map_or(0, <[u8]>::len)) as u64;
        extent.entries += 1;
        extent.deletions += u64::from(value.is_none());
        key.clone_into(&mut self.last_key);
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(FileWriter::create(&self.folder, self.codec)?),
        };
        file.add(key, value)?;
        if file.bytes() >= self.file_bytes { self.end_file() } else { Ok(()) }
    }

    /// Whether it would store this block much as it is, after the last key. No run may begin with such a block.
    pub fn would_copy(&self, block: &WholeBlock<'_>) -> bool {
        self.extent.is_some() && self.file.as_ref().is_some_and(|file| file.would_copy(block))
    }

    pub fn copy(&mut self, block: &WholeBlock<'_>, stored: &[u8]) -> Result<(), Error> {
        let (extent, file) = self.extent.as_mut().zip(self.file.as_mut()).expect("it has agreed");
        extent.bytes += block.bytes;
        extent.entries += block.entries;
        block.last_key.clone_into(&mut self.last_key);
        file.copy(block, stored)?;
        if file.bytes() >= self.file_bytes { self.end_file() } else { Ok(()) }
    }

    /// Gives how many runs have been ended in all.
    pub fn end_run(&mut self) -> usize {
        if let Some(extent) = self.extent.take() {
            self.extents.push(Extent { to: successor(&self.last_key).into(), ..extent });
        }
        self.runs.len() + self.extents.len()
    }

    /// The files are durable once their folder has been synced.
    pub fn finish(mut self) -> Result<Vec<Run>, Error> {
        self.end_file().map(|()| self.runs)
    }

    /// Of the keys and values in the unfinished file.
    pub fn bytes_in_file(&self) -> u64 {
        self.file.as_ref().map_or(0, FileWriter::bytes)
    }

    pub fn end_file(&mut self) -> Result<(), Error> {
        self.end_run();
        let Some(writer) = self.file.take() else { return Ok(()) };
        let (file_bytes, file) = (writer.bytes(), writer.finish()?);
        let run = |extent| Run::new(file.clone(), Extent { file_bytes, ..extent });
        self.runs.extend(self.extents.drain(..).map(run));
        Ok(())
    }
}
