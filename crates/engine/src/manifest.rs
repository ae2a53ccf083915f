//! The *manifest*: the file that lists the shards, and is replaced whole by each change.
//!
//! It is a [`Listing`] in `postcard`, and then the XXH3-128 of that.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

use crate::Error;
use crate::file::{File, Folder, Handle};
use crate::keys::Space;
use crate::shards::{Extent, Key, Run, Shard, Shards};

const CURRENT: &str = "current";
const NEXT: &str = "next";

#[derive(Serialize, Deserialize)]
struct Listing {
    owner: u64,
    /// By id.
    roots: Vec<(u64, Handle)>,
    shards: Vec<(Key, Vec<(u64, Extent)>)>,
    spaces: BTreeSet<Space>,
}

pub fn exists(directory: &Path) -> Result<bool, Error> {
    Ok(fs::exists(directory.join(CURRENT))?)
}

pub fn read(directory: &Path, owner: u64, folder: &Arc<Folder>) -> Result<Shards, Error> {
    let damaged = || Error::Damaged("its manifest has the wrong checksum".to_owned());
    let bytes = fs::read(directory.join(CURRENT))?;
    let is_sound =
        |(body, sum): &(&[u8], &[u8; 16])| XxHash3_128::oneshot(body).to_le_bytes() == **sum;
    let (body, _) = bytes.split_last_chunk().filter(is_sound).ok_or_else(damaged)?;
    let Listing { owner: found, roots, shards, spaces } =
        postcard::from_bytes(body).map_err(|_| damaged())?;
    if found != owner {
        return Err(Error::Damaged("it belongs to another node".to_owned()));
    }
    let open = |(id, root)| Ok((id, File::open(folder, id, root)?));
    let files = roots.into_iter().map(open).collect::<Result<BTreeMap<_, _>, Error>>()?;
    let run = |(id, extent)| Run::new(files[&id].clone(), extent);
    let shard = |(from, runs): (Key, Vec<_>)| Shard {
        from,
        runs: runs.into_iter().map(run).collect(),
        ..Shard::default()
    };
    Ok(Shards { list: shards.into_iter().map(shard).map(Arc::new).collect(), spaces, version: 0 })
}

/// If the disk is full, the old manifest stands.
pub fn write(directory: &Path, owner: u64, shards: &Shards) -> Result<(), Error> {
    let files = shards.files();
    let runs = |it: &Shard| it.runs.iter().map(|run| (run.file.id(), run.extent.clone())).collect();
    let listing = Listing {
        owner,
        roots: files.iter().map(|file| (file.id(), file.root_handle())).collect(),
        shards: shards.list.iter().map(|shard| (shard.from.clone(), runs(shard))).collect(),
        spaces: shards.spaces.clone(),
    };
    let mut bytes = postcard::to_stdvec(&listing).expect("writing to a vector cannot fail");
    bytes.extend(XxHash3_128::oneshot(&bytes).to_le_bytes());
    let mut next = fs::File::create(directory.join(NEXT))?;
    next.write_all(&bytes)?;
    next.sync_data()?;
    fs::rename(directory.join(NEXT), directory.join(CURRENT))?;
    // Either manifest may now be the one that lasts, so a failure deletes the files of neither.
    files.iter().for_each(|file| file.set_listed(true));
    fs::File::open(directory).and_then(|it| it.sync_all()).map_err(Error::Io)
}
