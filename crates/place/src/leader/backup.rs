//! Choosing a place's *cut*: the point in its log at which a backup copies its state.
//!
//! The cuts of all places must fit together, so no place's copy may depend on anything that another did after
//! its own cut. One edit of the cluster map orders the cuts, and two rules keep its effects from overtaking it:
//!
//! 1. A node acts on a packet only once its directory is as new as the sender's, and a leader cuts before it
//!    does anything else under a directory that has the order. That covers offers and verdicts.
//! 2. A client may read at one place and then write at another, by way of a node that has yet to hear. So every
//!    place is *prepared* before the order is given, and from then until its cut it has the map confirmed before
//!    it takes any command. If that takes too long, the place gives the backup up and serves its clients.
//!
//! `crates/model` checks both. Agents never wait for a backup.

use std::collections::VecDeque;
use std::time::Duration;

use super::command::CommandResult;
use super::{Input, Leader};
use crate::command::{BackupCommand, Rejection, Reply};
use crate::common::directory::BackupOrder;
use crate::host::{Context, Output};
use crate::ids::Moment;
use crate::record::{BackupChange, Change, CutStage};

const CONFIRMATION_WAIT_MAX: Duration = Duration::from_secs(1);
/// A backup whose client has been silent for so long is ended, which frees the pinned states.
const SILENCE_MAX: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Cutter {
    /// The commands that wait for the map to be confirmed, oldest first. Each has the time at which the
    /// confirmation was asked for, once it has been.
    unconfirmed: VecDeque<(Option<Moment>, Input)>,
    give_up_at: Option<Moment>,
    /// In the metadata group: a backup's number, and when it was last renewed.
    renewed: (u64, Moment),
}

impl Cutter {
    pub fn next_deadline(&self) -> Option<Moment> {
        self.give_up_at
    }

    pub(super) fn inputs(&self) -> impl Iterator<Item = &Input> {
        self.unconfirmed.iter().map(|(_, input)| input)
    }
}

impl Leader {
    /// Returns the command unless it must wait for the map to be confirmed.
    pub(super) fn unless_cut_may_be_due(&mut self, input: Input) -> Option<Input> {
        let (_, stage) = self.draft.state().backup.reached;
        if stage != CutStage::Prepared {
            return Some(input);
        }
        self.cutter.unconfirmed.push_back((None, input));
        None
    }

    /// Call this before acting on anything that came under this directory.
    pub(super) fn follow_backup_and_restore(&mut self, context: Context<'_>) {
        self.is_audited = context.directory.audited.contains(&self.draft.state().id);
        if context.directory.restoration.is_none() && !self.is_loading() {
            self.restoration = None;
        }
        let (number, stage) = self.draft.state().backup.reached;
        match context.directory.backup {
            Some(order)
                if order.number == number && order.is_cut && stage == CutStage::Prepared =>
            {
                // No host of a restored cluster knows the clock, and an idle place's last record may be old.
                self.clock.observe(context);
                self.draft.change(Change::Clock(self.clock.now()));
                if let Some(anchor) = self.clock.poll_anchor(self.draft.state(), context) {
                    self.draft.change(anchor);
                }
                self.reach(number, CutStage::Cut)
            }
            Some(order) if order.number == number => {}
            // The place was added too late to be prepared.
            Some(order) if order.is_cut && order.number > number => {
                self.reach(order.number, CutStage::Over)
            }
            _ if stage != CutStage::Over => self.reach(number, CutStage::Over),
            _ => {}
        }
    }

    /// Cuts if that is due, and queues the commands that need not wait any longer.
    pub(super) fn advance_backup(&mut self, context: Context<'_>) {
        self.follow_backup_and_restore(context);
        let new = self.cutter.unconfirmed.iter_mut().rev().take_while(|(asked, _)| asked.is_none());
        if new.map(|(asked_at, _)| *asked_at = Some(context.now)).count() > 0 {
            self.outputs.push_back(Output::ConfirmMap);
        }
        self.cutter.give_up_at = None;
        while let Some(&(Some(asked_at), _)) = self.cutter.unconfirmed.front() {
            let (number, stage) = self.draft.state().backup.reached;
            if stage == CutStage::Prepared && context.map_freshness.confirmed_at < Some(asked_at) {
                let due = asked_at + CONFIRMATION_WAIT_MAX * context.slowdown + 2 * context.transit;
                if context.now < due {
                    self.cutter.give_up_at = Some(due);
                    return;
                }
                self.reach(number, CutStage::Over);
            }
            let (_, input) = self.cutter.unconfirmed.pop_front().expect("it was just seen");
            self.queue_command(input);
        }
    }

    fn reach(&mut self, number: u64, stage: CutStage) {
        self.draft.change(Change::Backup(BackupChange::Reach(number, stage)));
    }

    pub(super) fn perform_backup(
        &mut self,
        context: Context<'_>,
        command: BackupCommand,
    ) -> CommandResult {
        match command {
            BackupCommand::Prepare(number) => {
                // A place that has given this backup up may have taken commands since, so it never goes back.
                if context.directory.backup == Some(BackupOrder { number, is_cut: false })
                    && self.draft.state().backup.reached.0 < number
                {
                    self.reach(number, CutStage::Prepared);
                }
            }
            BackupCommand::Renew(number) => {
                self.cutter.renewed = self.cutter.renewed.max((number, context.now))
            }
            BackupCommand::AwaitSilence(number) => {
                if self.cutter.renewed.0 < number {
                    self.cutter.renewed = (number, context.now);
                }
                if context.now.since(self.cutter.renewed.1) < SILENCE_MAX * context.slowdown {
                    return Err(Rejection::Busy);
                }
            }
            BackupCommand::Load(load) => return self.load(context, load),
            BackupCommand::Read { .. } => {
                return Err(Rejection::Invalid("only a replica has a copy to read".to_owned()));
            }
        }
        Ok(Reply::Done)
    }
}
