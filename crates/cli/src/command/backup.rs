//! `waypoint backup`: copies a running cluster into a directory, or checks such a copy.

use std::path::{Path, PathBuf};

use bytesize::ByteSize;
use waypoint_config::BackupWriter;

use crate::connection::{ClusterOption, Interrupts};
use crate::error::Error;
use crate::local_path::local_path;
use crate::output::{count, note};
use crate::progress::Bar;

#[derive(clap::Args)]
pub struct Backup {
    /// A new or empty directory on this machine
    #[arg(value_name = "DEST", value_parser = local_path())]
    destination: PathBuf,
    /// Take no backup, but check every byte of the one in DEST. This needs no cluster
    #[arg(long)]
    verify: bool,
}

impl Backup {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        let path = self.destination.display();
        if self.verify {
            let backup = open_and_verify(&self.destination)?;
            let places = count(backup.map().directory().inhabitable().count(), "place");
            let (size, time) = (ByteSize(backup.size_bytes()), backup.began_at());
            note(&format!("{path} is a whole backup of {places}, {size}, from {time}"));
            return Ok(());
        }
        named.with_reading_client(async |client| {
            let mut interrupts = Interrupts::catch()?;
            let (writer, bar) = (BackupWriter::create(&self.destination)?, Bar::new("backing up"));
            let (client, report) = (client.on_waiting(bar.notes()), |it| bar.show_places(it));
            let outcome = tokio::select! {
                outcome = client.back_up(&writer, &report) => outcome.map_err(|error| match error {
                    waypoint_client::Error::Directory(message) => Error::Work(message),
                    other => other.into(),
                }),
                error = interrupts.next() => Err(error),
            };
            drop(bar);
            let copied = outcome.inspect_err(|_| writer.discard())?;
            let (places, size) = (count(copied.places, "place"), ByteSize(copied.bytes));
            note(&format!("backed up {places}, {size}, to {path}"));
            Ok(())
        })
    }
}

pub fn open_and_verify(path: &Path) -> Result<waypoint_config::Backup, Error> {
    let (backup, bar) = (waypoint_config::Backup::open(path)?, Bar::new("checking"));
    let total = backup.size_bytes();
    backup.verify(|bytes| bar.add_bytes(bytes, total))?;
    Ok(backup)
}
