//! The files in which `place retire --drop-tables` keeps a place's rows.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use futures_util::TryStreamExt;
use waypoint_client::Client;
use waypoint_server::file_name;

use crate::error::Error;
use crate::output;

/// Writes each table to a file under `root`, and returns their folder once they would survive a power cut.
pub async fn save(
    client: &Client,
    root: &Path,
    place: &str,
    tables: &[String],
) -> Result<PathBuf, Error> {
    let folder = root.join("retired").join(file_name(place));
    let failed = |error: io::Error| {
        Error::Work(format!(
            "{place} keeps its rows, because they cannot be saved in {}: {error}; repeat the \
             command with --save DIR",
            folder.display()
        ))
    };
    fs::create_dir_all(&folder).map_err(failed)?;
    for table in tables {
        let mut draft = BufWriter::new(tempfile::NamedTempFile::new_in(&folder).map_err(failed)?);
        let mut rows = client.dump(table, Some(place));
        while let Some(row) = rows.try_next().await? {
            draft.write_all(output::json_line(&row)?.as_bytes()).map_err(failed)?;
        }
        let draft = draft.into_inner().map_err(|it| failed(it.into_error()))?;
        draft.as_file().sync_all().map_err(failed)?;
        draft.persist(folder.join(file_name(table) + ".jsonl")).map_err(|it| failed(it.error))?;
    }
    // Any of the folders above it may be new too.
    File::open(&folder).and_then(|it| Ok(rustix::fs::syncfs(it)?)).map_err(failed)?;
    Ok(folder)
}
