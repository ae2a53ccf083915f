//! Gives the visits of one agent. Its home has them once it has ended or is held, and until then it carries them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, Query};
use futures_util::StreamExt;
use serde::Deserialize;
use tokio::time::sleep;
use utoipa::IntoParams;
use waypoint_api::{self as api, Code, History, Problem};
use waypoint_place::{
    AgentId, Cause, Command, InspectQuery, Keeper, KeptVisits, LaunchKey, PlaceId, Reply, Seen,
    Timestamp, VERSION_16, View, Visits,
};

use super::incomplete;
use crate::http::agent_ids::{AgentIds, GivenId, MAIN};
use crate::http::body::json;
use crate::http::gateway::{Call, unexpected};
use crate::http::guard::Answered;

/// The places answer at different moments, so an agent that moves fast can be missed.
const SWEEPS_MAX: u32 = 8;
const SWEEP_PAUSE: Duration = Duration::from_millis(10);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Whose {
    /// The `id` of a child that is running or has failed. By default it is `main`.
    #[param(pattern = "^(main|[0-9a-fA-F]{1,8}|[0-9a-fA-F]{16})$")]
    agent: Option<String>,
}

struct Tracker {
    call: Call,
    launch: LaunchKey,
    home: PlaceId,
    id: GivenId,
    /// The one child that has the id, if its home knows of it.
    child: Option<AgentId>,
    silent: BTreeSet<PlaceId>,
}

/// Show where an agent of a launch has been, and when.
#[utoipa::path(get, path = "/v1/batches/{batch}/launches/{id}/history", operation_id = "get_history",
    tag = "launches", params(Whose), responses((status = OK, body = History)))]
pub async fn history(
    call: Call,
    Path((batch, id)): Path<(String, String)>,
    Query(Whose { agent }): Query<Whose>,
) -> Answered {
    let launch = call.launch_key(&batch, &id)?;
    let id = GivenId::parse(agent.as_deref().unwrap_or(MAIN))?;
    call.check_finalized("`history`").await?;
    let (home, is_known) = match call.briefly().find_home(&launch).await {
        Err(it) if it.code == Code::Unavailable => (call.directory().registrar_of(&launch), false),
        home => (home?, true),
    };
    let silent = BTreeSet::from_iter((!is_known).then_some(home));
    let mut history = Tracker { call, launch, home, id, child: None, silent }.track().await?;
    if !is_known {
        history.launch.place.clear();
    }
    Ok(json(&history))
}

impl Tracker {
    async fn track(&mut self) -> Result<History, Problem> {
        self.identify().await?;
        let mut kept = self.ask_home().await?;
        // A source keeps its copy until it has the verdict, however far the agent has gone. So a copy in doubt is known to
        // be recent only if it is later than all that the first sweep found.
        let mut in_doubt = None::<Seen>;
        for sweep in 0..SWEEPS_MAX {
            if kept.whereabouts != Keeper::Agent {
                break;
            }
            sleep(SWEEP_PAUSE * sweep).await;
            if let Some((seen, is_current)) = self.ask_places().await? {
                let is_new = sweep > 0 && in_doubt.as_ref().is_none_or(|it| it.hops < seen.hops);
                if !is_current || is_new || seen.wait.cause != Cause::InDoubt {
                    return Ok(self.publish_seen(kept, &seen, is_current));
                }
                in_doubt = Some(seen);
            }
            kept = self.ask_home().await?;
        }
        match kept.whereabouts.clone() {
            Keeper::Home { visits, is_whole } => {
                let complete = is_whole && is_counted_from_the_start(&visits);
                Ok(History { complete, ..self.publish(kept, &visits, true) })
            }
            Keeper::Agent if let Some(seen) = in_doubt => {
                self.silent.extend(seen.wait.towards);
                Ok(self.publish_seen(kept, &seen, false))
            }
            Keeper::Agent if !self.silent.is_empty() => {
                Ok(self.publish(kept, &Visits::default(), false))
            }
            Keeper::Agent if self.id.is_main() => {
                Err(Problem::new(Code::Unavailable, "`main` was on the move, and no place had it"))
            }
            _ => Err(no_such_agent()),
        }
    }

    /// Finds the child that the id means, and fails if it could mean several.
    async fn identify(&mut self) -> Result<(), Problem> {
        if self.call.directory().cluster_version < VERSION_16 {
            let message = "`history` takes an id of 16 digits only once the upgrade is finalized";
            let is_short = matches!(self.id, GivenId::Short(_));
            return is_short.then_some(()).ok_or(Problem::new(Code::Invalid, message));
        }
        let (mut namesakes, mut next) = (BTreeSet::new(), (!self.id.is_main()).then_some(0));
        while let Some(from) = next {
            let (launch, tag) = (self.launch.clone(), self.id.tag());
            let query = InspectQuery::Namesakes { launch, tag, from };
            let Some(view) = self.view_of_home(query).await? else { return Ok(()) };
            let View::Namesakes(found, rest) = view else { return Err(unexpected()) };
            namesakes.extend(found);
            next = rest;
        }
        let meant = Vec::from_iter(namesakes.iter().copied().filter(|it| self.id.matches(*it)));
        match meant[..] {
            [] if !namesakes.is_empty() => return Err(no_such_agent()),
            [] | [_] => self.child = meant.first().copied(),
            _ => {
                let ids = AgentIds::among(namesakes);
                let ids = Vec::from_iter(meant.into_iter().map(|it| ids.of(it))).join(" or ");
                let message = format!("several of the launch's agents have the id {}", self.id);
                let remedy = format!("ask for {ids}");
                return Err(Problem { remedy, ..Problem::new(Code::Invalid, message) });
            }
        }
        Ok(())
    }

    /// A silent home is a silent place like any other. The agent may still be found elsewhere.
    async fn view_of_home(&mut self, query: InspectQuery) -> Result<Option<View>, Problem> {
        if self.silent.contains(&self.home) {
            return Ok(None);
        }
        match self.call.briefly().ask(self.home, Command::Inspect(Box::new(query))).await {
            Ok(Reply::View(view)) => Ok(Some(*view)),
            Ok(_) => Err(unexpected()),
            Err(problem) if problem.code == Code::Unavailable => {
                self.silent.insert(self.home);
                Ok(None)
            }
            Err(problem) => Err(problem),
        }
    }

    async fn ask_home(&mut self) -> Result<KeptVisits, Problem> {
        let mut from = 0;
        loop {
            let launch = self.launch.clone();
            let query = match self.child {
                Some(agent) => InspectQuery::VisitsOf { launch, agent, from },
                None => InspectQuery::Visits { launch, agent: self.id.tag(), from },
            };
            let Some(view) = self.view_of_home(query).await? else { break };
            let View::Visits(kept) = view else { return Err(unexpected()) };
            let Keeper::Unsure(next) = kept.whereabouts else { return Ok(*kept) };
            from = next;
        }
        let (labels, started_at, ended_at, position) = Default::default();
        let (id, status) = (self.launch.id.clone(), waypoint_place::Progression::Running);
        let launch = waypoint_place::Match { id, status, labels, started_at, ended_at, position };
        Ok(KeptVisits { launch, whereabouts: Keeper::Agent })
    }

    /// Returns the latest sign of the agent, and whether no silent place can have a later one. Once a place has the agent
    /// for certain, the others are not waited for.
    async fn ask_places(&mut self) -> Result<Option<(Seen, bool)>, Problem> {
        let (id, child, only) = (self.id, self.child, Some(self.id.tag()));
        let query = |from| InspectQuery::Agents { launch: self.launch.clone(), only, from };
        let is_meant = |seen: &Seen| child.map_or(id.matches(seen.agent), |it| it == seen.agent);
        let (mut asked, mut latest) = (self.silent.clone(), None::<Seen>);
        while let Some(places) = self.call.places_not_asked(&mut asked) {
            let mut walks = self.call.fan_out(places, |it| self.call.walk(it, &query, None)).await;
            while let Some(walk) = walks.next().await.transpose()? {
                self.silent.extend(&walk.silent);
                for (_, view) in walk.views {
                    let View::Agents { agents, .. } = view else { continue };
                    // The visits of an agent that has ended are on their way to its home.
                    for seen in agents
                        .into_iter()
                        .filter(is_meant)
                        .filter(|it| it.wait.cause != Cause::Reporting)
                    {
                        if seen.wait.cause != Cause::InDoubt && walk.unconfirmed.is_empty() {
                            return Ok(Some((seen, true)));
                        }
                        latest = latest.into_iter().chain([seen]).max_by_key(|it| it.hops);
                    }
                }
            }
        }
        Ok(latest.map(|seen| {
            let mut places = seen.wait.towards.into_iter().chain([seen.place]);
            let is_current = !places.any(|it| self.silent.contains(&it));
            (seen, is_current)
        }))
    }

    fn publish_seen(&self, kept: KeptVisits, seen: &Seen, is_current: bool) -> History {
        let visits = match seen.wait.cause {
            Cause::NotStarted => Arc::new(Visits::beginning(self.home, kept.launch.started_at)),
            _ => seen.trail.visits(seen.hops, seen.place),
        };
        self.publish(kept, &visits, is_current)
    }

    fn publish(&self, kept: KeptVisits, visits: &Visits, is_current: bool) -> History {
        let is_current = is_current && !self.silent.contains(&self.home);
        let directory = self.call.directory();
        let shown = visits.shown().map(|visit| api::Visit {
            place: directory.name(visit.place).to_owned(),
            arrived_at: visit.arrived_at.map(Timestamp::seconds_since_1970),
            file: visit.site.map(|(file, _)| file.to_owned()),
            line: visit.site.map(|(_, line)| line),
        });
        let silent = Vec::from_iter(self.silent.iter().copied().filter(|_| !is_current));
        let unreachable = self.call.place_names(&silent);
        History {
            launch: self.call.publish_match(self.home, &self.launch.batch, kept.launch),
            agent: self.id.to_string(),
            visits: shown.collect(),
            visits_left_out: visits.left_out(),
            complete: is_current && is_counted_from_the_start(visits),
            error: incomplete(&unreachable),
            unreachable,
        }
    }
}

fn no_such_agent() -> Problem {
    let message = "the launch has no such agent that is running or has failed";
    let remedy = "`waypoint inspect` lists its agents".to_owned();
    Problem { remedy, ..Problem::new(Code::Invalid, message) }
}

/// Visits from before format 15 have no time. They come from a trail, which lacks the hops that stayed at a place.
fn is_counted_from_the_start(visits: &Visits) -> bool {
    visits.shown().next().is_some_and(|first| first.arrived_at.is_some())
}
