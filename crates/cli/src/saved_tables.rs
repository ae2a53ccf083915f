//! The files in which `place retire --drop-tables` keeps a place's rows.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use futures_util::StreamExt;
use tempfile::NamedTempFile;
use waypoint_client::Client;
use waypoint_client::api::Code;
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
    'tables: for table in tables {
        let path = folder.join(file_name(table) + ".jsonl");
        // If another command saves the table meanwhile, only a new dump is sure to be the later one.
        loop {
            let before = inode_of(&path);
            let mut draft = BufWriter::new(NamedTempFile::new_in(&folder).map_err(failed)?);
            let mut rows = client.dump(table, Some(place));
            while let Some(row) = rows.next().await {
                let row = match row {
                    // It has been dropped since it was listed.
                    Err(error) if error.code() == Some(Code::NoSuchTable) => continue 'tables,
                    row => row?,
                };
                draft.write_all(output::json_line(&row)?.as_bytes()).map_err(failed)?;
            }
            let draft = draft.into_inner().map_err(|it| failed(it.into_error()))?;
            draft.as_file().sync_all().map_err(failed)?;
            if inode_of(&path) == before {
                before.map_or(Ok(()), |_| move_aside(&path)).map_err(failed)?;
                draft.persist_noclobber(&path).map_err(|it| failed(it.error))?;
                break;
            }
        }
    }
    sync_with_parents(&folder).map_err(failed)?;
    Ok(folder)
}

/// Any of them may be new. A sync of the whole file system would wait for what other programs have written.
fn sync_with_parents(folder: &Path) -> io::Result<()> {
    let device = folder.metadata()?.dev();
    for path in folder.canonicalize()?.ancestors() {
        match File::open(path) {
            Ok(file) if file.metadata()?.dev() == device => file.sync_all()?,
            Err(error) if error.kind() != io::ErrorKind::PermissionDenied => return Err(error),
            _ => break,
        }
    }
    Ok(())
}

fn inode_of(path: &Path) -> Option<u64> {
    path.metadata().ok().map(|it| it.ino())
}

/// The file may be the only copy of what another retirement has dropped.
fn move_aside(path: &Path) -> io::Result<()> {
    let (folder, name) = path.parent().zip(path.file_name()).expect("it is a file in a folder");
    let earlier = tempfile::Builder::new().prefix("earlier-").tempdir_in(folder)?.keep();
    let aside = earlier.join(name);
    fs::rename(path, &aside)?;
    File::open(earlier)?.sync_all()?;
    output::note(&format!("kept an earlier file as {}", aside.display()));
    Ok(())
}
