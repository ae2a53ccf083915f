//! Writes what was left on this node's replica of a lost place to files that the operator can read.
//!
//! ```text
//! lost/depot-3/tables/inventory.jsonl   a table's rows, as `waypoint table dump` prints them
//! lost/depot-3/results/monday.jsonl     a batch's outcomes, as `waypoint results` prints them
//! lost/depot-3/copies/monday.jsonl      the same for the outcomes that it kept as a witness
//! ```
//!
//! A place that has retired with `drop_tables` leaves only its tables, under `dropped/`. One that only an abandoned history
//! of the cluster has goes under `abandoned/`.
//!
//! The node keeps the replica's state in its log until the files are durable, and never deletes them. It begins
//! them only when they fit. The operator gives them up by making their folder.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde_json::Value;
use twox_hash::XxHash3_64;
use waypoint_place::{Directory, Name, Outcome, PlaceId, Standing, State};

use crate::data_directory::create_durably;
use crate::http::publish_outcome;

const RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// The files leave the node's other places this much space, or as much as they take themselves.
const SPARED_BYTES: u64 = 64 << 20;
const FILE_NAME_BYTES_MAX: usize = 100;

/// Places take turns to write, so that each sees how much space the others have left.
static TURN: Mutex<()> = Mutex::new(());

/// Returns once the files are durable, however long a full or failing disk delays that.
pub fn set_aside(data_path: &Path, directory: &Directory, place: PlaceId, state: &State) {
    let name = directory.name(place);
    let (folder, is_lost) = match directory.standing(place) {
        Standing::Retired { .. } => ("dropped", false),
        Standing::Lost { .. } => ("lost", true),
        Standing::Open | Standing::Retiring | Standing::Registry => ("abandoned", true),
    };
    let path = data_path.join(folder).join(file_name(name));
    if state.summary().rows == 0 && outcomes_of(state, is_lost).next().is_none() {
        return;
    }
    let lines = |emit: Emit<'_>| for_each_line(directory, name, state, is_lost, emit);
    let size_bytes = size_of_lines(lines);
    let needed_bytes = size_bytes + size_bytes.min(SPARED_BYTES);
    loop {
        let folder = path.display();
        match write_if_it_fits(data_path, &path, needed_bytes, lines) {
            Ok(true) => break,
            Ok(false) => tracing::warn!(
                event = "replica_awaits_space",
                "this node keeps its replica of {name} until {} MiB are free for {folder}. Free some \
                 space, or make that folder, empty, to give the data up",
                needed_bytes.div_ceil(1 << 20)
            ),
            Err(error) => {
                tracing::error!("what is left of {name} cannot be written to {folder} yet: {error}")
            }
        }
        std::thread::sleep(RETRY_INTERVAL);
        if fs::read_dir(&path).is_ok_and(|mut files| files.next().is_none()) {
            return;
        }
    }
    let what = match is_lost {
        true if folder == "abandoned" => {
            "was added in a history that the cluster has abandoned. The rows and results"
        }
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
) -> impl Iterator<Item = (&'static str, Name, Arc<Outcome>)> {
    let own = state.outcomes().map(|(_, batch, it)| ("results", batch, it));
    let copies = state.witnessed_outcomes().map(|(_, batch, it)| ("copies", batch, it));
    own.chain(copies).take_while(move |_| is_lost)
}

/// Takes a line, with its folder and the name of its table or batch.
type Emit<'a> = &'a mut dyn FnMut(&'static str, &str, String) -> io::Result<()>;

fn for_each_line(
    directory: &Directory,
    name: &str,
    state: &State,
    is_lost: bool,
    emit: Emit<'_>,
) -> io::Result<()> {
    let place = Value::from(name);
    state.for_each_row(|table, key, value| {
        let key = Value::from(key);
        emit("tables", table, format!(r#"{{"place":{place},"key":{key},"value":{value}}}"#))
    })?;
    for (kind, batch, outcome) in outcomes_of(state, is_lost) {
        if let Ok(outcome) = publish_outcome(directory, &outcome) {
            emit(kind, &batch, serde_json::to_string(&outcome)?)?;
        }
    }
    Ok(())
}

fn size_of_lines(lines: impl Fn(Emit<'_>) -> io::Result<()>) -> u64 {
    let (_turn, mut bytes) = (TURN.lock(), 0);
    // The writing meets any error again.
    let _ = lines(&mut |_, _, line| {
        bytes += line.len() as u64 + 1;
        Ok(())
    });
    bytes
}

/// Returns whether the directory is there. It appears under its name only when it is whole.
fn write_if_it_fits(
    data_path: &Path,
    path: &Path,
    needed_bytes: u64,
    lines: impl Fn(Emit<'_>) -> io::Result<()>,
) -> io::Result<bool> {
    let (_turn, draft) = (TURN.lock(), draft_of(path));
    if draft.exists() {
        fs::remove_dir_all(&draft)?;
    }
    if path.exists() || crate::store::free_bytes(data_path) < needed_bytes {
        return Ok(path.exists());
    }
    let mut files = Files { root: &draft, open: None };
    let written = lines(&mut |kind, name, line| writeln!(files.get(kind, name)?, "{line}"));
    // A draft that has filled the disk must not keep the node's other places from writing.
    written.and_then(|()| files.close()).inspect_err(|_| _ = fs::remove_dir_all(&draft))?;
    fs::rename(&draft, path)?;
    path.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all()).map(|()| true)
}

/// No [`file_name`] begins with a dot, so this is never another place's folder.
fn draft_of(path: &Path) -> PathBuf {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    path.with_file_name(format!(".{name}.new"))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_places_folder_is_the_draft_of_another() {
        let root = tempfile::tempdir().unwrap();
        let names = ["leeds.new", ".leeds.new", "leeds"];
        let folder = |name| root.path().join(file_name(name));
        for name in names {
            let lines = |emit: Emit<'_>| emit("tables", "t", name.to_owned());
            assert!(write_if_it_fits(root.path(), &folder(name), 0, lines).unwrap());
        }
        for name in names {
            let saved = fs::read_to_string(folder(name).join("tables/t.jsonl"));
            assert_eq!(saved.unwrap().trim(), name);
        }
    }
}
