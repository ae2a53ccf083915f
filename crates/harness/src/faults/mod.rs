//! The faults, in episodes: up to three that overlap, then healing, then a calm.
//!
//! An episode spoils at most one disk, and the calm lasts until no replica is recovering, so the run
//! stays inside the fault model. It also lasts until every call from before the healing has been
//! answered, so that the next episode cannot hide something that is stuck.

mod link;
mod rig;

use std::ops::{Range, RangeTo};

use anyhow::{Result, ensure};
use fastrand::Rng;
use tokio::time::Instant;

use self::link::Condition;
pub(crate) use self::rig::Rig;
use crate::history::Event;
use crate::run::{PATIENCE, Stage, pause_ms};

const OVERLAP_MAX: usize = 3;
const CALM_MS: Range<u64> = 300..1200;
const BETWEEN_FAULTS_MS: RangeTo<u64> = ..600;
/// Until the healing: mostly about as long as an election, and sometimes past every timeout.
const USUAL_HOLD_MS: RangeTo<u64> = ..3000;
const LONG_HOLD_MS: RangeTo<u64> = ..12_000;
const LONG_HOLD_ONE_IN: u32 = 5;
const STUTTERS: usize = 50;
const STUTTER_MS: Range<u64> = 20..120;
/// How long a node goes on after a backup is taken for it to be rolled back to.
const BACKUP_AGE_MS: u64 = 2000;
const HEALING_POLL_MS: u64 = 100;
const WATCHES_MAX: usize = 20;
const WATCH_INTERVAL_MS: u64 = 200;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Kind {
    Kill,
    KillAll,
    /// A kill, and a start at once.
    Restart,
    Pause,
    PauseAll,
    /// One node from all the others.
    Isolate,
    /// One node hears and is not heard.
    Mute,
    /// One node is heard and does not hear.
    Deafen,
    /// Each link, one way, by the toss of a coin.
    Shred,
    CutAll,
    /// Links fall silent in turn, too briefly for an election, so that letters overtake each other.
    Stutter,
    Wipe,
    RollBack,
    Damage,
}

impl Kind {
    fn spoils_a_disk(self) -> bool {
        matches!(self, Kind::Wipe | Kind::RollBack | Kind::Damage)
    }
}

pub(crate) struct Nemesis {
    pub rig: Rig,
    kinds: Vec<Kind>,
    /// Faults are dealt like cards, so that each has its turn even in a short run.
    deck: Vec<Kind>,
    rng: Rng,
}

impl Nemesis {
    pub fn new(rig: Rig, kinds: &[Kind], rng: Rng) -> Nemesis {
        Nemesis { rig, kinds: kinds.to_vec(), deck: Vec::new(), rng }
    }

    /// Goes on past `until` if some kind of fault has not had its turn.
    pub async fn rage(&mut self, stage: &Stage, until: Instant, is_heavy: bool) -> Result<()> {
        let mut struck = 0;
        while Instant::now() < until || struck < self.kinds.len() {
            pause_ms(self.rng.u64(CALM_MS)).await;
            if is_heavy {
                watch_leaders(stage).await?;
            }
            for kind in self.deal() {
                self.strike(stage, kind).await?;
                struck += 1;
                pause_ms(self.rng.u64(BETWEEN_FAULTS_MS)).await;
            }
            let is_long = self.rng.u32(..LONG_HOLD_ONE_IN) == 0;
            pause_ms(self.rng.u64(if is_long { LONG_HOLD_MS } else { USUAL_HOLD_MS })).await;
            self.heal(stage).await?;
        }
        Ok(())
    }

    pub async fn restart_all(&mut self, stage: &Stage) -> Result<()> {
        self.strike(stage, Kind::KillAll).await?;
        self.heal(stage).await
    }

    fn deal(&mut self) -> Vec<Kind> {
        if self.deck.is_empty() {
            self.deck.clone_from(&self.kinds);
            self.rng.shuffle(&mut self.deck);
        }
        let mut hand: Vec<Kind> = Vec::new();
        for _ in 0..self.rng.usize(1..=OVERLAP_MAX) {
            let has_bad_disk = hand.iter().any(|kind| kind.spoils_a_disk());
            hand.extend(self.deck.pop_if(|kind| !(has_bad_disk && kind.spoils_a_disk())));
        }
        hand
    }

    async fn strike(&mut self, stage: &Stage, kind: Kind) -> Result<()> {
        let nodes = self.rig.cluster.node_count();
        let node = self.rng.usize(..nodes);
        let how = if self.rng.bool() { Condition::Silent } else { Condition::Broken };
        let coins: Vec<bool> = (0..nodes * nodes).map(|_| self.rng.bool()).collect();
        stage.recorder.note(Event::Fault(match kind {
            Kind::KillAll | Kind::PauseAll | Kind::Stutter => format!("{kind:?}"),
            Kind::Shred | Kind::CutAll => format!("{kind:?} {how:?}"),
            Kind::Isolate | Kind::Mute | Kind::Deafen => format!("{kind:?} n{node} {how:?}"),
            _ => format!("{kind:?} n{node}"),
        }));
        let rig = &mut self.rig;
        match kind {
            Kind::Kill => rig.cluster.kill(node)?,
            Kind::KillAll => rig.cluster.kill_all()?,
            Kind::Pause => rig.cluster.pause(node)?,
            Kind::PauseAll => (0..nodes).try_for_each(|node| rig.cluster.pause(node))?,
            Kind::Isolate => rig.cut(how, |from, to| from == node || to == node),
            Kind::Mute => rig.cut(how, |from, _| from == node),
            Kind::Deafen => rig.cut(how, |_, to| to == node),
            Kind::Shred => rig.cut(how, |from, to| coins[from * nodes + to]),
            Kind::CutAll => rig.cut(how, |_, _| true),
            Kind::Stutter => self.stutter().await,
            Kind::Restart | Kind::Wipe | Kind::RollBack | Kind::Damage => {
                self.restart(node, kind).await?;
            }
        }
        Ok(())
    }

    async fn stutter(&mut self) {
        let nodes = self.rig.cluster.node_count();
        for _ in 0..STUTTERS {
            let link = (self.rng.usize(..nodes), self.rng.usize(..nodes));
            self.rig.stall(link, self.rng.u64(STUTTER_MS)).await;
        }
    }

    async fn restart(&mut self, node: usize, kind: Kind) -> Result<()> {
        let takes_backup = self.rng.bool() || !self.rig.has_backup(node);
        if kind == Kind::RollBack && takes_backup {
            self.rig.cluster.kill(node)?;
            self.rig.back_up(node)?;
            self.rig.start_node(node)?;
            pause_ms(BACKUP_AGE_MS).await;
        }
        self.rig.cluster.kill(node)?;
        match kind {
            Kind::Wipe => self.rig.wipe(node)?,
            Kind::RollBack => self.rig.roll_back(node)?,
            Kind::Damage => self.rig.damage(node, &mut self.rng)?,
            _ => {}
        }
        self.rig.start_node(node)
    }

    async fn heal(&mut self, stage: &Stage) -> Result<()> {
        self.rig.heal()?;
        let healed_us = stage.recorder.note(Event::Healed);
        let deadline = Instant::now() + PATIENCE;
        loop {
            self.rig.cluster.check()?;
            let status = stage.client.status().await?;
            let has_recovered = status.nodes.iter().all(|node| node.recovering == Some(0));
            if has_recovered && stage.recorder.has_answered_all_before(healed_us) {
                return Ok(());
            }
            ensure!(
                Instant::now() < deadline,
                "still stuck {PATIENCE:?} after healing: {}",
                serde_json::to_string(&status)?
            );
            pause_ms(HEALING_POLL_MS).await;
        }
    }
}

/// Silences every link of n0, but those to the other replicas of the first place.
pub(crate) async fn cut_off_by_half(rig: &Rig, stage: &Stage) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    let mut status = stage.client.status().await?;
    // A replica that has just started must hear from both others.
    while status.nodes.iter().any(|node| node.recovering != Some(0)) {
        ensure!(Instant::now() < deadline, "the cluster never finished starting");
        pause_ms(100).await;
        status = stage.client.status().await?;
    }
    let is_stranger = |node: usize| !status.places[0].replicas.contains(&format!("n{node}"));
    stage.recorder.note(Event::Fault("HalfCutOff n0".to_owned()));
    rig.cut(Condition::Silent, |from, to| from.min(to) == 0 && is_stranger(from.max(to)));
    Ok(())
}

/// Prolongs a calm until load has moved a leader, so that the next fault strikes while leaders move.
async fn watch_leaders(stage: &Stage) -> Result<()> {
    let mut before = stage.client.status().await?.places;
    for _ in 0..WATCHES_MAX {
        pause_ms(WATCH_INTERVAL_MS).await;
        let after = stage.client.status().await?.places;
        let mut has_moved = false;
        for (old, new) in before.iter().zip(&after) {
            let was_at_home = old.leader.as_ref() == old.replicas.first();
            if was_at_home && new.leader.is_some() && new.leader != old.leader {
                stage.recorder.note(Event::Shed(new.name.clone()));
                has_moved = true;
            }
        }
        if has_moved {
            break;
        }
        before = after;
    }
    Ok(())
}
