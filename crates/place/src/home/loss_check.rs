//! A launch's part in a loss recovery: deciding, at its home, which of its agents were lost.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use serde::{Deserialize, Serialize};

use super::Remains;
use super::launch::{Effects, Launch};
use super::mailbox::LEFTOVERS_BYTES_MAX;
use super::parts::{LaunchMut, Parts, Whole};
use crate::agent::cancellation::Cancellation;
use crate::agent::leftovers::LeftoverKind;
use crate::agent::post::{Address, Awaited, End, LiveAgents, Post};
use crate::agent::report::Report;
use crate::agent::resident::Wakeup;
use crate::common::sizes;
use crate::common::version::VERSION_14;
use crate::ids::{AgentId, PlaceId};
use crate::store::map::Value;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LossCheck {
    pub(crate) unseen: BTreeSet<AgentId>,
    /// The agents that were seen alive, whether or not the home had heard of them.
    pub(crate) seen: BTreeSet<AgentId>,
    /// How many letters each machine that was seen had sent.
    pub(crate) letters_sent: BTreeMap<AgentId, u64>,
    /// The newest state that survives of each agent that was in doubt towards a lost place.
    pub(crate) stranded: BTreeMap<AgentId, Report>,
}

impl Launch {
    pub fn hear_of_stranded(&mut self, agent: AgentId, report: Report) {
        let stranded = &mut self.loss_check.get_or_insert_default().stranded;
        if stranded.get(&agent).is_none_or(|earlier| earlier.progress() <= report.progress()) {
            stranded.insert(agent, report);
        }
    }

    pub fn handle_live_agents(&mut self, live_agents: LiveAgents) {
        let Some(loss_check) = &mut self.loss_check else { return };
        for (machine, live_agent) in live_agents {
            self.limits = live_agent.limits.unwrap_or(self.limits);
            live_agent.agents.iter().for_each(|agent| _ = loss_check.unseen.remove(agent));
            loss_check.seen.extend(&live_agent.agents);
            if let Some(sent) = live_agent.letters_sent {
                let letters_sent = loss_check.letters_sent.entry(machine).or_default();
                *letters_sent = sent.max(*letters_sent);
            }
        }
    }

    pub fn was_seen_alive(&self) -> bool {
        self.loss_check.as_ref().is_some_and(|loss_check| !loss_check.seen.is_empty())
    }

    /// About how much memory the record takes once its living agents are listed.
    pub fn listed_bytes(&self) -> u64 {
        self.memory_bytes() as u64 + self.live_agents * (2 * sizes::AGENT_ID) as u64
    }

    /// Whether a rebuilt launch has gone on at its stand-in, so that no replica's word on its end is needed.
    pub fn has_outlived_its_home(&self) -> bool {
        self.was_seen_alive() || self.has_ended()
    }
}

impl<R: Deref<Target = Launch>, P: Deref<Target = Parts>> Whole<R, P> {
    /// Whether any of the launch's letters were lost. A lost letter may have held a message or a birth,
    /// so what follows it may not be what the program's source says. The whole launch is then stopped.
    fn has_gap(&self, loss_check: &LossCheck) -> bool {
        self.has_lost_letters
            || loss_check
                .letters_sent
                .iter()
                .any(|(machine, sent)| self.lacks_letters(*machine, *sent))
            || loss_check.unseen.iter().any(|agent| self.has_unread_letters(*agent))
    }

    /// Whether the home has yet to read some of the first `sent` letters of a machine that has not
    /// ended.
    fn lacks_letters(&self, machine: AgentId, sent: u64) -> bool {
        !self.has_seen_end_of(machine) && self.letters_read(machine).is_none_or(|read| read < sent)
    }

    fn has_unread_letters(&self, machine: AgentId) -> bool {
        self.machines().get(machine).is_some_and(|each| !each.early.is_empty())
    }

    /// If not, a judgement leaves its output and its results in the store.
    pub fn may_be_harmed(&self) -> bool {
        let is_harmed = |it: &LossCheck| !it.unseen.is_empty() || self.has_gap(it);
        self.is_rebuilt || self.has_ended() || self.loss_check.as_deref().is_some_and(is_harmed)
    }
}

impl LaunchMut<'_> {
    /// Takes the copies of agents from the replicas of a lost place, if those agents may have been lost there.
    /// One that the home does not know may never have been born, because a replica's last entries may not have
    /// committed. So it counts only if its birth may have been lost, in which case the launch fails anyway.
    pub fn hear_of_salvaged(&mut self, Remains { agents, printed }: Remains) {
        let mut reports: Vec<Report> = agents.into_values().collect();
        let Some(loss_check) = self.loss_check.as_deref() else { return };
        let LossCheck { unseen, seen, stranded, .. } = loss_check;
        let may_lack_births =
            self.has_gap(loss_check) || (self.is_rebuilt && unseen.contains(&AgentId::FIRST));
        let is_unknown = |agent| !seen.contains(&agent) && !self.knows(agent);
        reports
            .retain(|it| unseen.contains(&it.agent) || (may_lack_births && is_unknown(it.agent)));
        // An older copy may have a short form where this one has none.
        for report in reports.iter_mut().filter(|it| it.failure.frames.is_empty()) {
            let older = stranded.get(&report.agent).map(|older| older.failure.frames.clone());
            report.failure.frames = older.unwrap_or_default();
        }
        reports.into_iter().for_each(|report| self.hear_of_stranded(report.agent, report));
        if may_lack_births && self.is_rebuilt {
            self.stop_output().merge(printed);
        }
    }

    /// Every later loss recovery says this again, by when the record and its mail are the stand-in's own.
    pub fn hear_of_lost_mail(&mut self) {
        self.has_lost_letters |= self.is_rebuilt && !self.has_ended();
    }

    /// Until a rebuilt launch is judged, nobody can tell `main` that it has been sent nothing.
    pub(super) fn doubt_timeouts(&mut self, posts: &[Post], effects: &Effects) {
        let may_time_out = |post: &Post| {
            matches!(
                post,
                Post::Await {
                    agent: AgentId::FIRST,
                    awaited: Awaited::Message { timeout_seconds: Some(_) }
                }
            )
        };
        if self.is_rebuilt && effects.version >= VERSION_14 && posts.iter().any(may_time_out) {
            self.hear_of_lost_mail();
        }
    }

    pub fn list_living_agents(&mut self, is_unstarted: bool) {
        self.meet_first_agent();
        let living = self.members().those_that(|member| member.has_mailbox() && !is_unstarted);
        let unseen = living.into_iter().collect();
        // If the post that announced a machine was lost, the machine may have ended long ago. Its
        // unread letters are then the only sign of it.
        let unread =
            self.machines().iter().filter_map(|(id, each)| Some((id, each.last_unread()? + 1)));
        let letters_sent = unread.collect();
        let loss_check = self.loss_check.get_or_insert_default();
        (loss_check.unseen, loss_check.letters_sent) = (unseen, letters_sent);
        loss_check.seen.clear();
    }

    pub fn judge(&mut self, lost_place: PlaceId, effects: &mut Effects) {
        if self.has_ended() {
            self.is_rebuilt = false;
            return;
        }
        let Some(loss_check) = &self.loss_check else { return };
        let (has_gap, mut seen) = (self.has_gap(loss_check), loss_check.seen.clone());
        // An agent that was born after the fence cannot have been lost, but may have come too late to be seen.
        if has_gap {
            seen.extend(self.unread_births(&loss_check.letters_sent));
        }
        // If an agent's birth was lost, the copy that it left behind may be the only sign of it.
        let is_unknown = |it: &&AgentId| !self.knows(**it) && !seen.contains(it);
        let unknown = loss_check.stranded.keys().filter(is_unknown);
        let unseen: Vec<AgentId> = loss_check.unseen.iter().chain(unknown).copied().collect();
        let cancellation = match (std::mem::take(&mut self.is_rebuilt), has_gap) {
            (true, _) => Cancellation::HomeLost,
            (false, true) => Cancellation::LettersLost,
            (false, false) => Cancellation::PlaceLost,
        };
        if has_gap {
            self.has_lost_letters = true;
            seen.into_iter().for_each(|agent| self.admit_if_unknown(agent, effects));
            self.stop_after_gap(cancellation, effects);
        }
        for agent in unseen {
            self.admit_if_unknown(agent, effects);
            self.has_lost_an_agent |= !self.has_seen_end_of(agent);
            self.end_as_lost(agent, cancellation, None, lost_place, effects);
        }
        // Keep the stranded copies of agents that survived. If such an agent is lost later, its copy
        // may be the newest state that remains.
        let stranded = self.loss_check.take().map(|it| it.stranded).filter(|it| !it.is_empty());
        self.loss_check =
            stranded.map(|stranded| Box::new(LossCheck { stranded, ..LossCheck::default() }));
        self.close_servers_if_alone(effects);
        self.stop_if_deadlocked_by_loss(effects);
    }

    /// Stops every agent of the launch, whether or not the home knows of it.
    pub fn stop_after_gap(&mut self, cancellation: Cancellation, effects: &mut Effects) {
        self.cancel(cancellation, effects);
        effects.cancellations.push((None, cancellation));
        effects.leaves_orphans = true;
        self.read_all_after_gap(effects);
    }

    /// Fails an agent with the newest state that survives: its own last report if it has sent one, or
    /// else a copy that it left behind. Without either, it gets the launch's arguments.
    fn end_as_lost(
        &mut self,
        agent: AgentId,
        cancellation: Cancellation,
        own: Option<Report>,
        place: PlaceId,
        effects: &mut Effects,
    ) {
        let (kind, message) = cancellation.describe();
        let mut report = Report::bare(kind, message, place);
        let copy =
            self.loss_check.as_mut().and_then(|loss_check| loss_check.stranded.remove(&agent));
        if let Some(known) = own.or(copy) {
            report = report.with_state_of(known);
        }
        if let Some(stamp) = self.machines().get(agent).map(|machine| machine.stamp) {
            self.all_output_mut().note_gap(stamp);
        }
        self.end(agent, End::Failed(Box::new(report)), Vec::new(), effects);
    }

    /// Reads a letter of a launch that has lost other letters. Its messages cannot be trusted, and so
    /// neither can the values that agents return. Each agent that ends fails as lost, and its report
    /// has its state or its value.
    pub(super) fn read_after_gap(
        &mut self,
        address: Address,
        posts: Vec<Post>,
        effects: &mut Effects,
    ) {
        // Agents whose births were lost may still be running when the last known agent has ended.
        effects.leaves_orphans = true;
        for post in posts {
            match post {
                Post::Await { agent, .. } => effects.wakeups.push((
                    address,
                    agent,
                    Wakeup::Cancelled(Cancellation::LettersLost),
                )),
                Post::Send { to, message } => {
                    self.keep(LeftoverKind::Message, to, message, LEFTOVERS_BYTES_MAX)
                }
                Post::Visited(visits) => self.edit_particulars(|it| it.visits = Some(visits)),
                Post::Ended { agent, end, inbox, .. } => {
                    for message in inbox {
                        self.keep(LeftoverKind::Message, agent, message, LEFTOVERS_BYTES_MAX);
                    }
                    let own = end.into_report(Cancellation::LettersLost, address.place);
                    self.admit_if_unknown(agent, effects);
                    self.end_as_lost(agent, Cancellation::LettersLost, own, address.place, effects);
                }
                _ => {}
            }
        }
    }

    /// Stops the launch if its agents are deadlocked because one was lost. The lost agent may have been
    /// about to send what the others wait for, and they must not wait for ever without a report.
    ///
    /// A machine that waits here has no letter in flight. So once every machine is in a wait with no timeout, only
    /// a message from outside can wake one. `main` may wait for that if the program has joined each such agent.
    pub(crate) fn stop_if_deadlocked_by_loss(&mut self, effects: &mut Effects) {
        let all_wait = self.untimed_waiters == self.machines.count()
            && self.owed.is_empty()
            && !self.awaits_driver(effects);
        let may_be_awaited = |reason: Cancellation| {
            self.silenced
                .iter()
                .any(|(agent, it)| *it == reason && !self.awaits_owner_without(*agent))
        };
        if self.has_lost_an_agent
            && all_wait
            && (self.result.is_some() || may_be_awaited(Cancellation::WaitsForLostAgent))
        {
            self.cancel(Cancellation::WaitsForLostAgent, effects);
        } else if all_wait && (self.result.is_none() || effects.version >= VERSION_14) {
            // Such a stop runs no handler, so the agent could not tell the others either.
            let reason = Cancellation::WaitsForStoppedAgent;
            let is_main =
                self.main_failure().is_some_and(|it| it.failure.kind == reason.describe().0);
            if is_main || may_be_awaited(reason) {
                self.cancel(reason, effects);
                // None of the waits could be interrupted.
                if self.untimed_waiters == self.machines.count() {
                    self.cancel(reason.as_kill(), effects);
                }
            }
        }
    }
}
