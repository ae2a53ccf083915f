//! Reporting the launches that a replica of a lost place knows of, before the replica is deleted.
//!
//! The operator may declare a place lost while some of its replicas still exist. If two of them are
//! running, cut off from the rest of the cluster, they even continue to acknowledge launches, of which
//! no other place has any trace. So when a node learns of the loss, it sends the name of each launch to
//! that launch's registrar, which ensures that the launch gets an outcome.
//!
//! Places that fail together are declared lost one at a time. The node therefore keeps every name until
//! loss recovery is over. Only then does it drop the launches whose homes survived, because those homes
//! have reported them already.

use std::collections::BTreeMap;

use bytes::Bytes;
use waypoint_place::{Command, Directory, KnownLaunch, Moment, PlaceId, Reply, Standing, State};

use super::Node;
use super::remap::Task;
use crate::disk::{BlobKey, Entry, GroupId, Write};

/// The names that no registrar has confirmed yet. They are kept on disk until all are confirmed.
#[derive(Default)]
pub struct Salvage {
    /// By registrar.
    launches: BTreeMap<PlaceId, Vec<KnownLaunch>>,
    /// How many of each registrar's first launches are in a command that has no reply yet.
    sent: BTreeMap<PlaceId, usize>,
    due: Moment,
}

impl Salvage {
    pub fn recover(stored: Option<&Bytes>) -> Salvage {
        let launches = stored.and_then(|bytes| postcard::from_bytes(bytes).ok());
        Salvage { launches: launches.unwrap_or_default(), ..Salvage::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.launches.is_empty()
    }
}

impl Node {
    pub(super) fn salvage_deadline(&self) -> Option<Moment> {
        let Salvage { launches, sent, due } = &self.salvage;
        (sent.len() < launches.len() && self.topology.map.loss_recovery.is_none()).then_some(*due)
    }

    /// Deletes a replica from the disk. The entries are those that `state` does not include.
    pub(super) fn drop_group(&mut self, group: GroupId, state: Option<State>, entries: &[Entry]) {
        let directory = self.topology.directory.clone();
        if let Some(state) = state.filter(|_| is_lost(&directory, group.place())) {
            // This replica may not know that an entry was committed, so all of them count.
            let state = state.with_records(entries.iter().map(|entry| &entry.data));
            for launch in state.known_launches() {
                let registrar = directory.registrar_of(&launch.key);
                self.salvage.launches.entry(registrar).or_default().push(launch);
            }
            if !self.salvage.launches.is_empty() {
                let data = postcard::to_stdvec(&self.salvage.launches).expect("names encode");
                self.writer.write(Write::PutBlob { key: BlobKey::Salvage, data: data.into() });
            }
        }
        self.writer.write(Write::DropGroup { group });
    }

    pub(super) fn send_salvage(&mut self) {
        if self.salvage_deadline().is_none_or(|due| due > self.now.moment) {
            return;
        }
        let Salvage { launches, sent, .. } = &mut self.salvage;
        let mut parts = Vec::new();
        for (registrar, all) in launches.iter_mut().filter(|(it, _)| !sent.contains_key(it)) {
            all.retain(|launch| is_lost(&self.topology.directory, launch.home));
            let first = KnownLaunch::in_parts(all.iter().cloned()).into_iter().next();
            parts.extend(first.map(|part| (*registrar, part)));
        }
        self.drop_finished_salvage();
        for (registrar, part) in parts {
            self.salvage.sent.insert(registrar, part.len());
            self.start_task(Task::Salvage(registrar), registrar, Command::Salvage(part));
        }
    }

    pub(super) fn handle_salvage_reply(&mut self, registrar: PlaceId, reply: Option<Reply>) {
        let Salvage { launches, sent, due } = &mut self.salvage;
        let (Some(count), Some(all)) = (sent.remove(&registrar), launches.get_mut(&registrar))
        else {
            return;
        };
        if reply != Some(Reply::Done) {
            *due = self.now.moment + self.settings.ask_again_after;
            return;
        }
        all.drain(..count);
        self.drop_finished_salvage();
    }

    fn drop_finished_salvage(&mut self) {
        let launches = &mut self.salvage.launches;
        launches.retain(|_, all| !all.is_empty());
        if launches.is_empty() {
            self.writer.write(Write::DropBlob { key: BlobKey::Salvage });
        }
    }
}

fn is_lost(directory: &Directory, place: PlaceId) -> bool {
    matches!(directory.standing(place), Standing::Lost { .. })
}
