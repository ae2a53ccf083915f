//! Deletes data that was set aside as damaged, if it takes the room that the node needs to catch up.
//!
//! Such data may be the best copy that is left. So it goes only once the other replicas of every group have shown that
//! they are sound. Data that was set aside for another reason may have writes that no peer has, and is never deleted.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use waypoint_node::{Request, Response};

use crate::handle::NodeHandle;
use crate::usage::bytes_in_use;

const MARK_FILE: &str = "expendable";
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// The data is in the way once the free space is less than this many times its size.
const FREE_TIMES_MIN: u64 = 2;

/// Allows the folder to be emptied. If this fails, that is left to the operator.
pub fn mark_expendable(folder: &Path) {
    let _ = fs::File::create(folder.join(MARK_FILE));
}

/// Runs for as long as the node has such a folder.
pub async fn make_room(node: NodeHandle) {
    let data = node.data_path();
    let Ok(Ok((folders, bytes @ 1..))) = spawn_blocking(move || find(&data)).await else { return };
    while !(is_in_the_way(&node, bytes).await && are_peers_sound(&node).await) {
        sleep(REVIEW_INTERVAL).await;
    }
    spawn_blocking(move || {
        for folder in folders {
            let outcome = empty(&folder).map_or_else(|it| it.to_string(), |()| "done".to_owned());
            tracing::warn!(
                event = "damaged_data_deleted",
                "deleting what is in {}, because the room is needed and the other replicas are \
                 sound: {outcome}",
                folder.display()
            );
        }
    });
}

async fn is_in_the_way(node: &NodeHandle, bytes: u64) -> bool {
    let space = node.disk_used_and_free_bytes().await;
    space.is_some_and(|(_, free)| free < FREE_TIMES_MIN * bytes)
        || matches!(node.request(Request::Status).await, Response::Status(it) if it.is_disk_overdrawn)
}

/// The marked folders, and their size.
fn find(data: &Path) -> io::Result<(Vec<PathBuf>, u64)> {
    let folders = fs::read_dir(data)?.flatten().map(|entry| entry.path());
    let folders = Vec::from_iter(folders.filter(|folder| folder.join(MARK_FILE).exists()));
    let bytes = folders.iter().map(|folder| bytes_in_use(folder)).sum();
    Ok((folders, bytes))
}

/// Whatever this disk had acknowledged is on another of each group, if all of those have recovered.
async fn are_peers_sound(node: &NodeHandle) -> bool {
    let (map, me) = (node.map(), node.id());
    let mut statuses = BTreeMap::new();
    for peer in map.neighbours_of(me) {
        match timeout(REVIEW_INTERVAL, node.request(Request::PeerStatus(peer))).await {
            Ok(Response::Status(status)) if status.map_version == map.version => {
                statuses.insert(peer, status)
            }
            _ => return false,
        };
    }
    let is_safe = |place| {
        let peers = || map.members(place).filter(|peer| *peer != me);
        peers().any(|peer| !map.is_new_in(place, peer))
            && peers().all(|peer| !statuses[&peer].unsettled.contains(&place))
    };
    !map.is_placeholder() && map.groups_at(me).all(is_safe)
}

/// The folder itself stays, to show that the node has run. The mark goes last, so that the next start finishes this.
fn empty(folder: &Path) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        match entry?.path() {
            path if path.is_dir() => fs::remove_dir_all(path)?,
            path if !path.ends_with(MARK_FILE) => fs::remove_file(path)?,
            _ => {}
        }
    }
    fs::remove_file(folder.join(MARK_FILE))
}
