//! The checks on its files that `lsm-tree` leaves out. They know its layout, so its version is pinned.
//!
//! The file `current` has the number and the checksum of the *manifest*, `vN`. That lists the sorted
//! files in `tables/`, with a checksum for each.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, ErrorKind};
use std::path::Path;

use lsm_tree::file::{CURRENT_VERSION_FILE, TABLES_FOLDER};
use lsm_tree::{Table, TableId};
use twox_hash::XxHash3_128;

use crate::Error;

const READ_BYTES: usize = 1 << 20;

/// Gives the number of the current manifest, or `None` if there has never been a flush here.
pub fn check_manifest(path: &Path) -> Result<Option<u64>, Error> {
    let current = match fs::read(path.join(CURRENT_VERSION_FILE)) {
        // `lsm-tree` would begin a new tree on top of any files.
        Err(error) if error.kind() == ErrorKind::NotFound && table_ids(path)?.is_empty() => {
            return Ok(None);
        }
        read => read?,
    };
    let damaged = || Error::Damaged("its manifest has the wrong checksum".to_owned());
    let (number, checksum) = current.split_first_chunk().ok_or_else(damaged)?;
    let number = u64::from_le_bytes(*number);
    let actual = XxHash3_128::oneshot(&fs::read(path.join(format!("v{number}")))?);
    checksum.starts_with(&actual.to_le_bytes()).then_some(Some(number)).ok_or_else(damaged)
}

pub fn check_table(table: &Table) -> Result<(), Error> {
    let mut file = BufReader::with_capacity(READ_BYTES, File::open(&*table.path)?);
    let mut hasher = XxHash3_128::new();
    while let bytes @ [_, ..] = file.fill_buf()? {
        hasher.write(bytes);
        let length = bytes.len();
        file.consume(length);
    }
    match hasher.finish_128() == table.checksum().into_u128() {
        true => Ok(()),
        false => Err(Error::Damaged(format!("{} has the wrong checksum", table.path.display()))),
    }
}

pub fn table_ids(path: &Path) -> Result<BTreeSet<TableId>, Error> {
    let mut ids = BTreeSet::new();
    match fs::read_dir(path.join(TABLES_FOLDER)) {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        entries => {
            for entry in entries? {
                ids.extend(entry?.file_name().to_str().and_then(|it| it.parse::<TableId>().ok()));
            }
        }
    }
    Ok(ids)
}

pub fn remove_table(path: &Path, id: TableId) -> Result<(), Error> {
    match fs::remove_file(path.join(TABLES_FOLDER).join(id.to_string())) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => Ok(removed?),
    }
}
