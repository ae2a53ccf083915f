//! The launch record: what a home stores about one running launch.

use std::cmp::max_by_key;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::{Encoding, ProgramHash};

use super::loss_check::LossCheck;
use super::mailbox::Member;
use crate::agent::cancellation::Cancellation;
use crate::agent::launch::{Limits, NewLaunch};
use crate::agent::leftovers::{LeftoverKind, Leftovers};
use crate::agent::post::{Address, End, Post, Posts};
use crate::agent::report::{Outcome, Report};
use crate::agent::resident::Wakeup;
use crate::agent::trace::{Happening, Note, Trace};
use crate::command::Failed;
use crate::command::{LettersPrinted, Printed};
use crate::sizes;
use waypoint_primitives::ids::{AgentId, Name, PlaceId, Timestamp};

const OUTPUT_BYTES_MAX: usize = 64 << 20;
/// The budget of children applies to each agent, so it cannot stop a deep tree of agents. The launch as
/// a whole may therefore have only this many living agents more than one agent's budget.
const AGENTS_HEADROOM: u64 = 100_000;
/// An agent may be joined at any time, so its value or report is kept until the launch ends. Together
/// they may take this many times an agent's memory budget, plus `KEPT_BYTES_HEADROOM`.
const KEPT_BUDGETS_MAX: u64 = 4;
const KEPT_BYTES_HEADROOM: u64 = 64 << 20;
/// An outcome travels in one piece, so reports beyond this total are cut down to the start of their
/// message.
const WHOLE_FAILURES_BYTES_MAX: u64 = 128 << 20;
const GIST_BYTES_MAX: usize = 80;
/// What a living child takes besides its resident and its member: the slack of the trees that hold those, its
/// alarm, its copy of the terms, and a part of the report that a cancel would make.
pub const CHILD_BYTES: usize = 1024;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Launch {
    pub limits: Limits,
    /// The launch's arguments, for the report on a lost agent of which nothing newer survives.
    pub arguments: Bytes,
    /// The launch's machines, by their outermost agents.
    pub machines: BTreeMap<AgentId, Correspondent>,
    pub letters_arrived: u64,
    pub members: BTreeMap<AgentId, Member>,
    pub cancellation: Option<Cancellation>,
    pub dead_letters: u64,
    /// The dead letters themselves, as far as there is room. They are dropped if no agent fails.
    pub leftovers: Option<Box<Leftovers>>,
    pub loss_check: Option<Box<LossCheck>>,
    /// Whether an agent has been lost with a place.
    pub has_lost_an_agent: bool,
    /// Whether letters have been lost with a place. From then on only the ends of agents are read.
    pub has_lost_letters: bool,
    /// How many agents wait here with no timeout. Each is in a different machine.
    pub untimed_waiters: u64,
    /// The record was lost with its home, and no loss recovery has judged the one that replaces it yet.
    pub is_rebuilt: bool,
    pub live_agents: u64,
    pub live_servers: u64,
    pub output: String,
    pub has_dropped_output: bool,
    /// What was printed after letters were lost. It is shown only with the outcome, because a reader that
    /// has seen the lost output could not tell where to go on from.
    pub output_after_gap: String,
    /// How much of the start of that is from a replica of the lost home, and so follows `output` with no gap.
    pub restored_bytes: usize,
    /// The letters that the output up to there covers, unless that is just those that were read.
    pub letters_printed: Option<Box<LettersPrinted>>,
    pub trace: Option<Box<Trace>>,
    pub result: Option<Result<String, Box<Report>>>,
    /// The program that can show the values which children have returned.
    pub program: ProgramHash,
    pub failures: Vec<Report>,
    pub failures_bytes: u64,
    pub saved_bytes: u64,
    /// The size of the values and reports of the agents that have ended.
    pub kept_bytes: u64,
    /// The size of the messages and calls that wait, and of the letters that cannot be read yet.
    pub mail_bytes: usize,
    /// The agents that have joined one with a large result, and have yet to be given it. They are
    /// listed by the place where they wait, each with the agent that it has joined.
    pub owed: BTreeMap<PlaceId, VecDeque<(AgentId, AgentId)>>,
}

/// A machine, as its home knows it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Correspondent {
    pub is_announced: bool,
    pub letters_read: u64,
    pub early: BTreeMap<u64, Unread>,
    /// The server whose reply it waits for.
    pub calling: Option<AgentId>,
}

/// A letter that cannot be read yet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unread {
    /// How many of the launch's letters had arrived before it.
    pub arrival: u64,
    pub address: Address,
    pub posts: Vec<Post>,
}

impl Correspondent {
    pub fn last_unread(&self) -> Option<u64> {
        self.early.keys().next_back().copied()
    }
}

/// What a launch asks of its place.
pub struct Effects {
    pub clock: Timestamp,
    pub wakeups: Vec<(Address, Wakeup)>,
    /// The timeouts to set (`true`) or to clear (`false`).
    pub alarms: Vec<(AgentId, Timestamp, bool)>,
    pub cancellations: Vec<(Option<AgentId>, Cancellation)>,
    /// The children that have just failed, other than by being cancelled.
    pub failed_children: Vec<Failed>,
    /// The launch has been stopped because of lost letters, and may have agents that its home does not
    /// know of. Its cancellation must therefore outlast it.
    pub leaves_orphans: bool,
}

impl Effects {
    pub fn new(clock: Timestamp) -> Effects {
        Effects {
            clock,
            wakeups: Vec::new(),
            alarms: Vec::new(),
            cancellations: Vec::new(),
            failed_children: Vec::new(),
            leaves_orphans: false,
        }
    }
}

impl Launch {
    pub fn new(NewLaunch { terms, arguments }: &NewLaunch) -> Launch {
        Launch {
            limits: terms.limits,
            arguments: arguments.clone(),
            trace: Trace::new(terms.tracing),
            ..Launch::blank()
        }
    }

    fn blank() -> Launch {
        Launch {
            limits: Limits::default(),
            arguments: Bytes::new(),
            machines: BTreeMap::new(),
            letters_arrived: 0,
            members: BTreeMap::new(),
            cancellation: None,
            dead_letters: 0,
            leftovers: None,
            loss_check: None,
            has_lost_an_agent: false,
            has_lost_letters: false,
            untimed_waiters: 0,
            is_rebuilt: false,
            live_agents: 1,
            live_servers: 0,
            output: String::new(),
            has_dropped_output: false,
            output_after_gap: String::new(),
            restored_bytes: 0,
            letters_printed: None,
            trace: None,
            result: None,
            program: ProgramHash::default(),
            failures: Vec::new(),
            failures_bytes: 0,
            saved_bytes: 0,
            kept_bytes: 0,
            mail_bytes: 0,
            owed: BTreeMap::new(),
        }
    }

    /// A blank record for a launch whose home was lost. Its limits are corrected when any of its agents
    /// is reported alive.
    pub fn rebuilt() -> Launch {
        let mut launch = Launch { is_rebuilt: true, ..Launch::blank() };
        launch.list_living_agents(false);
        launch
    }

    /// About how much memory the record takes.
    pub fn size_bytes(&self) -> usize {
        let of_main = match &self.result {
            Some(Ok(json)) => json.len(),
            Some(Err(report)) => report.saved_bytes(),
            None => 0,
        };
        let of_agents = self.members.len() * sizes::MEMBER_ENTRY
            + self.live().saturating_sub(1) as usize * CHILD_BYTES
            + (self.kept_bytes + self.saved_bytes) as usize;
        // Copies of the state share nearly everything, but not the output.
        let texts = self.arguments.len() + 2 * self.output.len();
        let of_mail = self.mail_bytes + self.leftovers.as_ref().map_or(0, |it| it.size_bytes());
        sizes::LAUNCH + texts + of_main + of_agents + of_mail
    }

    pub fn arguments(&self) -> &Bytes {
        &self.arguments
    }

    pub fn restore_arguments(&mut self, arguments: Bytes) {
        if self.arguments.is_empty() {
            self.arguments = arguments;
        }
    }

    /// The output up to its first gap.
    pub fn printed(&self) -> Printed {
        let letters = self.letters_printed.as_deref().cloned().unwrap_or_else(|| {
            let announced = self.machines.iter().filter(|(_, it)| it.is_announced);
            let mut counts: BTreeMap<_, _> =
                announced.map(|(id, it)| (*id, it.letters_read)).collect();
            let sole_machine = counts.keys().next().copied().filter(|_| counts.len() == 1);
            let ended = self.members.iter().filter(|(_, it)| !it.has_mailbox());
            counts.extend(ended.map(|(id, _)| (*id, u64::MAX)));
            LettersPrinted { counts, sole_machine }
        });
        let restored = self.output_after_gap.get(..self.restored_bytes).unwrap_or_default();
        Printed { text: self.output.clone() + restored, letters }
    }

    /// Adds the output that the lost home had, if that is more than is here, and that of the letters which continue it.
    pub(super) fn restore_output(&mut self, salvaged: Printed) {
        let Printed { text, letters } = max_by_key(salvaged, self.printed(), Printed::extent);
        let Some(lost) = text.strip_prefix(&self.output) else { return };
        self.output_after_gap.insert_str(0, lost);
        (self.restored_bytes, self.letters_printed) = (lost.len(), Some(letters.into()));
        let mut machines = std::mem::take(&mut self.machines);
        for (id, machine) in &mut machines {
            for (number, letter) in &mut machine.early {
                self.continue_output(*id, *number, &mut letter.posts);
            }
        }
        self.machines = machines;
    }

    /// Takes the output out of a letter, if the restored output has it already, or if it is the next letter of the
    /// launch's only machine.
    fn continue_output(&mut self, machine: AgentId, number: u64, posts: &mut Vec<Post>) {
        let Some(letters) = self.letters_printed.as_deref_mut() else { return };
        let Some(count) = letters.counts.get_mut(&machine) else { return };
        let is_next = number == *count && letters.sole_machine == Some(machine);
        if is_next {
            *count += 1;
            letters
                .sole_machine
                .take_if(|_| posts.iter().any(|it| matches!(it, Post::Parted { .. })));
        } else if number >= *count {
            return;
        }
        posts.retain(|post| {
            let Post::Output(text) = post else { return true };
            if is_next && self.output.len() + self.restored_bytes <= OUTPUT_BYTES_MAX {
                self.output_after_gap.insert_str(self.restored_bytes, text);
                self.restored_bytes += text.len();
            }
            false
        });
    }

    /// The report on `main`, if it has failed while other agents have yet to stop.
    pub fn main_failure(&self) -> Option<&Report> {
        self.result.as_ref()?.as_ref().err().map(|report| &**report)
    }

    fn values(&self) -> impl Iterator<Item = (AgentId, Bytes)> {
        self.members.iter().filter_map(|(agent, member)| Some((*agent, member.value()?.clone())))
    }

    fn report_on_value(&self, agent: AgentId, value: Bytes, home: PlaceId) -> Report {
        let (kind, _) = Cancellation::MainFailed.describe();
        let message = "it had returned, but the launch was lost with a place before it could end";
        Report { agent, ..Report::bare(kind, message, home) }.with_parcel(self.program, value)
    }

    /// Keeps the values of children, for a launch in which an agent has failed. If `main` is lost, they all
    /// count, and each gets a report while there is room for those.
    fn keep_values(&mut self, home: PlaceId) {
        let is_lost = self.main_failure().is_some_and(Report::may_be_stale);
        for (agent, value) in self.values().collect::<Vec<_>>() {
            let report = is_lost.then(|| self.report_on_value(agent, value.clone(), home));
            self.failures_bytes += report.as_ref().map_or(0, Report::size_bytes) as u64;
            if let Some(report) = report.filter(|_| self.failures_bytes <= WHOLE_FAILURES_BYTES_MAX)
            {
                self.failures.push(report);
            } else if is_lost || !self.members[&agent].is_joined() {
                self.keep(LeftoverKind::Result, agent, value, usize::MAX);
            }
        }
    }

    pub fn is_cancelled(&self) -> bool {
        self.cancellation.is_some()
    }

    pub fn is_cancelled_by_owner(&self) -> bool {
        self.cancellation == Some(Cancellation::Requested)
    }

    pub fn live(&self) -> u64 {
        self.live_agents + self.live_servers
    }

    pub fn has_ended(&self) -> bool {
        self.live() == 0
    }

    /// If the launch ended without a result, the home miscounted its agents. That is reported as a
    /// failure of this launch, so that the place's other launches can continue.
    pub fn into_outcome(mut self, id: Name, home: PlaceId) -> Outcome {
        let has_failures = !matches!(self.result, Some(Ok(_)))
            || !self.failures.is_empty()
            || self.has_dropped_output;
        if has_failures {
            self.keep_values(home);
        }
        let leftovers = self.leftovers.take().filter(|it| has_failures && !it.is_blank());
        let (leftovers, has_dropped_output) = (leftovers.map(Arc::from), self.has_dropped_output);
        let message = "the launch's home lost count of its agents";
        let miscounted = || Err(Box::new(Report::bare("MachineFault", message, home)));
        let Launch { result, output, output_after_gap, failures, dead_letters, trace, .. } = self;
        let result = match result.unwrap_or_else(miscounted) {
            // `main` may return before the cancellation reaches it, or before a child prints.
            Ok(json) if self.has_dropped_output => {
                let (kind, message) = Cancellation::TooMuchOutput.describe();
                Err(Box::new(Report::bare(kind, message, home).with_result(json)))
            }
            result => result,
        };
        let after_gap_bytes = output_after_gap.len().saturating_sub(self.restored_bytes);
        let output = output + &output_after_gap;
        Outcome {
            id,
            result,
            output,
            after_gap_bytes,
            failures,
            dead_letters,
            trace,
            has_dropped_output,
            leftovers,
        }
    }

    pub fn is_rebuilt(&self) -> bool {
        self.is_rebuilt
    }

    /// Ends a rebuilt launch with the outcome that it had before its home was lost.
    pub fn end_with(&mut self, outcome: Outcome, effects: &mut Effects) {
        effects.failed_children.extend(outcome.failed_children(effects.clock));
        let (output, output_after_gap) = outcome.output_around_gap();
        let (output, output_after_gap) = (output.to_owned(), output_after_gap.to_owned());
        let Outcome { result, failures, dead_letters, trace, .. } = outcome;
        let (result, live_agents) = (Some(result), 0);
        *self = Launch {
            has_dropped_output: outcome.has_dropped_output,
            leftovers: outcome.leftovers.map(|it| Box::new(Arc::unwrap_or_clone(it))),
            result,
            output,
            output_after_gap,
            failures,
            dead_letters,
            trace,
            live_agents,
            arguments: std::mem::take(&mut self.arguments),
            ..Launch::blank()
        };
    }

    /// Gives the report on a lost agent the state from a replica that has come late, and says if it did.
    pub fn add_state(&mut self, copy: &Report) -> bool {
        if let Some(Err(report)) = self.result.as_mut().filter(|_| copy.agent == AgentId::FIRST) {
            return report.take_newer_state(copy);
        }
        let Some(report) = self.failures.iter_mut().find(|it| it.agent == copy.agent) else {
            return false;
        };
        let earlier_bytes = report.saved_bytes() as u64;
        let is_taken = report.take_newer_state(copy);
        self.saved_bytes =
            (self.saved_bytes + report.saved_bytes() as u64).saturating_sub(earlier_bytes);
        is_taken
    }

    pub fn abandon(&mut self, report: Report, effects: &mut Effects) {
        self.meet_first_agent();
        self.end(AgentId::FIRST, End::Failed(Box::new(report)), Vec::new(), effects);
    }

    /// Creates the entries for the first agent. That is put off until they are needed, because most
    /// launches send nothing until they end.
    pub(super) fn meet_first_agent(&mut self) {
        if self.members.is_empty() {
            self.members.insert(AgentId::FIRST, Member::new(false));
            self.machines.entry(AgentId::FIRST).or_default().is_announced = true;
        }
    }

    pub fn read(&mut self, mut letter: Posts, effects: &mut Effects) {
        self.meet_first_agent();
        if self.has_lost_letters {
            // The launch must wait for an agent that was born after the loss recovery had counted them.
            births(&letter.posts).for_each(|agent| self.admit_if_unknown(agent, effects));
            self.continue_output(letter.machine, letter.number, &mut letter.posts);
            return self.read_after_gap(letter.address, letter.posts, effects);
        }
        self.mail_bytes += posts_bytes(&letter.posts);
        let correspondent = self.machines.entry(letter.machine).or_default();
        let Posts { address, posts, .. } = letter;
        let arrival = self.letters_arrived;
        self.letters_arrived += 1;
        correspondent.early.insert(letter.number, Unread { arrival, address, posts });
        let mut readable = vec![letter.machine];
        // One letter may let those of several machines be read. They are merged by their arrival.
        let mut ready = BTreeSet::new();
        loop {
            ready.extend(readable.drain(..).filter_map(|id| self.first_arrival(id)));
            let Some((_, machine)) = ready.pop_first() else { break };
            let Some((address, posts)) = self.next_letter(machine) else { continue };
            for post in posts {
                readable.extend(self.read_post(machine, address, post, effects));
            }
            readable.push(machine);
        }
        self.close_servers_if_alone(effects);
        self.stop_if_deadlocked_by_loss(effects);
    }

    pub(super) fn close_servers_if_alone(&mut self, effects: &mut Effects) {
        if self.live_agents > 0 || self.live_servers == 0 || self.is_cancelled() {
            return;
        }
        let has_used_a_server = |agent| self.members.get(&agent).is_some_and(Member::has_called);
        let may_hold_work_of = |agent| self.has_living_child(agent) || has_used_a_server(agent);
        match self.failures.iter().any(|report| may_hold_work_of(report.agent)) {
            true => self.cancel(Cancellation::EndedWithFailures, effects),
            false => self.cancel(Cancellation::LaunchEnded, effects),
        }
    }

    fn has_living_child(&self, parent: AgentId) -> bool {
        (1..).map_while(|number| self.members.get(&parent.child(number))).any(Member::has_mailbox)
    }

    /// Whether the home has yet to read some of the first `sent` letters of a machine that has not
    /// ended.
    pub(super) fn lacks_letters(&self, machine: AgentId, sent: u64) -> bool {
        let has_ended = self.members.get(&machine).is_some_and(|member| !member.has_mailbox());
        !has_ended
            && self
                .machines
                .get(&machine)
                .is_none_or(|each| !each.is_announced || each.letters_read < sent)
    }

    pub(super) fn has_unread_letters(&self, machine: AgentId) -> bool {
        self.machines.get(&machine).is_some_and(|each| !each.early.is_empty())
    }

    /// The agents whose births are in unread letters, other than each machine's first `counted` ones.
    pub(super) fn unread_births(&self, counted: &BTreeMap<AgentId, u64>) -> Vec<AgentId> {
        let letters = self
            .machines
            .iter()
            .flat_map(|(id, machine)| machine.early.range(counted.get(id).copied().unwrap_or(0)..));
        letters.flat_map(|(_, it)| births(&it.posts)).collect()
    }

    /// Takes the letters that wait behind one that will never come. They are in the order of their arrival, except
    /// that none is before an earlier letter of its own machine, or before the one that announces that machine.
    pub(super) fn take_unread(&mut self) -> Vec<(Address, Vec<Post>)> {
        let parted =
            |post: &Post| if let Post::Parted { agent } = post { Some(*agent) } else { None };
        let letters = self.machines.values().flat_map(|machine| machine.early.values());
        let announced_later =
            BTreeSet::from_iter(letters.flat_map(|it| &it.posts).filter_map(parted));
        let mut joining = Vec::from_iter(
            self.machines.keys().copied().filter(|id| !announced_later.contains(id)),
        );
        // Each machine that may go on, by the arrival of its next letter.
        let (mut ready, mut unread) = (BTreeSet::new(), Vec::new());
        loop {
            ready.extend(joining.drain(..).filter_map(|id| self.first_arrival(id)));
            let Some((_, id)) = ready.pop_first() else { return unread };
            if let Some((_, letter)) =
                self.machines.get_mut(&id).and_then(|it| it.early.pop_first())
            {
                joining.extend(letter.posts.iter().filter_map(parted).chain([id]));
                unread.push((letter.address, letter.posts));
            }
        }
    }

    /// When the first of a machine's unread letters arrived, and the machine.
    fn first_arrival(&self, machine: AgentId) -> Option<(u64, AgentId)> {
        Some((self.machines.get(&machine)?.early.first_key_value()?.1.arrival, machine))
    }

    fn next_letter(&mut self, machine: AgentId) -> Option<(Address, Vec<Post>)> {
        let correspondent = self.machines.get_mut(&machine).filter(|each| each.is_announced)?;
        let Unread { posts, .. } = correspondent.early.get(&correspondent.letters_read)?;
        if posts.last() == Some(&Post::Interrupted) {
            return None;
        }
        let letter = correspondent.early.remove(&correspondent.letters_read)?;
        correspondent.letters_read += 1;
        if correspondent.early.is_empty() {
            // An emptied tree keeps its root, which is larger than all the rest of a small agent.
            correspondent.early = BTreeMap::new();
        }
        self.mail_bytes = self.mail_bytes.saturating_sub(posts_bytes(&letter.posts));
        Some((letter.address, letter.posts))
    }

    /// Acts on one post. If the post announces a new machine, returns that machine, whose letters may
    /// now be read.
    fn read_post(
        &mut self,
        machine: AgentId,
        address: Address,
        post: Post,
        effects: &mut Effects,
    ) -> Option<AgentId> {
        match post {
            Post::Output(text) => self.print(&text, effects),
            Post::Interrupted => {}
            Post::Note(note) => self.note(*note, address),
            Post::Cancelled => self.cancel(Cancellation::Requested, effects),
            Post::OutOfRoom => self.cancel(Cancellation::OutOfRoom, effects),
            Post::Born { agent, is_server } => self.admit(agent, is_server, effects),
            Post::Parted { agent } => {
                self.machines.entry(agent).or_default().is_announced = true;
                return Some(agent);
            }
            Post::Send { to, message } => self.deposit(to, message, effects),
            Post::Reply { server, reply } => self.reply(server, reply, effects),
            Post::Await { agent, awaited } => self.wait(agent, machine, address, awaited, effects),
            Post::Ended { agent, end, unreceived, mut inbox, answer } => {
                let note = Note { agent, happening: Happening::Ended, whereabouts: None };
                self.note(note, address);
                self.dead_letters += unreceived;
                let kept_bytes = sizes::MEMBER + end.size_bytes();
                if unreceived > inbox.len() as u64 {
                    self.leftovers().is_partial = true;
                }
                // The value of a child is still here.
                inbox.extend(
                    answer.filter(|_| !self.members.get(&agent).is_some_and(Member::has_joined)),
                );
                self.end(agent, end, inbox, effects);
                self.count_kept(kept_bytes, effects);
            }
        }
        None
    }

    fn count_kept(&mut self, bytes: usize, effects: &mut Effects) {
        self.kept_bytes += bytes as u64;
        let budgets_bytes = self.limits.memory_bytes.saturating_mul(KEPT_BUDGETS_MAX);
        if self.kept_bytes > budgets_bytes.saturating_add(KEPT_BYTES_HEADROOM) {
            self.cancel(Cancellation::TooMuchKept, effects);
        }
    }

    fn print(&mut self, text: &str, effects: &mut Effects) {
        if self.output.len() > OUTPUT_BYTES_MAX {
            self.has_dropped_output = true;
            return self.cancel(Cancellation::TooMuchOutput, effects);
        }
        self.output += text;
    }

    pub(super) fn print_after_gap(&mut self, text: &str) {
        if self.output.len() + self.output_after_gap.len() <= OUTPUT_BYTES_MAX {
            self.output_after_gap += text;
        }
    }

    fn note(&mut self, note: Note, address: Address) {
        if let Some(trace) = &mut self.trace {
            trace.file(note, address.place, self.output.len() as u64);
        }
    }

    /// Counts an agent whose birth may have been lost, so that the launch waits for its report.
    pub(super) fn admit_if_unknown(&mut self, agent: AgentId, effects: &mut Effects) {
        if !self.members.contains_key(&agent) {
            self.admit(agent, false, effects);
        }
    }

    fn admit(&mut self, agent: AgentId, is_server: bool, effects: &mut Effects) {
        self.members.insert(agent, Member::new(is_server));
        *(if is_server { &mut self.live_servers } else { &mut self.live_agents }) += 1;
        if self.live_agents + self.live_servers
            > self.limits.children.saturating_add(AGENTS_HEADROOM)
        {
            self.cancel(Cancellation::TooManyAgents, effects);
        }
    }

    pub(super) fn end(
        &mut self,
        agent: AgentId,
        end: End,
        inbox: Vec<Bytes>,
        effects: &mut Effects,
    ) {
        let Some(is_server) = self.close_mailbox(agent, &end, inbox, effects) else { return };
        *(if is_server { &mut self.live_servers } else { &mut self.live_agents }) -= 1;
        self.machines.remove(&agent);
        match end {
            End::Failed(report) if agent == AgentId::FIRST => {
                self.result = Some(Err(Box::new(self.complete(agent, *report))));
                self.cancel(Cancellation::MainFailed, effects);
            }
            End::Failed(report) => self.file_failure(self.complete(agent, *report), effects),
            End::Json(value) if agent == AgentId::FIRST => self.result = Some(Ok(value)),
            _ if agent == AgentId::FIRST => self.result = Some(Ok("null".to_owned())),
            End::Parcel(_, program) => self.program = program,
            _ => {}
        }
    }

    /// A report that comes with no state gets the launch's arguments. That is all that a home knows of
    /// an agent which never began, or which left no copy outside a place that was lost.
    fn complete(&self, agent: AgentId, report: Report) -> Report {
        let mut report = Report { agent, ..report };
        // Only those who join the agent need this, and its mailbox has it for them.
        report.failure.parting = None;
        // An image that its host could not restore, or that was salvaged, has no short form.
        if let Some(saved) = &report.failure.saved
            && report.failure.frames.is_empty()
            && (report.may_be_stale()
                || (saved.encoding == Encoding::Machine && agent == AgentId::FIRST))
        {
            let saved = report.failure.saved.take();
            report = report.with_arguments(&self.arguments);
            report.failure.saved = saved;
        }
        let lacks_state = report.failure.frames.is_empty() && report.failure.saved.is_none();
        match lacks_state
            && !self.arguments.is_empty()
            && (agent == AgentId::FIRST || report.may_be_stale())
        {
            true => report.with_arguments(&self.arguments),
            false => report,
        }
    }

    fn file_failure(&mut self, mut report: Report, effects: &mut Effects) {
        let saved = report.failure.saved.take();
        self.failures_bytes += report.size_bytes() as u64;
        if self.failures_bytes > WHOLE_FAILURES_BYTES_MAX {
            let message = &report.failure.message;
            let gist = &message[..message.floor_char_boundary(GIST_BYTES_MAX)];
            report.failure = Report::bare(&report.failure.kind, gist, report.place).failure;
        }
        report.failure.saved = saved;
        self.saved_bytes += report.saved_bytes() as u64;
        if !report.is_cancellation() {
            effects.failed_children.push(Failed::new(Name::default(), &report, effects.clock));
        }
        self.failures.push(report);
    }

    /// Stops every agent of the launch. The agents that wait here are told at once. The others may be
    /// at any place, so the cancellation has to be announced.
    pub fn cancel(&mut self, cancellation: Cancellation, effects: &mut Effects) {
        // With an altered library, a server need not come to wait here as the end of this function expects.
        if (self.cancellation, cancellation)
            == (Some(Cancellation::LaunchEnded), Cancellation::Requested)
            && !self.has_ended()
        {
            effects.cancellations.push((None, Cancellation::LaunchEnded));
        }
        if self.cancellation.is_some() || self.has_ended() {
            return;
        }
        self.cancellation = Some(cancellation);
        self.owed.clear();
        let waiting = self.members.iter().filter(|(_, member)| member.is_waiting());
        let waiting: Vec<AgentId> = waiting.map(|(agent, _)| *agent).collect();
        let is_everyone = waiting.len() as u64 == self.live_agents + self.live_servers;
        for agent in waiting {
            self.wake(agent, Wakeup::Cancelled(cancellation), effects);
        }
        // Once no agent is left to call it, a server will come to wait here and needs no announcement.
        // The exception is a server that is still working for a caller that has failed.
        let will_all_come = cancellation == Cancellation::LaunchEnded
            && !self.members.values().any(Member::is_serving);
        if !is_everyone && !will_all_come {
            effects.cancellations.push((None, cancellation));
        }
    }
}

fn births(posts: &[Post]) -> impl Iterator<Item = AgentId> {
    posts.iter().filter_map(|post| match post {
        Post::Born { agent, .. } => Some(*agent),
        _ => None,
    })
}

fn posts_bytes(posts: &[Post]) -> usize {
    posts.iter().map(Post::size_bytes).sum()
}
