//! The visits that a home has: those of `main` once it has ended, and those in the reports on failed and held agents.

use std::sync::Arc;

use waypoint_primitives::visits::Visits;

use super::Home;
use super::parts::LaunchRef;
use crate::agent::particulars::Particulars;
use crate::agent::report::{Outcome, Report};
use crate::command::Rejection;
use crate::command::search::{Keeper, KeptVisits, Match, Progression};
use crate::command::view::View;
use crate::ids::{AgentId, LaunchKey, PlaceId};

/// The most reports that one query reads.
const REPORTS_MAX: u64 = 256;

impl Home {
    /// Of the first agent that is wanted, given that this is the home `id`. The search among the reports of a running
    /// launch begins at `from`.
    pub fn visits(
        &self,
        id: PlaceId,
        key: &LaunchKey,
        is_wanted: impl Fn(AgentId) -> bool,
        from: u64,
    ) -> Result<KeptVisits, Rejection> {
        if let Some(launch) = self.whole_launch(key) {
            let whereabouts = of_running(id, launch, is_wanted, from);
            return Ok(KeptVisits { launch: launch.to_match(&key.id), whereabouts });
        }
        let outcomes = self.outcomes(&key.batch);
        let Some((outcome, position)) = outcomes.get(&key.id).zip(outcomes.position(&key.id))
        else {
            // Its outcome is still at another place.
            let launch = Match::new(&key.id, Progression::Running, None, None);
            let awaited = KeptVisits { launch, whereabouts: of_main(id, None, None) };
            return self
                .has_record_of(key)
                .then_some(awaited)
                .ok_or(self.no_such_launch(&key.batch));
        };
        let whereabouts = match outcome.failures.iter().find(|it| is_wanted(it.agent)) {
            _ if is_wanted(AgentId::FIRST) => outcome.keeper_of_main(id),
            Some(report) => of_report(report),
            None => Keeper::Nobody,
        };
        Ok(KeptVisits { launch: outcome.to_match(position, self.is_shown(key)), whereabouts })
    }

    pub fn namesakes(&self, key: &LaunchKey, tag: u32, from: u64) -> View {
        let has_tag = |agent: &AgentId| agent.tag() == tag;
        let Some(launch) = self.whole_launch(key) else {
            let outcome = self.outcomes(&key.batch).get(&key.id);
            let failed = outcome.iter().flat_map(|it| &it.failures).map(|it| it.agent);
            return View::Namesakes(failed.filter(has_tag).collect(), None);
        };
        // Every page has these, so one that fails meanwhile is not missed.
        let members = AgentId::with_tag(tag).flat_map(|ids| {
            launch.members().starting_at(*ids.start()).take_while(move |(it, _)| ids.contains(it))
        });
        let living = members.filter(|(_, it)| it.has_mailbox()).map(|(agent, _)| agent);
        let end = from.saturating_add(REPORTS_MAX).min(launch.counts.failures);
        let failed = (from..end).filter_map(|at| launch.failure(at)).map(|it| it.agent);
        let next = Some(end).filter(|end| *end < launch.counts.failures);
        View::Namesakes(living.chain(failed).filter(has_tag).collect(), next)
    }
}

impl Outcome {
    pub fn keeper_of_main(&self, home: PlaceId) -> Keeper {
        of_main(home, self.particulars(), self.result.as_ref().err().map(|it| &**it))
    }
}

fn of_running(
    home: PlaceId,
    launch: LaunchRef<'_>,
    is_wanted: impl Fn(AgentId) -> bool,
    from: u64,
) -> Keeper {
    if let Some(hold) = launch.all_holds().find(|it| is_wanted(it.report.agent)) {
        return of_report(&hold.report);
    }
    if is_wanted(AgentId::FIRST) {
        return match launch.result {
            Some(_) => of_main(home, launch.particulars(), launch.main_failure()),
            None => Keeper::Agent,
        };
    }
    let end = from.saturating_add(REPORTS_MAX).min(launch.counts.failures);
    match (from..end).filter_map(|at| launch.failure(at)).find(|it| is_wanted(it.agent)) {
        Some(report) => of_report(&report),
        None if end < launch.counts.failures => Keeper::Unsure(end),
        None => Keeper::Agent,
    }
}

fn of_report(report: &Report) -> Keeper {
    let visits = report.trail.visits(report.hops, report.place);
    Keeper::Home { visits, is_whole: !report.may_be_stale() }
}

fn of_main(home: PlaceId, particulars: Option<&Particulars>, failure: Option<&Report>) -> Keeper {
    match (particulars.and_then(|it| it.visits.clone()), failure) {
        (Some(visits), _) => Keeper::Home { visits, is_whole: true },
        (None, Some(report)) if report.hops > 0 || report.trail.has_visits() => of_report(report),
        // It never began, has been lost without trace, or is of an earlier release.
        (None, _) => Keeper::Home {
            visits: Arc::new(Visits::beginning(home, particulars.and_then(|it| it.started_at))),
            is_whole: failure.is_some_and(|it| !it.may_be_stale()),
        },
    }
}
