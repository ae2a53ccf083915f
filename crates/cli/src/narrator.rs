//! Tells a traced launch's path in lines for people, for `waypoint run`.
//!
//! Hops and refusals are told at once, and a wait only when it has lasted. Lines are rationed: a
//! short run is told in full, and a long one at about a line a second, each of which says how many
//! hops were passed over. The caller gives the time and prints the lines.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use waypoint_client::api::{Happening, Memory, Note, Trace};

use crate::output::count;
use crate::report::{describe_memory, size};

const LINES_AT_ONCE_MAX: u32 = 40;
const LINE_INTERVAL: Duration = Duration::from_secs(1);
const LONG_WAIT: Duration = Duration::from_secs(1);
/// More agents than this in one kind of wait share a line.
const WAITERS_NAMED_MAX: usize = 3;
const PLACES_NAMED_MAX: usize = 6;

pub struct Narrator {
    /// What to say when a name is no place's.
    known_places: String,
    agents: HashMap<String, Agent>,
    children_met: u64,
    notes_read: u64,
    hops: u64,
    hops_told: u64,
    refusals_untold: u64,
    /// When all the lines so far will have been earned.
    paid_at: Instant,
    last_too_large: Option<Memory>,
}

#[derive(Default)]
struct Agent {
    name: String,
    /// Such as ` (job.py:7)`.
    site: String,
    destination: Option<String>,
    /// The last that was told, and where. `travel` meets the same one again and again.
    refusal: Option<(String, String)>,
    untold_wait: Option<Wait>,
}

struct Wait {
    since: Instant,
    place: String,
    what: String,
}

impl Narrator {
    pub fn new(places: &[String], now: Instant) -> Narrator {
        let mut listed = places[..places.len().min(PLACES_NAMED_MAX)].join(", ");
        if places.len() > PLACES_NAMED_MAX {
            listed += &format!(" and {} more", places.len() - PLACES_NAMED_MAX);
        }
        Narrator {
            known_places: format!("the places are {listed}"),
            agents: HashMap::new(),
            children_met: 0,
            notes_read: 0,
            hops: 0,
            hops_told: 0,
            refusals_untold: 0,
            paid_at: now,
            last_too_large: None,
        }
    }

    /// Call it before hearing the trace's notes. After a gap, nothing known of any agent still holds.
    pub fn begin(&mut self, trace: &Trace) {
        if trace.from > self.notes_read {
            for agent in self.agents.values_mut() {
                *agent = Agent { name: std::mem::take(&mut agent.name), ..Agent::default() };
            }
        }
        self.notes_read = trace.from + trace.notes.len() as u64;
    }

    pub fn hear(&mut self, note: &Note, now: Instant) -> Option<String> {
        self.hops = note.hops;
        let agent = self.agent(note);
        let wait = describe_wait(&note.happening).filter(|_| !agent.is_retrying());
        agent.untold_wait = wait.map(|what| Wait { since: now, place: note.place.clone(), what });
        match &note.happening {
            Happening::Going { to } => agent.destination = Some(to.clone()),
            Happening::Arrived { from } => {
                agent.refusal = None;
                let line = format!("{}: {from} → {}{}", agent.name, note.place, agent.site);
                return self.tell_hop(line, now);
            }
            Happening::Refused { reason } if reason != "too_large" => {
                let why = match reason.as_str() {
                    "full" => "it has no room now",
                    "unknown" => &self.known_places,
                    _ => "it takes no more agents",
                };
                let line = self.agents.get_mut(&note.agent)?.refuse(&note.place, reason, why)?;
                return self.tell_refusal(line, now);
            }
            Happening::TooLarge { image_bytes, limit_bytes, memory } => {
                let why = format!(
                    "it would carry {}, and the limit is {}",
                    size(*image_bytes),
                    size(*limit_bytes)
                );
                let line = agent.refuse(&note.place, "too_large", &why)?;
                let text = self
                    .tell_refusal(format!("{line}\n{}", describe_memory(memory).trim_end()), now)?;
                self.last_too_large = Some(memory.clone());
                return Some(text);
            }
            Happening::Ended => _ = self.agents.remove(&note.agent),
            _ => {}
        }
        None
    }

    /// The waits that have become long since the last time.
    pub fn long_waits(&mut self, now: Instant) -> Vec<String> {
        let mut by_kind: BTreeMap<String, Vec<String>> = BTreeMap::new();
        for agent in self.agents.values_mut() {
            let wait = agent.untold_wait.take_if(|wait| now - wait.since >= LONG_WAIT);
            let Some(Wait { place, what, .. }) = wait else { continue };
            let line = format!("{}: at {place}, {what}{}", agent.name, agent.site);
            by_kind.entry(format!("{what}{}", agent.site)).or_default().push(line);
        }
        let lines = by_kind.into_iter().flat_map(|(kind, mut lines)| {
            lines.sort();
            match lines.len() {
                many if many > WAITERS_NAMED_MAX => vec![format!("{many} agents: {kind}")],
                _ => lines,
            }
        });
        lines.filter(|_| self.take_ration(now)).collect()
    }

    /// What was left untold, if anything.
    pub fn finish(&self) -> Option<String> {
        let mut untold = Vec::new();
        if self.hops > self.hops_told {
            let hops = count((self.hops - self.hops_told) as usize, "more hop");
            untold.push(format!("{hops}, {} in all", self.hops));
        }
        if self.refusals_untold > 0 {
            untold.push(format!(
                "at least {} not shown",
                count(self.refusals_untold as usize, "refusal")
            ));
        }
        (!untold.is_empty()).then(|| format!("… {}", untold.join("; ")))
    }

    /// Whether this report has just been shown, with a refusal.
    pub fn has_told(&self, memory: &Memory) -> bool {
        self.last_too_large.as_ref() == Some(memory)
    }

    /// A child is named after its function, and numbered as it is first heard of.
    fn agent(&mut self, note: &Note) -> &mut Agent {
        let agent = self.agents.entry(note.agent.clone()).or_insert_with(|| {
            if note.agent == "main" {
                return Agent { name: note.agent.clone(), ..Agent::default() };
            }
            // One that only ends is never mentioned, and would leave a gap in the numbers.
            self.children_met += u64::from(note.happening != Happening::Ended);
            let entry = note.site.as_ref().map_or("agent", |site| &site.entry);
            Agent { name: format!("{entry}#{}", self.children_met), ..Agent::default() }
        });
        if let Some(site) = &note.site {
            agent.site = format!(" ({}:{})", site.file, site.line);
        }
        agent
    }

    fn tell_hop(&mut self, line: String, now: Instant) -> Option<String> {
        if !self.take_ration(now) {
            return None;
        }
        let untold = self.hops.saturating_sub(self.hops_told + 1);
        self.hops_told = self.hops;
        Some(match untold {
            0 => line,
            _ => format!("{line}, after {} not shown", count(untold as usize, "hop")),
        })
    }

    fn tell_refusal(&mut self, line: String, now: Instant) -> Option<String> {
        let is_told = self.take_ration(now);
        self.refusals_untold += u64::from(!is_told);
        is_told.then_some(line)
    }

    fn take_ration(&mut self, now: Instant) -> bool {
        let paid_at = self.paid_at.max(now) + LINE_INTERVAL;
        let is_allowed = paid_at <= now + LINE_INTERVAL * LINES_AT_ONCE_MAX;
        if is_allowed {
            self.paid_at = paid_at;
        }
        is_allowed
    }
}

impl Agent {
    /// The sleeps of `travel`'s backoff are at the line that was refused.
    fn is_retrying(&self) -> bool {
        self.refusal.as_ref().is_some_and(|(_, site)| *site == self.site)
    }

    fn refuse(&mut self, place: &str, reason: &str, why: &str) -> Option<String> {
        let to = self.destination.as_deref().unwrap_or("?").escape_debug();
        let line = format!("{}: {place} → {to} refused as {reason}{}: {why}", self.name, self.site);
        let earlier = self.refusal.replace((line.clone(), self.site.clone()));
        earlier.is_none_or(|(earlier, _)| earlier != line).then_some(line)
    }
}

fn describe_wait(happening: &Happening) -> Option<String> {
    Some(match happening {
        Happening::Going { to } => format!("still on the way to {}", to.escape_debug()),
        Happening::Sleeping { seconds: Some(seconds) } => format!("sleeping for {seconds:.1} s"),
        Happening::Sleeping { seconds: None } => "sleeping for ever".to_owned(),
        Happening::Receiving => "waiting for a message".to_owned(),
        Happening::Joining => "waiting for another agent to end".to_owned(),
        Happening::Calling => "waiting for the reply to a call".to_owned(),
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use waypoint_client::api::Site;

    use super::*;

    fn note(agent: &str, hops: u64, happening: Happening) -> Note {
        let site = Some(Site { entry: "count".to_owned(), file: "job.py".to_owned(), line: 7 });
        Note {
            agent: agent.to_owned(),
            place: "b".to_owned(),
            output_bytes: 0,
            hops,
            site,
            happening,
        }
    }

    #[test]
    fn many_hops_take_few_lines_and_all_are_accounted_for() {
        let start = Instant::now();
        let mut narrator = Narrator::new(&[], start);
        let hop = |number: u64| {
            let arrival = note("main", number, Happening::Arrived { from: "a".to_owned() });
            narrator.hear(&arrival, start + Duration::from_micros(250 * (number - 1)))
        };
        let lines: Vec<String> = (1..=10_000).filter_map(hop).collect();
        assert_eq!(lines.len(), 42);
        assert_eq!(lines[39], "main: a → b (job.py:7)");
        assert_eq!(lines[40], "main: a → b (job.py:7), after 3960 hops not shown");
        assert_eq!(narrator.finish().unwrap(), "… 1999 more hops, 10000 in all");
    }

    #[test]
    fn only_a_long_wait_is_told_and_a_crowd_shares_a_line() {
        let start = Instant::now();
        let mut narrator = Narrator::new(&[], start);
        narrator.hear(&note("main", 0, Happening::Joining), start);
        for agent in ["1", "2", "3", "4", "5"] {
            narrator.hear(&note(agent, 0, Happening::Receiving), start);
        }
        narrator.hear(&note("5", 0, Happening::Resumed), start);
        assert!(narrator.long_waits(start).is_empty());
        let expected = [
            "4 agents: waiting for a message (job.py:7)",
            "main: at b, waiting for another agent to end (job.py:7)",
        ];
        assert_eq!(narrator.long_waits(start + LONG_WAIT), expected);
        assert!(narrator.long_waits(start + 2 * LONG_WAIT).is_empty());
    }

    #[test]
    fn a_refusal_that_repeats_is_told_once() {
        let start = Instant::now();
        let mut narrator = Narrator::new(&[], start);
        let attempt = [
            Happening::Going { to: "c".to_owned() },
            Happening::Refused { reason: "full".to_owned() },
            Happening::Sleeping { seconds: Some(2.0) },
        ];
        let notes = attempt.iter().cycle().take(9).map(|each| note("main", 0, each.clone()));
        assert_eq!(notes.filter_map(|note| narrator.hear(&note, start)).count(), 1);
        assert!(narrator.long_waits(start + LONG_WAIT).is_empty());
    }
}
