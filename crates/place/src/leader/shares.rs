//! Keeping one launch from taking all the room of its owner, by its children or its messages.
//!
//! A launch has a *share* of each place: about half of what the place could hold, or less when little is free. Beyond
//! it, the steps that would make more children or enlarge one wait, children that arrive are refused as full, and the
//! home renews no credit for more. Births stop first, so that the children who exist have room to finish.
//!
//! A share only slows a launch down. If all its machines at this place wait, for room or for their home, the place
//! reports that *stall* to the home. Only the home can tell whether an agent elsewhere may still go on, and so
//! free some room (`home/credits.rs`). If none can, it tells the place to go ahead, and the youngest machines each get
//! a *pass* to a little more. The youngest are usually those that the others wait for. Passes end at about two thirds
//! of the place, and a launch that needs more than that at once fails.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Leader;
use super::room::{self, Lack, Obstacle, Priority};
use super::schedule::Blocked;
use crate::agent::credit::{Need, ShareNews, Stall};
use crate::agent::launch::Terms;
use crate::agent::resident::{Resident, Wait};
use crate::handoff::letter::Letter;
use crate::home::{Fill, Fills, Launch};
use crate::host::Context;
use crate::ids::{LaunchKey, Moment, PlaceId, ResidentId};
use crate::record::Change;
use crate::state::State;

/// The most that a launch's children, or its messages, may take, in thirty-seconds of the whole. Its owner can then
/// still launch at the place.
const LAUNCH_THIRTY_SECONDS_MAX: u64 = 22;
/// How much further one pass lets a launch grow, likewise.
const PASS_THIRTY_SECONDS: u64 = 2;
/// A share is a part of the whole, or of this many times what is free if that is less.
const SHARED_PER_FREE_BYTE: u64 = 5;
const SURVEY_INTERVAL: Duration = Duration::from_millis(500);
/// A survey visits every resident, so a crowded place makes one more seldom.
const SURVEY_PAUSE_PER_AGENT: Duration = Duration::from_micros(10);
/// How often a stall is reported again. One for memory is reported only once no step has got any for this long.
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
const REPORTS_AT_ONCE_MAX: usize = 1024;
/// The outline of a swapped agent may hold a large answer, so one survey looks only at agents of about this size.
const SURVEYED_BYTES_MAX: u64 = 16 << 20;
const HELD_BACK_MAX: usize = 16;

/// What a launch would add. Each value is its share for that, in thirty-seconds.
#[derive(Clone, Copy)]
pub enum Addition {
    /// Children that are spawned, or come from where they were.
    Births = 16,
    Mail = 17,
    /// A child that grows, or arrives by a later hop. So those that go round some places always find room in one.
    Child = 19,
}

#[derive(Default)]
pub struct Shares {
    /// For each resident that has a pass, how much its launch may hold here.
    passes: BTreeMap<ResidentId, u64>,
    /// The stalls that homes have been told of lately, and when.
    reported: BTreeMap<LaunchKey, (Moment, Stall)>,
    /// When a step last got the room that it had waited for, or none waited.
    last_progress: Moment,
    /// The largest of the launches that waited for their share at the last survey.
    held_back: Vec<LaunchKey>,
    next_survey: Moment,
    /// How many of the swapped agents the surveys have got through.
    surveyed: usize,
}

impl Shares {
    pub fn note_progress(&mut self, now: Moment) {
        self.last_progress = now;
    }

    fn has_shortage_lasted(&self, now: Moment) -> bool {
        now.since(self.last_progress) >= REPORT_INTERVAL
    }

    /// What the owner's children hold in launches that can grow no further. It keeps no other launch from starting.
    pub fn held_back_bytes(&self, state: &State, owner: &str) -> u64 {
        let launches = self.held_back.iter().filter(|it| it.owner() == owner);
        launches.map(|it| state.residents.children_bytes(it)).sum()
    }
}

/// What a launch has at the place.
#[derive(Clone, Copy)]
struct Held {
    bytes: u64,
    /// What it has beside that, and never in memory at once (`home/joined.rs`).
    stored_bytes: u64,
}

fn fill(state: &State, context: Context<'_>, addition: Addition, held: Held) -> Fill {
    let fills = room::bounds(state, context).map(|bound| {
        // Births are new work, and leave as much free as launches do.
        let reserved =
            if matches!(addition, Addition::Births) { Priority::Launch as u64 } else { 0 };
        let free_bytes =
            (bound.free_bytes.max(0) as u64).saturating_sub(bound.whole_bytes / 32 * reserved);
        let shared_bytes = bound.whole_bytes.min(free_bytes * SHARED_PER_FREE_BYTE);
        let share_bytes = (shared_bytes / 32 * addition as u64).max(context.room.share_bytes);
        let held_bytes = held.bytes + if bound.lack == Lack::Disk { held.stored_bytes } else { 0 };
        match bound.lack {
            _ if held_bytes <= share_bytes => Fill::WithinShare,
            _ if held_bytes <= bound.whole_bytes / 32 * LAUNCH_THIRTY_SECONDS_MAX => {
                Fill::OverShare
            }
            Lack::Disk => Fill::TooMuchForDisk,
            Lack::Memory => Fill::TooMuchForMemory,
        }
    });
    fills.max().unwrap_or(Fill::WithinShare)
}

/// What the launch's children hold here, and its record apart from the mail.
fn of_agents(state: &State, launch: &LaunchKey, record: Option<&Launch>) -> Held {
    let stored_bytes = record.map_or(0, Launch::joined_bytes);
    let of_record = record.map_or(0, |it| it.size_bytes() - it.mail_bytes) as u64;
    let bytes = state.residents.children_bytes(launch) + of_record.saturating_sub(stored_bytes);
    Held { bytes, stored_bytes }
}

fn held(state: &State, terms: &Terms) -> Held {
    let record = state.homes.get(&terms.home).and_then(|home| home.launch(&terms.launch));
    of_agents(state, &terms.launch, record)
}

pub fn fills(state: &State, context: Context<'_>, key: &LaunchKey, record: &Launch) -> Fills {
    // The mail of many launches together must also leave room for the agents that receive it.
    let held = state.usage_of(key.owner()).into();
    let of_owner = match room::check(state, context, Priority::Credit, held, 0) {
        Ok(()) => Fill::WithinShare,
        Err(_) => Fill::OverShare,
    };
    let mail = Held { bytes: record.mail_bytes as u64, stored_bytes: 0 };
    Fills {
        agents: fill(state, context, Addition::Births, of_agents(state, key, Some(record))),
        mail: fill(state, context, Addition::Mail, mail).max(of_owner),
    }
}

impl Leader {
    /// Whether the launch may still grow, once it holds `pending_bytes` more. The step that takes it over its share
    /// goes ahead in full. `id` is `None` for an arrival.
    pub(super) fn is_within_share(
        &self,
        context: Context<'_>,
        (id, terms): (Option<ResidentId>, &Terms),
        addition: Addition,
        pending_bytes: u64,
    ) -> bool {
        let held = held(self.draft.state(), terms);
        let bytes = held.bytes + pending_bytes;
        match fill(self.draft.state(), context, addition, Held { bytes, ..held }) {
            Fill::WithinShare => true,
            Fill::OverShare => id.and_then(|id| self.shares.passes.get(&id)) >= Some(&bytes),
            Fill::TooMuchForDisk | Fill::TooMuchForMemory => false,
        }
    }

    /// Gives passes to the younger half of the launch's machines that wait for its share.
    pub(super) fn go_ahead(&mut self, context: Context<'_>, launch: &LaunchKey) {
        self.shares.reported.remove(launch);
        let state = self.draft.state();
        let waiting = self.blocked.lacking_room(ResidentId(0)).filter_map(|(id, obstacle)| {
            let terms = &state.residents.get(id)?.terms;
            (matches!(obstacle, Obstacle::Share(..)) && terms.launch == *launch)
                .then_some((id, terms))
        });
        let waiting: Vec<_> = waiting.collect();
        let whole_bytes = room::bounds(state, context).map(|it| it.whole_bytes).min().unwrap_or(0);
        for (id, terms) in &waiting[waiting.len() / 2..] {
            let bytes_max = held(state, terms).bytes + whole_bytes / 32 * PASS_THIRTY_SECONDS;
            self.shares.passes.insert(*id, bytes_max);
        }
    }

    pub(super) fn next_survey(&self) -> Option<Moment> {
        let is_needed = self.blocked.any_lacks_room() || self.draft.state().has_swapped_agents();
        is_needed.then_some(self.shares.next_survey)
    }

    /// Tells homes of their launches' stalls, and swaps agents that wait for memory.
    pub(super) fn survey_stalls(&mut self, context: Context<'_>) {
        match self.next_survey() {
            None => return self.shares.note_progress(context.now),
            Some(due) if context.now < due => return,
            Some(_) => {}
        }
        self.swap_agents(context, context.now.since(self.shares.last_progress));
        let swapped = self.next_swapped_launches(context.now);
        let state = self.draft.state();
        let pause = SURVEY_INTERVAL + SURVEY_PAUSE_PER_AGENT * state.agents() as u32;
        self.shares.next_survey = context.now + pause;
        self.shares.passes.retain(|id, _| state.residents.get(*id).is_some());
        self.shares.held_back = self.held_back_launches();

        let stalls = self.stalls(context, &swapped);
        self.shares.reported.retain(|launch, (then, stall)| {
            context.now.since(*then) < REPORT_INTERVAL
                && stalls.get(launch).is_some_and(|it| it.1 == *stall)
        });
        // Letters may overtake each other, and would pile up for a home that is down. So they go one at a time.
        let on_their_way: BTreeSet<&LaunchKey> = state.outbox.share_news().collect();
        let news = stalls.into_iter().filter(|(launch, _)| {
            !self.shares.reported.contains_key(launch) && !on_their_way.contains(launch)
        });
        for (launch, (to, stall)) in news.take(REPORTS_AT_ONCE_MAX).collect::<Vec<_>>() {
            self.shares.reported.insert(launch.clone(), (context.now, stall.clone()));
            let letter = Box::new(Letter::Share { launch, news: ShareNews::Stalled(stall) });
            self.draft.change(Change::Mail { to, letter });
        }
    }

    /// The launches of the swapped agents that this survey looks at.
    fn next_swapped_launches(&mut self, now: Moment) -> Vec<LaunchKey> {
        if !self.shares.has_shortage_lasted(now) {
            return Vec::new();
        }
        let (swapped, mut launches, mut bytes) = (&self.draft.state().swapped, Vec::new(), 0);
        let first = std::mem::take(&mut self.shares.surveyed);
        for (needed_bytes, launch) in swapped.values().filter(|(it, _)| *it > 0).skip(first) {
            if bytes >= SURVEYED_BYTES_MAX {
                self.shares.surveyed = first + launches.len();
                break;
            }
            bytes += needed_bytes;
            launches.push(launch.clone());
        }
        launches
    }

    fn held_back_launches(&self) -> Vec<LaunchKey> {
        let residents = &self.draft.state().residents;
        let steps = self.blocked.lacking_room(ResidentId(0));
        let steps = steps.filter(|(_, obstacle)| matches!(obstacle, Obstacle::Share(..)));
        let launches = steps.filter_map(|(id, _)| Some(&residents.get(id)?.terms.launch));
        let by_size = BTreeSet::from_iter(launches.map(|it| (residents.children_bytes(it), it)));
        by_size.into_iter().rev().take(HELD_BACK_MAX).map(|(_, it)| it.clone()).collect()
    }

    /// The launches whose machines here all wait, for their home or for memory. Each comes with its home.
    fn stalls(
        &self,
        context: Context<'_>,
        swapped: &[LaunchKey],
    ) -> BTreeMap<LaunchKey, (PlaceId, Stall)> {
        let (residents, mut stalls) = (&self.draft.state().residents, BTreeMap::new());
        for (id, obstacle) in self.blocked.lacking_room(ResidentId(0)) {
            if let Some(resident @ Resident { terms, .. }) = residents.get(id)
                && !stalls.contains_key(&terms.launch)
                && self.need(context, resident, obstacle).is_some()
            {
                let stall = Stall::default();
                stalls.insert(terms.launch.clone(), (terms.home, stall));
            }
        }
        for launch in swapped {
            if !stalls.contains_key(launch)
                && let Some((_, parked)) = residents.parked.of_launch(launch).next()
            {
                let stall = Stall::default();
                stalls.insert(launch.clone(), (parked.resident.terms.home, stall));
            }
        }
        for (id, resident) in residents.active() {
            if stalls.is_empty() {
                break;
            }
            let Some((_, stall)) = stalls.get_mut(&resident.terms.launch) else { continue };
            let machine = (resident.outermost(), resident.letters_sent);
            if let Some(Blocked::Room(obstacle)) = self.blocked.get(id)
                && let Some(need) = self.need(context, resident, obstacle)
            {
                stall.blocked.push(machine);
                stall.need = stall.need.min(need);
            } else {
                stalls.remove(&resident.terms.launch);
            }
        }
        stalls.retain(|launch, (_, stall)| {
            residents.parked.of_launch(launch).all(|(id, parked)| {
                let machine = (parked.resident.outermost(), parked.resident.letters_sent);
                if let Wait::Swapped(_) = parked.resident.wait {
                    stall.blocked.push(machine);
                    (stall.need, stall.has_swapped_agents) = (stall.need.min(Need::Memory), true);
                    return !self.draft.state().is_due(launch.owner(), id);
                }
                stall.waiting.push(machine);
                matches!(parked.resident.wait, Wait::Home { .. })
            })
        });
        stalls
    }

    /// `None` if the step waits for a disk, or only for a moment.
    pub(super) fn need(
        &self,
        context: Context<'_>,
        resident: &Resident,
        obstacle: &Obstacle,
    ) -> Option<Need> {
        let state = self.draft.state();
        let held = held(state, &resident.terms);
        match obstacle {
            Obstacle::Share(addition, _) => match fill(state, context, *addition, held) {
                Fill::OverShare => Some(Need::Pass),
                Fill::TooMuchForMemory => Some(Need::TooMuch),
                Fill::WithinShare | Fill::TooMuchForDisk => None,
            },
            Obstacle::Growth(growth) => {
                let own_bytes = if resident.is_child() { 0 } else { resident.size_bytes() as u64 };
                if room::can_never_fit(context, held.bytes + own_bytes + growth.bytes) {
                    return Some(Need::TooMuch);
                }
                (self.shares.has_shortage_lasted(context.now)
                    && self.check_growth(context, growth) == Err(Lack::Memory))
                .then_some(Need::Memory)
            }
            Obstacle::Busy(_) | Obstacle::Mail(_) => None,
        }
    }
}
