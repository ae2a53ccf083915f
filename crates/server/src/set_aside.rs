//! Writes what was left on this node's replica of a lost place to files that the operator can read.
//!
//! ```text
//! lost/depot-3/tables/inventory.jsonl   a table's rows, as `waypoint table dump` prints them
//! lost/depot-3/results/monday.jsonl     a batch's outcomes, as `waypoint results` prints them
//! lost/depot-3/copies/monday.jsonl      the same for the outcomes that it kept as a witness
//! ```
//!
//! A place that has retired with `drop_tables` leaves only its tables, under `dropped/`.
//!
//! The node keeps the replica's state in its log until the files are durable, and never deletes them.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use serde_json::Value;
use twox_hash::XxHash3_64;
use waypoint_place::{Directory, Name, Outcome, PlaceId, Standing, State};

use crate::data_directory::create_durably;
use crate::http::publish_outcome;

const RETRY_INTERVAL: Duration = Duration::from_secs(10);
const FILE_NAME_BYTES_MAX: usize = 100;

/// Returns once the files are durable, however long a full or failing disk delays that.
pub fn set_aside(data_path: &Path, directory: &Directory, place: PlaceId, state: &State) {
    let name = directory.name(place);
    let is_lost = matches!(directory.standing(place), Standing::Lost { .. });
    let path = data_path.join(if is_lost { "lost" } else { "dropped" }).join(file_name(name));
    if state.summary().rows == 0 && outcomes_of(state, is_lost).next().is_none() {
        return;
    }
    while let Err(error) = write_all(&path, directory, name, state, is_lost) {
        // A draft that has filled the disk must not keep the node's other places from writing.
        fs::remove_dir_all(path.with_added_extension("new")).ok();
        let path = path.display();
        tracing::error!("what is left of {name} cannot be written to {path} yet: {error}");
        std::thread::sleep(RETRY_INTERVAL);
    }
    let what = match is_lost {
        true => "has been declared lost. The rows and results",
        false => "has retired without saving its tables. The rows",
    };
    tracing::warn!(
        event = "replica_set_aside",
        "{name} {what} of this node's replica are in {}, until you delete them",
        path.display()
    );
}

/// Each with its folder and its batch. A retired place has given them to its successor.
fn outcomes_of(
    state: &State,
    is_lost: bool,
) -> impl Iterator<Item = (&'static str, &Name, Arc<Outcome>)> {
    let own = state.outcomes().map(|(_, batch, it)| ("results", batch, it));
    let copies = state.witnessed_outcomes().map(|(_, batch, it)| ("copies", batch, it));
    own.chain(copies).take_while(move |_| is_lost)
}

/// The directory appears under its name only when it is whole.
fn write_all(
    path: &Path,
    directory: &Directory,
    name: &str,
    state: &State,
    is_lost: bool,
) -> io::Result<()> {
    if path.exists() {
        return Ok(());
    }
    let draft = path.with_added_extension("new");
    if draft.exists() {
        fs::remove_dir_all(&draft)?;
    }
    let (mut files, place) = (Files { root: &draft, open: None }, Value::from(name));
    state.for_each_row(|table, key, value| {
        let (file, key) = (files.get("tables", table)?, Value::from(key));
        writeln!(file, r#"{{"place":{place},"key":{key},"value":{value}}}"#)
    })?;
    for (kind, batch, outcome) in outcomes_of(state, is_lost) {
        if let Ok(outcome) = publish_outcome(directory, &outcome) {
            writeln!(files.get(kind, batch)?, "{}", serde_json::to_string(&outcome)?)?;
        }
    }
    files.close()?;
    fs::rename(&draft, path)?;
    path.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
}

/// Appends to files, of which one is open at a time.
struct Files<'a> {
    root: &'a Path,
    open: Option<((&'static str, String), PathBuf, BufWriter<File>)>,
}

impl Files<'_> {
    fn get(&mut self, kind: &'static str, name: &str) -> io::Result<&mut BufWriter<File>> {
        if self.open.as_ref().is_none_or(|(open, ..)| (open.0, &*open.1) != (kind, name)) {
            self.close()?;
            let folder = self.root.join(kind);
            create_durably(&folder)?;
            let path = folder.join(file_name(name) + ".jsonl");
            let file = File::options().create(true).append(true).open(path)?;
            self.open = Some(((kind, name.to_owned()), folder, BufWriter::new(file)));
        }
        Ok(&mut self.open.as_mut().expect("a file has just been opened").2)
    }

    fn close(&mut self) -> io::Result<()> {
        let Some((_, folder, file)) = self.open.take() else { return Ok(()) };
        file.into_inner()?.sync_all()?;
        File::open(folder)?.sync_all()
    }
}

/// The name itself if that is safe, and otherwise its safe characters and a hash.
pub fn file_name(name: &str) -> String {
    let is_safe = |it: &char| it.is_alphanumeric() || "-_ .".contains(*it);
    let safe: String = name.chars().filter(is_safe).skip_while(|it| *it == '.').collect();
    let safe = safe[..safe.floor_char_boundary(FILE_NAME_BYTES_MAX)].to_owned();
    match safe == name {
        true => safe,
        false => format!("{safe}~{:016x}", XxHash3_64::oneshot(name.as_bytes())),
    }
}
