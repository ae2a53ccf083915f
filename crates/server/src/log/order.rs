//! The order in which a log's entries lie in its files.
//!
//! To return one entry, the engine reads and checks the whole batch that it was written in, and it
//! keeps only the last such batch. A batch holds entries of every busy group, so reading group by
//! group reads the log once for each: half a minute, on a node with hundreds. In the order of the
//! files it is read once. The engine does not tell that order, so its index is built a second time,
//! which reads only the batches' footers.

use std::sync::Arc;

use raft_engine::Config;
use raft_engine::env::DefaultFileSystem;
use raft_engine::internals::{FilePipeLogBuilder, MemTableRecoverContextFactory};
use waypoint_node::GroupId;

use super::LogError;
use super::region::Region;

/// Each entry's group and index. The engine must not be open, for this takes its lock.
pub fn entries_in_file_order(config: &Config) -> Result<Vec<(GroupId, u64)>, LogError> {
    let mut config = config.clone();
    config.sanitize()?;
    let factory = MemTableRecoverContextFactory::new(&config);
    let mut files = FilePipeLogBuilder::new(config, Arc::new(DefaultFileSystem), Vec::new());
    files.scan()?;
    let (appended, rewritten) = files.recover(&factory)?;
    rewritten.merge_append_context(appended);

    let mut entries = rewritten.finish().0.fold(Vec::new(), |mut entries, table| {
        if let Region::Entries(group) = Region::from_id(table.region_id())
            && let Some((first, last)) = table.first_index().zip(table.last_index())
        {
            entries.extend((first..=last).filter_map(|index| {
                let batch = table.get_entry(index)?.entries?;
                Some(((batch.id, batch.offset), group, index))
            }));
        }
        entries
    });
    entries.sort_unstable();
    Ok(entries.into_iter().map(|(_, group, index)| (group, index)).collect())
}
