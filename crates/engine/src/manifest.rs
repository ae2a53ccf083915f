//! The *manifest*: the file that lists the shards, and is replaced whole by each change.
//!
//! It is the [`MARK`], a [`Listing`] and a [`ListedShard`] for each shard, in `postcard`, and then the XXH3-128 of all that.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

use crate::Error;
use crate::block::{put, take};
use crate::disk::{patiently, read_all_uncached};
use crate::file::{File, Folder, Handle};
use crate::keys::Space;
use crate::shards::{Extent, Key, Run, Shard, Shards};

const CURRENT: &str = "current";
const NEXT: &str = "next";
/// Tells a store of another layout, which must be left as it is, from a damaged one.
const MARK: &[u8] = b"waypoint store\n";

#[derive(Serialize, Deserialize)]
struct Listing {
    owner: u64,
    /// By id.
    roots: Vec<(u64, Handle)>,
    spaces: BTreeSet<Space>,
}

/// Where it begins, and each run with the id of its file.
type ListedShard<E = Extent> = (Key, Vec<(u64, E)>);

pub fn exists(directory: &Path) -> Result<bool, Error> {
    fs::exists(directory.join(CURRENT)).map_err(Error::of_reading)
}

fn damaged() -> Error {
    Error::Damaged("its manifest has the wrong checksum".to_owned())
}

/// Reads it from the disk, and gives all but its checksum.
pub fn checked_body(directory: &Path) -> Result<Vec<u8>, Error> {
    let bytes = read_all_uncached(&directory.join(CURRENT)).map_err(Error::of_reading)?;
    let is_sound =
        |(body, sum): &(&[u8], &[u8; 16])| XxHash3_128::oneshot(body).to_le_bytes() == **sum;
    Ok(bytes.split_last_chunk().filter(is_sound).ok_or_else(damaged)?.0.to_vec())
}

pub fn read(directory: &Path, owner: u64, folder: &Arc<Folder>) -> Result<Shards, Error> {
    let body = checked_body(directory)?;
    let foreign = "a build of Waypoint with another layout wrote it. Start that build";
    let body = body.strip_prefix(MARK).ok_or_else(|| Error::Io(io::Error::other(foreign)))?;
    let (Listing { owner: found, roots, spaces }, mut rest) =
        postcard::take_from_bytes(body).map_err(|_| damaged())?;
    if found != owner {
        return Err(Error::Damaged("it belongs to another node".to_owned()));
    }
    let open = |(id, root)| Ok((id, File::open(folder, id, root)?));
    let files = roots.into_iter().map(open).collect::<Result<BTreeMap<_, _>, Error>>()?;
    let run = |(id, extent)| Run::new(files[&id].clone(), extent);
    let mut list = Vec::new();
    while !rest.is_empty() {
        let (from, runs): ListedShard = take(&mut rest).ok_or_else(damaged)?;
        list.push(Arc::new(Shard {
            from,
            runs: runs.into_iter().map(run).collect(),
            ..Shard::default()
        }));
    }
    Ok(Shards { list, spaces, ..Shards::default() })
}

/// If the disk is full, the old manifest stands.
pub fn write(directory: &Path, owner: u64, shards: &Shards) -> Result<(), Error> {
    let files = shards.files();
    let listing = Listing {
        owner,
        roots: files.iter().map(|file| (file.id(), file.root_handle())).collect(),
        spaces: shards.spaces.clone(),
    };
    let mut bytes = MARK.to_vec();
    put(&mut bytes, listing);
    for shard in &shards.list {
        bytes.extend_from_slice(shard.listing.get_or_init(|| list(shard)));
    }
    bytes.extend(XxHash3_128::oneshot(&bytes).to_le_bytes());
    let mut next = patiently(|| fs::File::create(directory.join(NEXT)))?;
    next.write_all(&bytes)?;
    next.sync_data()?;
    fs::rename(directory.join(NEXT), directory.join(CURRENT))?;
    // Either manifest may now be the one that lasts, so a failure deletes the files of neither.
    files.iter().for_each(|file| file.set_listed(true));
    patiently(|| fs::File::open(directory)).and_then(|it| it.sync_all()).map_err(Error::Io)
}

fn list(shard: &Shard) -> Vec<u8> {
    let runs = shard.runs.iter().map(|run| (run.file.id(), &run.extent)).collect();
    let (listed, mut bytes): (ListedShard<_>, _) = ((shard.from.clone(), runs), Vec::new());
    put(&mut bytes, listed);
    bytes
}
