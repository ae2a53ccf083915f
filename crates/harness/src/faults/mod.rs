//! The faults, in episodes: up to three that overlap, then healing, then a calm.
//!
//! An episode spoils at most one disk, and the calm lasts until no replica is recovering, so the run
//! stays inside the fault model. It also lasts until every call from before the healing has been
//! answered, so that the next episode cannot hide something that is stuck.
//!
//! An episode may also have a few of the operator's commands, in any order with its faults. Faults
//! that were each aimed at random would seldom meet the nodes that a command concerns. So each episode
//! has a [`Focus`], which is one place and some of its replicas, and commands and faults both aim there.

mod disks;
mod network;
mod operator;
mod rig;

use std::ops::{Range, RangeTo};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use fastrand::Rng;
use tokio::time::{Instant, sleep_until, timeout_at};

pub(crate) use self::disks::Disks;
use self::network::Condition;
pub(crate) use self::network::public_host;
use self::operator::Operator;
pub(crate) use self::rig::Rig;
use crate::history::Event;
use crate::run::{Stage, TIMEOUT, pause_ms};

const OVERLAP_MAX: usize = 3;
/// How many kinds of command an episode has. One of these is drawn.
const COMMANDS_PER_EPISODE: [usize; 6] = [0, 1, 1, 2, 2, 2];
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
/// A node gives its places away below 32 MiB, and falls silent when a write finds no room.
const SPARE_BYTES: [u64; 4] = [0, 0, 1 << 20, 24 << 20];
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
    /// SIGTERM.
    Terminate,
    /// Two or three replicas of one place.
    KillGroup,
    PauseGroup,
    /// Two or three replicas of one place from all the other nodes.
    IsolateGroup,
    FillDisk,
    /// Every write and sync on one disk blocks.
    HangDisk,
    AddNode,
    /// One node or two at once, without `--force`. Their disks stay intact.
    RemoveNode,
    /// One node dies for good, and is removed.
    LoseNode,
    AddPlace,
    RetirePlace,
    /// `place declare-lost --force`, although the place's replicas may still be running.
    LosePlace,
    /// `results`, `cancel` and `forget` of a batch that does not exist.
    Mistype,
}

impl Kind {
    /// Removing a node that is down gives up its disk, so a removal counts too.
    fn spoils_a_disk(self) -> bool {
        use Kind::{Damage, LoseNode, RemoveNode, RollBack, Wipe};
        matches!(self, Wipe | RollBack | Damage | RemoveNode | LoseNode)
    }

    fn strikes_a_group(self) -> bool {
        matches!(self, Kind::KillGroup | Kind::PauseGroup | Kind::IsolateGroup)
    }

    pub(crate) fn needs_a_file_system(self) -> bool {
        matches!(self, Kind::FillDisk | Kind::HangDisk)
    }

    pub(crate) fn is_a_command(self) -> bool {
        use Kind::{AddNode, AddPlace, LoseNode, LosePlace, Mistype, RemoveNode, RetirePlace};
        matches!(
            self,
            AddNode | RemoveNode | LoseNode | AddPlace | RetirePlace | LosePlace | Mistype
        )
    }
}

pub(crate) struct Nemesis {
    pub rig: Rig,
    stage: Arc<Stage>,
    operator: Option<Operator>,
    faults: Deck,
    commands: Deck,
    focus: Focus,
    rng: Rng,
    /// Draws the focus and the commands, so that a seed gives the same faults with or without them.
    operator_rng: Rng,
}

/// What an episode's commands and faults aim at.
#[derive(Default)]
struct Focus {
    place: String,
    /// Two or three of its replicas.
    nodes: Vec<usize>,
    /// Whether a fault or a command of this episode has struck already.
    has_struck: bool,
    /// Whether this episode pauses a node at any time.
    has_pause: bool,
}

/// Kinds are dealt like cards, so that each has its turn even in a short run.
struct Deck {
    kinds: Vec<Kind>,
    cards: Vec<Kind>,
    dealt: usize,
}

impl Deck {
    fn of(kinds: Vec<Kind>) -> Deck {
        Deck { kinds, cards: Vec::new(), dealt: 0 }
    }

    fn has_dealt_every_kind(&self) -> bool {
        self.dealt >= self.kinds.len()
    }

    fn refill(&mut self, rng: &mut Rng) {
        if self.cards.is_empty() {
            self.cards.clone_from(&self.kinds);
            rng.shuffle(&mut self.cards);
        }
    }

    fn deal(&mut self, count: usize, hand: &mut Vec<Kind>) {
        for _ in 0..count {
            let has_bad_disk = hand.iter().any(|kind| kind.spoils_a_disk());
            let card = self.cards.pop_if(|kind| !(has_bad_disk && kind.spoils_a_disk()));
            self.dealt += usize::from(card.is_some());
            hand.extend(card);
        }
    }
}

impl Nemesis {
    pub fn new(stage: Arc<Stage>, rig: Rig, kinds: &[Kind], rng: Rng) -> Nemesis {
        let (commands, faults) = kinds.iter().partition(|kind| kind.is_a_command());
        let scripts = stage.scripts.clone();
        Nemesis {
            operator: scripts.map(|it| Operator::new(stage.clone(), it, rig.node_count())),
            rig,
            stage,
            faults: Deck::of(faults),
            commands: Deck::of(commands),
            focus: Focus::default(),
            operator_rng: Rng::with_seed(!rng.get_seed()),
            rng,
        }
    }

    /// Goes on past `until` if some kind of fault has not had its turn.
    pub async fn rage(&mut self, until: Instant, is_heavy: bool) -> Result<()> {
        while Instant::now() < until
            || !self.faults.has_dealt_every_kind()
            || !self.commands.has_dealt_every_kind()
        {
            pause_ms(self.rng.u64(CALM_MS)).await;
            if is_heavy {
                watch_leaders(&self.stage).await?;
            }
            self.focus = self.draw_focus().await?;
            let hand = self.deal();
            // A command gives up on a node only after some seconds, so its faults must often last longer.
            let outlasts_commands =
                hand.iter().any(|it| it.is_a_command()) && self.operator_rng.u32(..3) == 0;
            self.focus.has_pause =
                hand.iter().any(|it| matches!(it, Kind::Pause | Kind::PauseGroup | Kind::PauseAll));
            for kind in hand {
                self.strike(kind).await?;
                self.focus.has_struck = true;
                let milliseconds = self.rng.u64(BETWEEN_FAULTS_MS);
                self.wait_ms(milliseconds).await?;
            }
            let is_long = self.rng.u32(..LONG_HOLD_ONE_IN) == 0 || outlasts_commands;
            let milliseconds = self.rng.u64(if is_long { LONG_HOLD_MS } else { USUAL_HOLD_MS });
            self.wait_ms(milliseconds).await?;
            self.heal().await?;
        }
        Ok(())
    }

    pub async fn restart_all(&mut self) -> Result<()> {
        self.strike(Kind::KillAll).await?;
        self.heal().await
    }

    async fn draw_focus(&mut self) -> Result<Focus> {
        let rng = &mut self.operator_rng;
        let mut places = self.stage.client.status().await?.places;
        let expendable = self.operator.as_ref().map_or(&[][..], Operator::expendable);
        if rng.bool() && places.iter().any(|place| expendable.contains(&place.name)) {
            places.retain(|place| expendable.contains(&place.name));
        }
        let place = places.swap_remove(rng.usize(..places.len()));
        let mut nodes = self.rig.members();
        nodes.retain(|node| place.replicas.contains(&format!("n{node}")));
        rng.shuffle(&mut nodes);
        nodes.truncate(rng.usize(2..=3));
        Ok(Focus { place: place.name, nodes, has_struck: false, has_pause: false })
    }

    fn deal(&mut self) -> Vec<Kind> {
        let mut hand = Vec::new();
        self.commands.refill(&mut self.operator_rng);
        let commands = COMMANDS_PER_EPISODE[self.operator_rng.usize(..COMMANDS_PER_EPISODE.len())];
        self.commands.deal(commands, &mut hand);
        let is_short = self.operator.as_ref().is_some_and(|it| it.nodes_missing(&self.rig) > 1);
        if is_short && !hand.contains(&Kind::AddNode) {
            hand.push(Kind::AddNode);
        }
        let has_commands = !hand.is_empty();
        self.faults.refill(&mut self.rng);
        self.faults.deal(self.rng.usize(1..=OVERLAP_MAX), &mut hand);
        if has_commands {
            // A change is most at risk when the nodes that it concerns fail together.
            let mut groups = self.faults.kinds.clone();
            groups.retain(|kind| kind.strikes_a_group());
            if self.operator_rng.bool() && !hand.iter().any(|kind| kind.strikes_a_group()) {
                hand.extend(self.operator_rng.choice(groups));
            }
            self.operator_rng.shuffle(&mut hand);
        }
        hand
    }

    /// Any node, but in a run with an operator, one in the focus half of the time.
    fn draw_node(&mut self) -> usize {
        let nodes = self.rig.nodes();
        let any = nodes[self.rng.usize(..nodes.len())];
        let is_aimed = self.operator.is_some() && self.operator_rng.bool();
        let aimed = self.operator_rng.choice(&self.focus.nodes).copied();
        aimed.filter(|node| is_aimed && nodes.contains(node)).unwrap_or(any)
    }

    async fn strike(&mut self, kind: Kind) -> Result<()> {
        if let Some(operator) = self.operator.as_mut().filter(|_| kind.is_a_command()) {
            self.stage.recorder.note(Event::Fault(format!("{kind:?}")));
            return operator.begin(kind, &self.focus, &mut self.rig, &mut self.operator_rng);
        }
        let (node, nodes, group) =
            (self.draw_node(), self.rig.node_count(), self.focus.nodes.clone());
        let how = if self.rng.bool() { Condition::Silent } else { Condition::Broken };
        let coins: Vec<bool> = (0..nodes * nodes).map(|_| self.rng.bool()).collect();
        self.stage.recorder.note(Event::Fault(match kind {
            Kind::KillAll | Kind::PauseAll | Kind::Stutter => format!("{kind:?}"),
            Kind::Shred | Kind::CutAll => format!("{kind:?} {how:?}"),
            Kind::Isolate | Kind::Mute | Kind::Deafen => format!("{kind:?} n{node} {how:?}"),
            Kind::KillGroup | Kind::PauseGroup => format!("{kind:?} {group:?}"),
            Kind::IsolateGroup => format!("{kind:?} {group:?} {how:?}"),
            _ => format!("{kind:?} n{node}"),
        }));
        let rig = &mut self.rig;
        match kind {
            Kind::Kill => rig.kill(&[node])?,
            Kind::KillGroup => rig.kill(&group)?,
            Kind::KillAll => rig.kill(&rig.nodes())?,
            Kind::Terminate => rig.terminate(node)?,
            Kind::Pause => rig.pause(&[node])?,
            Kind::PauseGroup => rig.pause(&group)?,
            Kind::PauseAll => rig.pause(&rig.nodes())?,
            Kind::Isolate => rig.cut(how, |from, to| from == node || to == node),
            Kind::IsolateGroup => {
                rig.cut(how, |from, to| group.contains(&from) != group.contains(&to))
            }
            Kind::Mute => rig.cut(how, |from, _| from == node),
            Kind::Deafen => rig.cut(how, |_, to| to == node),
            Kind::Shred => {
                rig.cut(how, |from, to| from.max(to) < nodes && coins[from * nodes + to])
            }
            Kind::CutAll => rig.cut(how, |_, _| true),
            Kind::Stutter => self.stutter().await,
            Kind::FillDisk => {
                self.stage.recorder.note(Event::DiskFilled);
                let spare_bytes = SPARE_BYTES[self.rng.usize(..SPARE_BYTES.len())];
                rig.with_disks(|disks| disks.fill(node, spare_bytes))?;
            }
            Kind::HangDisk => rig.with_disks(|disks| disks.freeze(node))?,
            Kind::Restart | Kind::Wipe | Kind::RollBack | Kind::Damage => {
                self.restart(node, kind).await?;
            }
            _ => unreachable!("a run with commands has an operator"),
        }
        Ok(())
    }

    async fn stutter(&mut self) {
        let nodes = self.rig.nodes();
        for _ in 0..STUTTERS {
            let [from, to] = [(); 2].map(|()| nodes[self.rng.usize(..nodes.len())]);
            self.rig.stall(from, to, self.rng.u64(STUTTER_MS)).await;
        }
    }

    async fn restart(&mut self, node: usize, kind: Kind) -> Result<()> {
        let takes_backup = self.rng.bool() || !self.rig.has_backup(node);
        if kind == Kind::RollBack && takes_backup {
            self.rig.kill(&[node])?;
            self.rig.back_up(node)?;
            self.rig.start_node(node)?;
            self.wait_ms(BACKUP_AGE_MS).await?;
        }
        self.rig.kill(&[node])?;
        match kind {
            Kind::Wipe => self.rig.wipe(node)?,
            Kind::RollBack => self.rig.roll_back(node)?,
            Kind::Damage => self.rig.damage(node, &mut self.rng)?,
            _ => {}
        }
        self.rig.start_node(node)
    }

    /// Meanwhile the operator acts on each command that returns.
    async fn wait_ms(&mut self, milliseconds: u64) -> Result<()> {
        let until = Instant::now() + Duration::from_millis(milliseconds);
        if let Some(operator) = &mut self.operator {
            while let Ok(Some(finished)) = timeout_at(until, operator.next_finished()).await {
                operator.follow_up(finished, &mut self.rig).await?;
            }
        }
        sleep_until(until).await;
        Ok(())
    }

    async fn heal(&mut self) -> Result<()> {
        self.rig.heal().await?;
        let healed_us = self.stage.recorder.note(Event::Healed);
        let deadline = Instant::now() + TIMEOUT;
        loop {
            self.rig.check()?;
            let is_idle = self.operator.as_ref().is_none_or(Operator::is_idle);
            let status = self.stage.client.status().await?;
            let has_recovered = status.nodes.iter().all(|node| node.recovering == Some(0));
            if is_idle && has_recovered && self.stage.recorder.has_answered_all_before(healed_us) {
                return self.operator.as_mut().map_or(Ok(()), |it| it.end_episode(&mut self.rig));
            }
            ensure!(
                Instant::now() < deadline,
                "still stuck {TIMEOUT:?} after healing: {}",
                serde_json::to_string(&status)?
            );
            self.wait_ms(HEALING_POLL_MS).await?;
        }
    }
}

/// Silences every link of n0, but those to the other replicas of the first place.
pub(crate) async fn cut_off_by_half(rig: &Rig, stage: &Stage) -> Result<()> {
    let deadline = Instant::now() + TIMEOUT;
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
