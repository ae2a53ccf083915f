//! `waypoint backup`: copies a running cluster into a directory or a bucket, or checks such a copy.

use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use tokio::time::{Instant, timeout};
use waypoint_config::{BackupWriter, Location};

use crate::connection::{self, ClusterOption, Interrupts};
use crate::error::Error;
use crate::local_path::backup_location;
use crate::output::{count, note};
use crate::progress::Bar;

#[derive(clap::Args)]
pub struct Backup {
    /// A new or empty directory on this machine, or s3://BUCKET/PREFIX
    ///
    /// A bucket needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. AWS_SESSION_TOKEN, AWS_REGION, AWS_ENDPOINT_URL
    /// and AWS_ALLOW_HTTP are used too, and no other source of credentials is.
    #[arg(value_name = "DEST", value_parser = backup_location())]
    destination: Location,
    /// Take no backup, but check every byte of the one in DEST. This needs no cluster
    #[arg(long)]
    verify: bool,
    /// Give up after this long, such as 30m, and name the places that it waited for [default: wait]
    #[arg(long, value_name = "D", value_parser = time_allowed, conflicts_with = "verify")]
    timeout: Option<Duration>,
}

impl Backup {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        let path = &self.destination;
        if self.verify {
            let backup = open_and_verify(path)?;
            let places = count(backup.map().directory().inhabitable().count(), "place");
            let (size, time) = (ByteSize(backup.size_bytes()), backup.began_at());
            note(&format!("{path} is a whole backup of {places}, {size}, from {time}"));
            return Ok(());
        }
        let deadline = self.timeout.and_then(|it| Instant::now().checked_add(it));
        named.with_reading_client(async |client| {
            let (mut interrupts, bar) = (Interrupts::catch()?, Bar::new("backing up"));
            let give_up = async {
                let ended = timeout(self.timeout.unwrap_or(Duration::MAX), interrupts.next()).await;
                let late = format!("the backup has timed out, waiting for the store of {path}");
                ended.unwrap_or(Error::Work(late))
            };
            let writer = BackupWriter::create(path, Arc::new(bar.notes()), give_up).await?;
            let (client, report) = (client.on_waiting(bar.notes()), |it| bar.show_places(it));
            let outcome = tokio::select! {
                outcome = client.back_up(&writer, deadline, &report) => outcome.map_err(|error| match error {
                    waypoint_client::Error::Directory(message) => Error::Work(message),
                    other => other.into(),
                }),
                error = interrupts.next() => Err(error),
            };
            drop(bar);
            if outcome.is_err() && !writer.discard().await {
                note(&format!("{path} has some of the unfinished backup: delete that, or name another"));
            }
            let copied = outcome?;
            let places = count(client.map().await.directory().inhabitable().count(), "place");
            let size = ByteSize(copied.bytes);
            note(&format!("backed up {places}, {size}, to {path}"));
            Ok(())
        })
    }
}

pub fn open_and_verify(location: &Location) -> Result<waypoint_config::Backup, Error> {
    connection::block_on(async {
        let bar = Bar::new("checking");
        let backup = waypoint_config::Backup::open(location, Arc::new(bar.notes())).await?;
        let total = backup.size_bytes();
        backup.verify(|bytes| bar.add_bytes(bytes, total)).await?;
        Ok(backup)
    })
}

/// A bare number is of seconds.
fn time_allowed(text: &str) -> Result<Duration, String> {
    let seconds = text.parse().ok().and_then(|it| Duration::try_from_secs_f64(it).ok());
    match seconds
        .map_or_else(|| humantime::parse_duration(text), Ok)
        .map_err(|it| it.to_string())?
    {
        Duration::ZERO => Err("it would give up at once. To wait, leave this out".to_owned()),
        time => Ok(time),
    }
}
