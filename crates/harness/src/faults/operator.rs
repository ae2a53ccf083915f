//! The operator, whose commands change the cluster while the faults strike.
//!
//! A command runs in the background, so it overlaps with the episode's faults and with other commands.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use fastrand::Rng;
use tokio::task::JoinSet;

use super::{Focus, Kind, Rig};
use crate::command::Command;
use crate::history::{Reply, Request};
use crate::run::Stage;
use crate::script::Scripts;

/// A place needs this many nodes for its replicas.
const MEMBERS_MIN: usize = 3;
/// How many commands of one kind are given at once.
const REPEATS_MAX: usize = 2;
/// A replica that has not recovered after this long is taken to be waiting for a dead node.
const HELD_UP_AFTER: Duration = Duration::from_secs(3);

pub struct Operator {
    stage: Arc<Stage>,
    scripts: Arc<Scripts>,
    commands: JoinSet<Finished>,
    /// The operator keeps the cluster near this size.
    usual_members: usize,
    /// Nodes are added one after another, because each takes the next name.
    nodes_to_add: usize,
    /// Nodes from this number on have been added in this episode.
    first_newcomer: usize,
    removed: Vec<usize>,
    /// The places that may be retired or declared lost, and that no earlier episode has.
    expendable: Vec<String>,
    retiring: Vec<String>,
    losing: Vec<String>,
    places_added: usize,
}

/// A command that has returned, if the operator must act on that.
pub enum Finished {
    AddNode { has_succeeded: bool },
    RemoveNode { node: usize, has_succeeded: bool },
    AddPlace(String),
    Other,
}

impl Operator {
    pub fn new(stage: Arc<Stage>, scripts: Arc<Scripts>, nodes: usize) -> Operator {
        Operator {
            expendable: stage.places.expendable.clone(),
            stage,
            scripts,
            commands: JoinSet::new(),
            usual_members: nodes,
            nodes_to_add: 0,
            first_newcomer: nodes,
            removed: Vec::new(),
            retiring: Vec::new(),
            losing: Vec::new(),
            places_added: 0,
        }
    }

    pub fn expendable(&self) -> &[String] {
        &self.expendable
    }

    /// How many fewer members the cluster has than it began with.
    pub fn nodes_missing(&self, rig: &Rig) -> usize {
        self.usual_members.saturating_sub(rig.members().len())
    }

    pub fn is_idle(&self) -> bool {
        self.commands.is_empty()
    }

    /// Begins one or two commands. If there is nothing left to take away, it adds instead.
    pub fn begin(&mut self, kind: Kind, focus: &Focus, rig: &mut Rig, rng: &mut Rng) -> Result<()> {
        let repeats = rng.usize(1..=REPEATS_MAX);
        match kind {
            Kind::AddNode => self.add_nodes(rig),
            Kind::RemoveNode => {
                // Two removals at once are the dangerous case, so that is the usual one.
                for _ in 0..repeats.max(rng.usize(1..=REPEATS_MAX)) {
                    match self.choose_node(focus, rig, rng) {
                        Some(node) => self.remove_node(node, false, rig),
                        None => self.add_nodes(rig),
                    }
                }
            }
            Kind::LoseNode => match self.choose_node(focus, rig, rng) {
                Some(node) => {
                    rig.destroy(node)?;
                    let force = rng.bool();
                    self.remove_node(node, force, rig);
                    if !force && (focus.has_struck || focus.has_pause) {
                        self.force_if_held_up(node, focus.has_struck);
                    }
                }
                None => self.add_nodes(rig),
            },
            Kind::AddPlace => (0..repeats).for_each(|_| self.add_place()),
            Kind::RetirePlace | Kind::LosePlace => {
                (0..repeats).for_each(|_| self.take_place_away(kind, focus, rng));
            }
            Kind::Mistype => {
                let rng = rng.fork();
                self.spawn(|stage, scripts| async move {
                    scripts.mistype(&stage, rng).await;
                    Finished::Other
                });
            }
            _ => unreachable!("{kind:?} is not a command"),
        }
        Ok(())
    }

    /// Waits for the next command to return. Gives `None` at once if none is running.
    pub async fn next_finished(&mut self) -> Option<Finished> {
        Some(self.commands.join_next().await?.expect("a command's task does not panic"))
    }

    pub async fn follow_up(&mut self, finished: Finished, rig: &mut Rig) -> Result<()> {
        match finished {
            Finished::AddNode { has_succeeded: true } => {
                rig.add_node().await?;
                self.wait_until_joined(rig.node_count() - 1);
                self.nodes_to_add -= 1;
                self.add_next_node(rig);
            }
            Finished::AddNode { has_succeeded: false } => self.nodes_to_add = 0,
            Finished::RemoveNode { node, has_succeeded: true } => self.removed.push(node),
            // The node may have been removed all the same, so it is still allowed to exit.
            Finished::RemoveNode { has_succeeded: false, .. } | Finished::Other => {}
            Finished::AddPlace(place) => self.expendable.push(place),
        }
        Ok(())
    }

    /// Called when every command has returned, and the cluster has recovered.
    pub fn end_episode(&mut self, rig: &mut Rig) -> Result<()> {
        self.removed.drain(..).try_for_each(|node| rig.destroy(node))?;
        self.first_newcomer = rig.node_count();
        for place in self.retiring.drain(..).chain(self.losing.drain(..)) {
            self.expendable.retain(|other| *other != place);
            self.scripts.note_gone(&place);
        }
        Ok(())
    }

    fn choose_node(&self, focus: &Focus, rig: &Rig, rng: &mut Rng) -> Option<usize> {
        let mut members = rig.members();
        members.retain(|node| *node < self.first_newcomer);
        let in_focus = focus.nodes.iter().copied().find(|node| members.contains(node));
        (members.len() > MEMBERS_MIN).then(|| in_focus.or_else(|| rng.choice(members)))?
    }

    fn add_nodes(&mut self, rig: &Rig) {
        if self.nodes_to_add == 0 {
            self.nodes_to_add = self.nodes_missing(rig).max(1);
            self.add_next_node(rig);
        }
    }

    fn add_next_node(&mut self, rig: &Rig) {
        if self.nodes_to_add > 0 {
            let command = Command::AddNode { node: rig.node_count(), port: rig.spare_port };
            self.spawn(|stage, scripts| async move {
                Finished::AddNode { has_succeeded: scripts.run(&stage, command).await }
            });
        }
    }

    fn wait_until_joined(&mut self, node: usize) {
        self.spawn(|stage, _| async move {
            let joining = async {
                loop {
                    if let Some(id) = stage.client.map().await.find_node(&format!("n{node}")) {
                        stage.client.wait_until_joined(id).await;
                        return Ok(Reply::Done);
                    }
                    crate::run::pause_ms(100).await;
                }
            };
            stage.recorder.call(Request::Join { node }, joining).await;
            Finished::Other
        });
    }

    fn remove_node(&mut self, node: usize, force: bool, rig: &mut Rig) {
        rig.set_leaving(node, true);
        self.spawn(|stage, scripts| async move {
            let has_succeeded = scripts.run(&stage, Command::RemoveNode { node, force }).await;
            Finished::RemoveNode { node, has_succeeded }
        });
    }

    /// A replica may wait for the dead node until that is removed by force: if the node died during an
    /// exclusion or a recovery, which needs an earlier fault (K2c), or beside a long pause (R14d). The command
    /// says so, and this operator knows that the dead node's disk is the only bad one.
    ///
    /// A place that has a second node down is waiting for that one.
    fn force_if_held_up(&mut self, node: usize, follows_a_fault: bool) {
        self.spawn(|stage, scripts| async move {
            let (name, mut calm_at) = (format!("n{node}"), Instant::now());
            while calm_at.elapsed() < HELD_UP_AFTER {
                crate::run::pause_ms(200).await;
                let Ok(status) = stage.client.status().await else { continue };
                if status.nodes.iter().all(|it| it.name != name) {
                    return Finished::Other;
                }
                let map = stage.client.map().await;
                let Some(id) = map.find_node(&name) else { continue };
                let is_recovering = |node| {
                    let name = format!("{node}");
                    status.nodes.iter().any(|it| it.name == name && it.recovering > Some(0))
                };
                let mut shared = status.places.iter().filter(|it| it.replicas.contains(&name));
                let is_led = shared.all(|it| it.leader.is_some()) && status.map_leader.is_some();
                let is_held_up = (follows_a_fault && !is_led)
                    || map.groups_at(id).flat_map(|group| map.members(group)).any(is_recovering);
                if !is_held_up || status.nodes.iter().any(|it| !it.up && it.name != name) {
                    calm_at = Instant::now();
                }
            }
            scripts.run(&stage, Command::RemoveNode { node, force: true }).await;
            Finished::Other
        });
    }

    fn add_place(&mut self) {
        self.places_added += 1;
        let place = format!("extra-{:04}", self.places_added);
        self.spawn(|stage, scripts| async move {
            match scripts.add_place(&stage, place.clone()).await {
                true => Finished::AddPlace(place),
                false => Finished::Other,
            }
        });
    }

    /// One place may be both retired and declared lost, in either order, in the same episode.
    fn take_place_away(&mut self, kind: Kind, focus: &Focus, rng: &mut Rng) {
        let taken = if kind == Kind::RetirePlace { &mut self.retiring } else { &mut self.losing };
        let left: Vec<&String> = self.expendable.iter().filter(|it| !taken.contains(it)).collect();
        let in_focus = left.iter().copied().find(|place| **place == focus.place);
        let Some(place) = in_focus.or_else(|| rng.choice(left)).cloned() else {
            return self.add_place();
        };
        taken.push(place.clone());
        let command = match kind {
            Kind::RetirePlace => Command::RetirePlace { place },
            _ => Command::LosePlace { place },
        };
        self.spawn(|stage, scripts| async move {
            scripts.run(&stage, command).await;
            Finished::Other
        });
    }

    fn spawn<Running>(&mut self, start: impl FnOnce(Arc<Stage>, Arc<Scripts>) -> Running)
    where
        Running: Future<Output = Finished> + Send + 'static,
    {
        self.commands.spawn(start(self.stage.clone(), self.scripts.clone()));
    }
}
