//! Finds a launch's agents, by asking every place.
//!
//! The places answer at different moments, so a moving agent may be seen twice or not at all. If it
//! is seen twice, the report with more hops is kept. The home knows how many agents are alive, so
//! the places are asked again, a few times at most, while some are missing. The rest are counted as
//! `unlisted`.

use std::collections::BTreeMap;

use axum::extract::{Path, Query};
use serde::Deserialize;
use utoipa::IntoParams;
use waypoint_api::{Agent, Code, Ending, Inspection, LaunchStatus, Problem, SourceFile};
use waypoint_machine::ProgramHash;
use waypoint_place::{AgentId, Cause, Directory, InspectQuery, LaunchKey, PlaceId, Seen, View};

use super::full::Whose;
use super::{Look, full, incomplete, waits};
use crate::http::agent_ids::{AgentIds, GivenId, MAIN};
use crate::http::body::large_json;
use crate::http::gateway::{Call, Held};
use crate::http::guard::Answered;
use crate::http::outcomes;

/// An inspection has a whole outcome, whose size is not known beforehand. Reserving this much for each
/// lets only a few of one caller's run at once.
const INSPECTION_BYTES: usize = 32 << 20;
/// No place lists more agents than this, so asking again would not find the rest.
const AGENTS_MAX: usize = 64;
const SWEEPS_MAX: usize = 6;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Only {
    /// The `id` of the one agent to show.
    #[param(pattern = "^(main|[0-9a-fA-F]{1,8}|[0-9a-fA-F]{16})$")]
    agent: Option<String>,
    // It shows what a report cuts off, which is all but the first 400 bytes of each variable. One
    // such report showed 6 of 29 findings (journal/decisions/76-the-whole-state-of-a-failed-agent.md). No
    // reason for its being off is recorded, but the text can be huge: a state of 250 MB made a
    // gigabyte (journal/bugs/H6-whole-state-as-text.md). Use it to recover what a failed agent held.
    /// Give the whole last durable state of each agent that has failed, with no variable cut short.
    #[serde(default)]
    full: bool,
}

struct Search {
    call: Call,
    launch: LaunchKey,
    /// The registrar stands in for a home that is not known.
    home: PlaceId,
    is_home_known: bool,
    only: Option<GivenId>,
    /// The agents that the answer has named.
    named: Vec<AgentId>,
    found: BTreeMap<AgentId, Seen>,
    /// The launch's program, and a place from which its source can be fetched.
    program: Option<(PlaceId, ProgramHash)>,
    silent: Vec<PlaceId>,
    /// The silent places whose views are shown all the same.
    unconfirmed: Vec<PlaceId>,
}

/// Show where a launch's agents are, their frames and variables, and what each waits for.
#[utoipa::path(get, path = "/v1/batches/{batch}/launches/{id}/agents", operation_id = "inspect_launch",
    tag = "launches", params(Only), responses((status = OK, body = Inspection)))]
pub async fn inspect(
    call: Call,
    Path((batch, id)): Path<(String, String)>,
    Query(Only { agent, full }): Query<Only>,
) -> Answered {
    let (launch, only) =
        (call.launch_key(&batch, &id)?, agent.as_deref().map(GivenId::parse).transpose()?);
    // If neither its registrar nor its home can tell, its agents are still worth finding.
    let registrar = call.directory().registrar_of(&launch);
    let (home, silent) = match call.briefly().find_home(&launch).await {
        Ok(home) => (home, Vec::new()),
        Err(problem) if matches!(problem.code, Code::Unavailable | Code::PlaceLost) => {
            (registrar, vec![call.directory().resolve(registrar)])
        }
        Err(problem) => return Err(problem.into()),
    };
    let mut search = Search {
        call,
        launch,
        home,
        is_home_known: silent.is_empty(),
        only,
        named: Vec::new(),
        found: BTreeMap::new(),
        program: None,
        silent,
        unconfirmed: Vec::new(),
    };
    let room = search.call.reserve(INSPECTION_BYTES).await;
    // Asking the home first detects a launch that does not exist, and avoids asking every place
    // about a launch that has ended.
    let mut standing = search.ask_home().await?;
    for _ in 0..SWEEPS_MAX {
        if matches!(standing, Some(View::Ended(_))) {
            break;
        }
        search.ask_places().await?;
        standing = search.ask_home().await?;
        let wanted = match standing {
            Some(View::Running { live, .. }) if only.is_none() => live.min(AGENTS_MAX as u64),
            _ => 1,
        };
        if search.found.len() as u64 >= wanted {
            break;
        }
    }
    let is_held = matches!(standing, Some(View::Running { is_held: true, .. }));
    let mut inspection = search.publish(standing).await?;
    if full {
        search.complete_states(&mut inspection).await?;
    }
    if is_held && !search.silent.contains(&search.home()) {
        search.add_holds(&mut inspection, full).await?;
    }
    Ok(large_json(Held { bytes: INSPECTION_BYTES, room }, || Ok(inspection)).await?)
}

impl Search {
    fn home(&self) -> PlaceId {
        self.call.directory().resolve(self.home)
    }

    fn is_wanted(&self, agent: AgentId) -> bool {
        self.only.is_none_or(|id| id.matches(agent))
    }

    async fn ask_places(&mut self) -> Result<(), Problem> {
        let only = self.only.map(GivenId::tag);
        let query = |from| InspectQuery::Agents { launch: self.launch.clone(), only, from };
        let sweep = self.call.sweep_everywhere(&self.silent, query).await?;
        self.silent.extend(sweep.silent);
        self.unconfirmed.extend(sweep.unconfirmed);
        for (place, view) in sweep.views {
            let View::Agents { agents, program, .. } = view else { continue };
            self.program = self.program.or(program.map(|program| (place, program)));
            for seen in agents {
                if self.is_wanted(seen.agent)
                    && self.found.get(&seen.agent).is_none_or(|known| age(known) <= age(&seen))
                {
                    self.found.insert(seen.agent, seen);
                }
            }
        }
        Ok(())
    }

    /// Adds what the home knows of the agents found so far, and gives the rest of its view.
    async fn ask_home(&mut self) -> Result<Option<View>, Problem> {
        let agents = self.found.keys().copied().collect();
        let query = InspectQuery::Launch { launch: self.launch.clone(), agents };
        let mut view = if self.unconfirmed.contains(&self.home()) {
            self.call.glance(self.home, query).await.ok().flatten()
        } else if self.silent.contains(&self.home()) {
            return Ok(None);
        } else {
            match self.call.inspect(self.home, query).await? {
                Look::Confirmed(view) => Some(view),
                Look::Unconfirmed(view) => {
                    self.unconfirmed.push(self.home());
                    self.silent.push(self.home());
                    Some(view)
                }
                Look::Silent => None,
            }
        };
        match &mut view {
            Some(View::Running { waiting, ended, .. }) => {
                ended.iter().for_each(|agent| drop(self.found.remove(agent)));
                waiting.retain(|seen| self.is_wanted(seen.agent));
                for at_home in waiting.drain(..) {
                    let seen = combine(self.found.remove(&at_home.agent), at_home);
                    self.found.insert(seen.agent, seen);
                }
            }
            Some(_) => self.found.clear(),
            None => self.silent.push(self.home()),
        }
        Ok(view)
    }

    async fn sources(&self) -> Result<Vec<SourceFile>, Problem> {
        let Some((place, program)) = self.program else { return Ok(Vec::new()) };
        let Some(View::Sources(files)) =
            self.call.glance(place, InspectQuery::Sources(program)).await?
        else {
            return Ok(Vec::new());
        };
        Ok(files.into_iter().map(|(file, text)| SourceFile { file, text }).collect())
    }

    async fn publish(&mut self, standing: Option<View>) -> Result<Inspection, Problem> {
        let directory = self.call.directory();
        let (live, stopping, outcome) = match &standing {
            Some(View::Running { live, is_cancelled, .. }) => (*live, *is_cancelled, None),
            Some(View::Ended(outcome)) => (0, false, Some(outcomes::publish(&directory, outcome)?)),
            _ => (self.found.len() as u64, false, None),
        };
        let status = match (&standing, outcome.as_ref().map(|outcome| outcome.status)) {
            (_, Some(Ending::Done)) => LaunchStatus::Done,
            (_, Some(Ending::Failed)) => LaunchStatus::Failed,
            (Some(View::Running { is_held: true, .. }), _) => LaunchStatus::Held,
            (Some(_), _) => LaunchStatus::Running,
            (None, _) => LaunchStatus::Unknown,
        };
        let reports = match &standing {
            Some(View::Running { failures, .. }) => &failures[..],
            Some(View::Ended(outcome)) => &outcome.failures,
            _ => &[],
        };
        self.named = reports.iter().map(|it| it.agent).chain(self.found.keys().copied()).collect();
        let ids = &AgentIds::among(self.named.iter().copied());
        let (failures, unlisted_failures) = match &standing {
            Some(View::Running { main_failure, failures, failures_count, .. }) => {
                let reports = main_failure.as_deref().into_iter().chain(failures);
                let reports =
                    reports.map(|report| outcomes::report(&directory, ids, report)).collect();
                (reports, failures_count.saturating_sub(failures.len() as u64))
            }
            _ => (Vec::new(), 0),
        };
        let unreachable = self.unreachable(&standing);
        let mut found: Vec<Seen> = std::mem::take(&mut self.found).into_values().collect();
        found.sort_by_key(|seen| {
            (seen.agent != AgentId::FIRST, seen.wait.cause, seen.dump.is_none())
        });
        found.truncate(AGENTS_MAX);
        Ok(Inspection {
            batch: self.call.own_name(&self.launch.batch),
            id: self.launch.id.to_string(),
            status,
            home: self.is_home_known.then(|| directory.name(self.home()).to_owned()),
            stopping,
            unlisted: live.saturating_sub(found.len() as u64),
            agents: found.into_iter().map(|seen| publish_agent(&directory, ids, seen)).collect(),
            sources: self.sources().await?,
            failures,
            unlisted_failures,
            outcome,
            error: incomplete(&unreachable),
            unreachable,
        })
    }

    /// The silent places, unless the answer is whole without them.
    fn unreachable(&mut self, standing: &Option<View>) -> Vec<String> {
        // An agent that is in doubt may be running at its destination. Of one at a silent place, its home knows only the wait.
        let is_current =
            |seen: &Seen| seen.wait.cause != Cause::InDoubt && !self.silent.contains(&seen.place);
        let is_whole = match standing {
            _ if self.unconfirmed.contains(&self.home()) => false,
            Some(View::Running { live, .. }) => {
                let wanted = if self.only.is_some() { 1 } else { *live };
                self.found.values().filter(|seen| is_current(seen)).count() as u64 >= wanted
            }
            other => other.is_some(),
        };
        self.silent.sort_unstable();
        self.silent.dedup();
        self.call.place_names(if is_whole { &[] } else { &self.silent })
    }

    /// Adds the reports on the held agents. With `full`, they have the states from which a retry would go on.
    async fn add_holds(&self, inspection: &mut Inspection, full: bool) -> Result<(), Problem> {
        let Some((launch, labels)) = self.call.held_launch(self.home, &self.launch).await? else {
            inspection.status = LaunchStatus::Running;
            return Ok(());
        };
        let held = launch.agents.iter().map(|it| it.hold.report.agent);
        let ids = AgentIds::among(held.chain(self.named.iter().copied()));
        let outcome =
            inspection.outcome.insert(self.call.publish_held_with(&launch, &labels, &ids));
        let others = outcome.failures.iter_mut().map(|report| &mut report.state);
        let mut reader = full::Reader::new(&self.call, &self.launch, self.home);
        for (state, agent) in outcome.state.iter_mut().chain(others).zip(&launch.agents) {
            let report = &agent.hold.report;
            if full && self.is_wanted(report.agent) {
                reader.fill(state, &report.failure.kind, Whose::Held(agent.address)).await?;
            }
        }
        Ok(())
    }

    /// Replaces the short state in each failure report with the whole state. If one agent was asked
    /// for, only its report is changed. The leftovers go with `main`.
    async fn complete_states(&self, inspection: &mut Inspection) -> Result<(), Problem> {
        let mains = inspection.failures.iter().take_while(|report| report.agent == MAIN).count();
        let (main, children) = inspection.failures.split_at_mut(mains);
        let (main, children) = match &mut inspection.outcome {
            Some(it) => (it.state.as_mut().zip(it.error.as_ref()), &mut it.failures[..]),
            None => (main.first_mut().map(|it| (&mut it.state, &it.error)), children),
        };
        let is_wanted = |id: &str| self.only.is_none_or(|only| only.matches_shown(id));
        let home = self.home;
        let mut reader = full::Reader::new(&self.call, &self.launch, home);
        if let Some((state, error)) = main.filter(|_| is_wanted(MAIN)) {
            reader.fill(state, &error.kind, Whose::Failed(None)).await?;
        }
        for (position, child) in (0..).zip(children) {
            if is_wanted(&child.agent) {
                reader
                    .fill(&mut child.state, &child.error.kind, Whose::Failed(Some(position)))
                    .await?;
            }
        }
        if let Some(outcome) = inspection.outcome.as_mut().filter(|_| is_wanted(MAIN))
            && (outcome.error.is_some() || !outcome.failures.is_empty())
        {
            let mut states =
                outcome.state.iter().chain(outcome.failures.iter().map(|it| &it.state));
            let is_whole = !states.any(|state| state.stale);
            outcome.leftovers = reader.leftovers(self.named.clone(), is_whole).await?;
        }
        Ok(())
    }
}

/// Orders the reports of one agent from earlier to later in its life.
fn age(seen: &Seen) -> impl Ord + use<> {
    (seen.wait.cause == Cause::Reporting, seen.hops, seen.wait.cause != Cause::NotStarted)
}

/// Merges two reports of one agent. Its place knows its frames, and its home knows what it waits
/// for.
fn combine(known: Option<Seen>, at_home: Seen) -> Seen {
    let Some(known) = known else { return at_home };
    // A source may not have heard yet that its offer was accepted.
    let has_moved = known.place != at_home.place || known.wait.cause == Cause::NotStarted;
    match known.wait.cause {
        _ if has_moved => Seen { hops: known.hops, trail: known.trail, ..at_home },
        Cause::Home => Seen { wait: at_home.wait, ..known },
        _ => known,
    }
}

fn publish_agent(directory: &Directory, ids: &AgentIds, seen: Seen) -> Agent {
    let dump = seen.dump.unwrap_or_default();
    Agent {
        id: ids.of(seen.agent),
        server: seen.is_server,
        place: directory.name(seen.place).to_owned(),
        hops: seen.hops,
        wait: waits::publish(directory, seen.wait),
        stale: false,
        frames: dump.frames.into_iter().map(outcomes::frame).collect(),
        path: outcomes::path(directory, &seen.trail, seen.hops, seen.place),
        bytes: dump.image_bytes,
        memory: dump.memory.as_ref().map(outcomes::memory),
    }
}
