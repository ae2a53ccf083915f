//! How the cluster map is edited, and how a node adopts a new version.
//!
//! The map is a document stored in the *metadata group*, a special place that no agent can name. To
//! edit the map, a node reads it, changes it and publishes the next version. If another edit was
//! published first, the node starts again. Any map that a node holds has therefore been committed, and
//! nodes can pass maps to each other freely (`gossip.rs`). Apart from edits, only the confirmations in
//! `freshness.rs` wait for the metadata group.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use waypoint_map::{ClusterMap, Edit, METADATA_GROUP};
use waypoint_place::{Command, Document, Moment, PlaceId, Reply, VERSION_14};

use super::Node;
use super::first_map::outgrown_groups;
use crate::coordinator::{Coordinator, CoordinatorTask};
use crate::disk::{BlobKey, Write};
use crate::interface::{Output, Response};
use crate::replica::Input;
use crate::request_id::RequestId;
use crate::writer::Held;

/// The commands that the node has sent on its own behalf, and that have no reply yet.
#[derive(Default)]
pub struct Tasks {
    coordinator: Coordinator,
    pub has_coordinator_work: bool,
    pending: BTreeMap<RequestId, Task>,
    issued: u64,
}

#[derive(PartialEq)]
pub(super) enum Task {
    Edit {
        edit: Edit,
        client: Option<RequestId>,
    },
    Coordinator(CoordinatorTask),
    ConfirmMap,
    /// Gives a newly founded metadata group its first document.
    PublishFirstMap,
    /// A command with what was left on a replica of a lost place. See `salvage.rs`.
    Salvage {
        round: u64,
        to: PlaceId,
    },
}

impl Tasks {
    pub fn is_arranging(&self) -> bool {
        self.pending.values().any(|it| matches!(it, Task::Edit { edit: Edit::Arrange(_), .. }))
    }

    /// Abandons a client's edit, and returns the id of the node's own request that was carrying it out.
    pub fn cancel(&mut self, id: RequestId) -> Option<RequestId> {
        let serves = |_: &RequestId, task: &mut Task| matches!(task, Task::Edit { client, .. } if *client == Some(id));
        self.pending.extract_if(.., serves).next().map(|(own, _)| own)
    }
}

impl Node {
    pub(super) fn begin_edit(&mut self, edit: Edit, client: Option<RequestId>) {
        self.start_task(
            Task::Edit { edit, client },
            METADATA_GROUP,
            Command::Publish(Document::default()),
        );
    }

    pub(super) fn start_task(&mut self, task: Task, place: PlaceId, command: Command) {
        self.tasks.issued += 1;
        let id = RequestId::own(self.tasks.issued);
        self.tasks.pending.insert(id, task);
        self.send_command(id, place, command);
    }

    /// Adopts a map that this node's replica of the metadata group has committed, handles the replies to
    /// the node's own commands, and starts the tasks that are due.
    pub(super) fn advance_map_and_tasks(&mut self) {
        let committed = self.with_replica(METADATA_GROUP, |_, state| state.document().clone());
        match committed.filter(|_| !self.topology.is_metadata_group_lost) {
            Some(it) if it.version > self.topology.map.version => self.handle_map(&it.bytes),
            Some(it) if it.version == 0 => self.publish_first_map(),
            _ => {}
        }
        while let Some((id, response)) = self.outputs.own_responses.pop_front() {
            let reply = if let Response::Reply(reply) = response { Some(reply) } else { None };
            match (self.tasks.pending.remove(&id), reply) {
                (Some(Task::Edit { edit, client }), reply) => {
                    self.continue_edit(edit, client, reply)
                }
                (Some(Task::Coordinator(coordinator_task)), Some(reply)) => {
                    let edit = self.tasks.coordinator.handle_reply(
                        &self.topology.map,
                        coordinator_task,
                        reply,
                    );
                    self.begin_own_edit(edit);
                }
                (Some(Task::ConfirmMap), reply) => {
                    self.freshness.handle_reply(self.now.moment, reply == Some(Reply::Done));
                    self.scheduler.post_to_leaders(|| Input::MapConfirmed);
                }
                (Some(Task::Salvage { round, to }), reply) => {
                    self.handle_salvage_reply(round, to, reply)
                }
                _ => {}
            }
        }
        self.begin_own_edit(self.overtaking_edit().or(self.parting_edit()));
        self.begin_own_edit(self.raising_edit());
        self.review_map_after_start();
        if self.freshness.poll_ping(self.now.moment) {
            self.start_task(Task::ConfirmMap, METADATA_GROUP, Command::Ping);
        }
        self.advance_salvage();
        if self.coordinator_deadline().is_some_and(|due| due <= self.now.moment) {
            self.run_coordinator_tasks();
        }
        if self.survey_deadline().is_some_and(|due| due <= self.now.moment) {
            self.survey();
        }
    }

    /// Any edit raises an old cluster. This one does nothing else, nor anything if only this node's map is old.
    fn raising_edit(&self) -> Option<Edit> {
        (self.topology.map.awaits_raising()
            && self.scheduler.led().contains(&METADATA_GROUP.into()))
        .then_some(Edit::RaiseVersion(VERSION_14))
    }

    fn publish_first_map(&mut self) {
        if self.scheduler.led().contains(&METADATA_GROUP.into())
            && !self.tasks.pending.values().any(|task| *task == Task::PublishFirstMap)
        {
            let map = &self.topology.map;
            let document = Document { version: map.version, bytes: map.encode() };
            self.start_task(Task::PublishFirstMap, METADATA_GROUP, Command::Publish(document));
        }
    }

    pub(super) fn coordinator_deadline(&self) -> Option<Moment> {
        let is_coordinator = self.scheduler.led().contains(&METADATA_GROUP.into());
        (is_coordinator && self.tasks.has_coordinator_work).then_some(self.tasks.coordinator.due)
    }

    fn run_coordinator_tasks(&mut self) {
        let edit = self.tasks.coordinator.review_loss_recovery(&self.topology.map);
        self.begin_own_edit(edit);
        self.tasks.coordinator.due = self.now.moment + self.settings.search_interval;
        let awaits_outcomes = self.awaits_salvaged_outcomes();
        let mut coordinator_tasks =
            self.tasks.coordinator.tasks(&self.topology.map, awaits_outcomes);
        let is_obsolete = |_: &RequestId, task: &mut Task| matches!(task, Task::Coordinator(coordinator_task) if coordinator_tasks.remove(coordinator_task).is_none());
        for (id, _) in self.tasks.pending.extract_if(.., is_obsolete) {
            self.requests.cancel(id);
        }
        for (coordinator_task, (place, command)) in coordinator_tasks {
            self.start_task(Task::Coordinator(coordinator_task), place, command);
        }
    }

    fn begin_own_edit(&mut self, edit: Option<Edit>) {
        let Some(edit) = edit else { return };
        let task = Task::Edit { edit: edit.clone(), client: None };
        if !self.tasks.pending.values().any(|pending| *pending == task) {
            self.begin_edit(edit, None);
        }
    }

    fn continue_edit(&mut self, edit: Edit, client: Option<RequestId>, reply: Option<Reply>) {
        let response = match reply {
            Some(Reply::Published(current)) if self.handle_document(&current) => {
                // This node's own map is newer if the group is new, has moved on meanwhile, or has gone back.
                let own = &self.topology.map;
                let published = ClusterMap::decode(&current.bytes).map(Arc::new);
                let published = published.filter(|it| {
                    it.version >= own.version
                        || (it.nodes_at_parting_from(own).is_some() && !own.has_refounded(it))
                });
                let base = published.unwrap_or_else(|| own.clone());
                match base.edited(&edit) {
                    Ok(Some(mut next)) => {
                        next.note_milestone(&base, &edit, self.peers.incarnation());
                        let document = Document { version: next.version, bytes: next.encode() };
                        return self.start_task(
                            Task::Edit { edit, client },
                            METADATA_GROUP,
                            Command::Publish(document),
                        );
                    }
                    Ok(None) if client.is_none() => return self.settle_doubt(&edit),
                    Ok(None) => Response::Map(base),
                    Err(error) => Response::EditRefused(error),
                }
            }
            _ => Response::Reply(Reply::Rejected(waypoint_place::Rejection::Busy)),
        };
        match client {
            Some(client) => self.outputs.respond(client, response),
            None => self.forget_doubt(),
        }
    }

    /// Adopts the document's map if it is newer, and returns whether the node now has a real map.
    fn handle_document(&mut self, document: &Document) -> bool {
        self.handle_map(&document.bytes);
        !self.topology.map.is_placeholder()
    }

    /// Adopts the map if it is newer, unless it shows that this node's log must not be used again.
    pub(super) fn handle_map(&mut self, bytes: &Bytes) {
        let Some(map) =
            ClusterMap::decode(bytes).filter(|map| map.version > self.topology.map.version)
        else {
            return;
        };
        self.drain_replicas();
        if self.is_forked_from(&map) {
            self.outputs.push(Output::Forked(Arc::new(map)));
        } else if self.give_up_places_unknown_to(&map) && self.leave_placeholder_for(&map) {
            self.replace_map(Arc::new(map), bytes);
        }
    }

    /// Adopts a newer map. No replica may be running.
    fn replace_map(&mut self, map: Arc<ClusterMap>, bytes: &Bytes) {
        self.disk.answer_to(map.founding.disk_of(self.me), &mut self.writer);
        let number = self.writer.write(Write::PutBlob { key: BlobKey::Map, data: bytes.clone() });
        self.writer.hold(number, Held::MapVersion(map.version));
        let old = &self.topology.map;
        if !old.is_placeholder() && outgrown_groups(old, &map, self.me).next().is_some() {
            self.writer.hold(number, Held::StartFrom(map.clone()));
        }
        let earlier_version = self.topology.map.version;
        let (earlier, removed_earlier) =
            (self.topology.directory.clone(), self.topology.removed.clone());
        self.adopt(map, removed_earlier.clone());
        self.outputs.push(Output::Map(self.topology.map.clone()));
        let listed = earlier.living().filter(|it| self.topology.directory.listing(*it).is_some());
        let ended = listed.map(|place| (place, self.topology.directory.resolve(place)));
        for (place, successor) in
            ended.filter(|(place, successor)| place != successor).collect::<Vec<_>>()
        {
            self.requests.retarget(place, successor);
            self.router.reroute(successor);
        }
        // Even an idle place must tell a new one of the closed batches.
        if self.topology.map.directory_version > earlier_version {
            self.scheduler.post_to_leaders(|| Input::MapConfirmed);
        }
        self.foreign_maps.handle_new_map();
        self.spread_map();
        self.handle_removals(&self.topology.removed - &removed_earlier);
        self.regroup();
    }
}
