//! Simulated operators who inspect every place throughout the faults, as `inspect`, `stuck` and
//! `batches` do.
//!
//! An inspect query may show the recent past, so its answer only has to have been true at some
//! time. Once the places are idle, the answers must be exact. The other checks show that queries
//! change nothing.

use std::time::Duration;

use futures_util::future::try_join_all;
use waypoint_place::{
    Bookmark, Command, InspectQuery, Name, PlaceId, Rejection, Reply, Seen, View,
};

use super::batches::KEPT_BATCH;
use super::owner::Order;
use super::{Client, Ledger};
use crate::check::{Checked, require};
use crate::sim::Sim;

const INSPECTORS: usize = 3;

struct Inspector<'a> {
    sim: &'a Sim,
    client: Client<'a>,
}

pub async fn inspect_throughout(sim: &Sim, ledger: &Ledger, orders: &[Order]) -> Checked {
    let keep_inspecting = async |_| {
        let mut inspector = Inspector::new(sim);
        while sim.is_stormy() {
            let random = &mut inspector.client.random;
            let order = &orders[random.below(orders.len())];
            let place = PlaceId(random.below(sim.scenario.place_names.len()) as u32);
            sim.sleep(random.millis(1..=300) / sim.scenario.haste).await;
            match random.below(3) {
                0 => drop(inspector.waits(place, KEPT_BATCH.into()).await?),
                1 => inspector.inspect(place, order, ledger).await?,
                _ => inspector.progress(order, orders).await?,
            }
        }
        Checked::Ok(())
    };
    let inspectors = if sim.scenario.is_watched { INSPECTORS } else { 0 };
    try_join_all((0..inspectors).map(keep_inspecting)).await.map(drop)
}

/// Checks that no agent is shown as waiting, and that the homes' counts match the outcomes.
pub async fn inspect_at_rest(sim: &Sim, ledger: &Ledger) -> Checked {
    let (mut inspector, mut counted) = (Inspector::new(sim), [0; 3]);
    for place in sim.scenario.map.place_ids() {
        let waiting = inspector.waits(place, Name::default()).await?;
        require!(waiting == 0, "{waiting} agents are shown to wait at {place:?}, which is empty");
        let query = InspectQuery::Batches { prefix: Name::default(), after: Name::default() };
        let Some(View::Batches { batches, .. }) = inspector.ask(place, query).await? else {
            continue;
        };
        for (_, it) in batches {
            counted = [counted[0] + it.running, counted[1] + it.done, counted[2] + it.failed];
        }
    }
    let outcomes = ledger.outcomes.borrow();
    let failed = outcomes.values().filter(|outcome| outcome.result.is_err()).count() as u64;
    let told = [0, outcomes.len() as u64 - failed, failed];
    require!(sim.scenario.has_losses || counted == told, "homes count {counted:?}, not {told:?}");
    Ok(())
}

impl<'a> Inspector<'a> {
    fn new(sim: &'a Sim) -> Inspector<'a> {
        Inspector { sim, client: Client::new(sim) }
    }

    async fn ask(&mut self, place: PlaceId, query: InspectQuery) -> Result<Option<View>, String> {
        let is_passing = self.sim.scenario.retiring.contains(&place);
        match self.client.command(place, Command::Inspect(Box::new(query.clone()))).await {
            Reply::View(view) => Ok(Some(*view)),
            Reply::Rejected(Rejection::NoSuchLaunch)
                if matches!(query, InspectQuery::Launch { .. }) =>
            {
                Ok(None)
            }
            Reply::Rejected(Rejection::Retired | Rejection::Lost) if is_passing => {
                self.sim.reach("look: at a place that is gone");
                Ok(None)
            }
            reply => Err(format!("{query:?} at {place:?} was answered with {reply:?}")),
        }
    }

    /// Gives how many agents wait.
    async fn waits(&mut self, place: PlaceId, prefix: Name) -> Result<u64, String> {
        let (older_than, from) = (Duration::ZERO, Bookmark::Start);
        let mut queries =
            vec![(place, InspectQuery::Waits { prefix: prefix.clone(), older_than, from })];
        let mut count = 0;
        while let Some((place, query)) = queries.pop() {
            let Some(View::Waits { groups, undelivered, .. }) = self.ask(place, query).await?
            else {
                continue;
            };
            for example in groups.iter().flat_map(|group| &group.longest) {
                self.sim.reach("look: a wait");
                require!(example.launch.batch.starts_with(&*prefix), "{prefix} shows {example:?}");
            }
            count += groups.iter().map(|group| group.count).sum::<u64>();
            queries.extend(undelivered.first().map(|&(place, answer)| {
                self.sim.reach("look: an answer that is undelivered");
                (place, InspectQuery::Addressees { prefix: prefix.clone(), answers: vec![answer] })
            }));
        }
        Ok(count)
    }

    async fn inspect(&mut self, place: PlaceId, order: &Order, ledger: &Ledger) -> Checked {
        let launch = order.key.clone();
        let query =
            InspectQuery::Agents { launch: launch.clone(), only: None, from: Bookmark::Start };
        let mut found = Vec::new();
        if let Some(View::Agents { agents, program, .. }) = self.ask(place, query).await? {
            found = agents;
            if let Some(program) = program {
                self.ask(place, InspectQuery::Sources(program)).await?;
            }
        }
        let agents = found.iter().map(|seen| seen.agent).collect();
        match self.ask(order.home, InspectQuery::Launch { launch, agents }).await? {
            Some(View::Running { waiting, .. }) => found.extend(waiting),
            Some(View::Ended(outcome)) if !self.sim.scenario.may_lose(order.home) => {
                self.sim.reach("look: an outcome");
                ledger.note_outcome(&outcome)?;
            }
            _ => {}
        }
        found.iter().try_for_each(|seen| self.check_dump(seen, order))
    }

    /// Checks that a dump belongs to the right launch. Every program gets its launch's id as an
    /// argument.
    fn check_dump(&self, seen: &Seen, order: &Order) -> Checked {
        let frames = seen.dump.iter().flat_map(|dump| &dump.frames);
        let values = frames.flat_map(|frame| &frame.variables).map(|(_, value)| value);
        for id in values.filter(|value| value.starts_with("'launch-") && !value.contains(' ')) {
            self.sim.reach("look: a dump");
            require!(id.trim_matches('\'') == &*order.key.id, "{} shows {seen:?}", order.key.id);
        }
        Ok(())
    }

    async fn progress(&mut self, order: &Order, orders: &[Order]) -> Checked {
        let (batch, home) = (&order.key.batch, order.home);
        let own = || orders.iter().filter(|it| it.key.batch == *batch && it.home == home);
        let query = InspectQuery::Batches { prefix: batch.clone(), after: Name::default() };
        if let Some(View::Batches { batches, .. }) = self.ask(home, query).await? {
            for (name, it) in batches {
                let is_possible = it.running + it.done + it.failed <= own().count() as u64;
                require!(name == *batch && is_possible, "`{batch}` is shown as `{name}`, {it:?}");
            }
        }
        if let Some(View::Failures { first, .. }) =
            self.ask(home, InspectQuery::Failures(batch.clone())).await?
        {
            let stranger = first.iter().find(|failed| own().all(|it| it.key.id != failed.id));
            require!(stranger.is_none(), "`{batch}` is shown with {stranger:?}");
        }
        Ok(())
    }
}
