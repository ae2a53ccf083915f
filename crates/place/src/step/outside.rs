//! A step's requests that concern a resource outside the cluster.

use std::sync::Arc;

use waypoint_machine::{Answer, OutsideRequest, Problem, Request};

use super::run::{Next, Run};
use super::{Dropped, MapUse};
use crate::agent::outside::{Call, Deadline, OutsideWait, Timing};
use crate::agent::resident::{Wait, Wakeup};
use crate::ids::{Name, PlaceId, digest};
use crate::outside::{self, is_a_table};
use crate::store::footprint::ABSENT_TABLES;
use crate::store::tables::no_such_table;

impl Run<'_> {
    /// Handles a request that means something else than usual, because of a transaction block or a binding.
    pub(super) fn divert(&mut self, request: &Request) -> Result<Option<Next>, Dropped> {
        if self.meters.block.is_some() {
            return self.request_in_block(request);
        }
        let Request::Table { name, .. } = request else { return Ok(None) };
        let bound = self.step.bindings.0.get(&**name).filter(|_| self.may_use(name));
        Ok(bound.map(|bound| {
            self.note_bindings();
            self.machine.resume(bound.binding.is_not(name, "a table"));
            Next::Continue
        }))
    }

    /// Call this when an answer depends on what is bound. That of an existing table does not, since its name cannot be.
    pub(super) fn note_bindings(&mut self) {
        self.reads.bindings.get_or_insert_with(|| self.step.bindings.clone());
    }

    pub(super) fn is_bound(&mut self, name: &str) -> Answer {
        let is_bound = self.may_use(name) && self.step.bindings.0.contains_key(name);
        match !is_bound && self.may_use(name) && self.step.tables.exists(name) {
            true => self.reads.add_table(name),
            false => self.note_bindings(),
        }
        if is_bound { Answer::Done } else { Answer::Missing }
    }

    pub(super) fn call_outside(
        &mut self,
        place: Option<&str>,
        name: &str,
        mut request: OutsideRequest,
        deadline_seconds: Option<f64>,
    ) -> Result<Next, Dropped> {
        let again = self.meters.again.take();
        let keeps_its_key = again.is_some() && matches!(request, OutsideRequest::Http(_));
        let mut earlier_response = again.and_then(|it| it.earlier_response);
        let not_before =
            earlier_response.as_ref().and_then(|it| match outside::Precedent::of(it) {
                Some(outside::Precedent::NoEffect) => None,
                Some(outside::Precedent::LostAnswer) => Some(Timing::AFTER_A_LOST_ANSWER),
                None => Some(Timing::AFTER_A_RESPONSE),
            });
        if deadline_seconds.is_some() {
            self.require_upgrade("`deadline=`")?;
        }
        if let Some(unknown) = place.filter(|it| self.step.directory.find(it).is_none()) {
            return Ok(self.no_such_place(unknown));
        }
        self.note_bindings();
        let is_here = || place.is_none_or(|it| it == self.step.directory.name(self.step.place));
        if let Some(earlier) = earlier_response.take_if(|_| is_here()).map(Answer::Bytes)
            && !self.step.bindings.retry_on(name, &earlier)
        {
            self.machine.resume(earlier);
            return Ok(Next::Continue);
        }
        let place = match self.place_to_call(place, name, &request) {
            Ok(place) => place,
            Err(answer) => {
                // The error says whether the name is a table's.
                match self.may_use(name) && self.step.tables.exists(name) {
                    true => self.reads.add_table(name),
                    false => self.reads.rows.add_table(ABSENT_TABLES),
                }
                self.machine.resume(answer);
                return Ok(Next::Continue);
            }
        };
        if let OutsideRequest::Sql(statement) = &mut request
            && place != self.step.place
            && !outside::takes_bare_json(&self.step.program)
        {
            statement.sql += outside::NO_BARE_JSON;
        }
        let (launch, resource) = (self.step.resident.terms.launch.clone(), Name::from(name));
        let boundary = self.innermost()?;
        boundary.outside_calls += u64::from(!keeps_its_key);
        let (agent, count) = (boundary.agent, boundary.outside_calls);
        let is_interruptible = !boundary.is_server && !boundary.is_spared();
        let is_interruptible = is_interruptible && !self.machine.is_cleaning_up();
        // A restored agent may take another course. Its other calls must then not pass for repeats.
        let purpose = match &request {
            OutsideRequest::Http(it) => [it.method.as_bytes(), it.target.as_bytes()],
            // A receipt fits only the very state that the agent has now.
            OutsideRequest::Sql(_) | OutsideRequest::Transaction(_) => [&self.step.seed[..], &[]],
        };
        let (batch, id) = (launch.batch.as_bytes(), launch.id.as_bytes());
        let key =
            digest(&[batch, id, &agent.to_handle(), &count.to_le_bytes(), purpose[0], purpose[1]]);
        deadline_seconds.inspect(|seconds| self.note_timer(*seconds));
        let deadline = deadline_seconds.map(|it| Deadline::After(self.with_lead(it)));
        let timing = Timing { deadline, not_before, earlier_response };
        let call = Call {
            launch,
            agent,
            is_interruptible,
            resource: resource.clone(),
            key,
            request,
            timing,
        };
        let wait = OutsideWait { place, resource, call: Some(Arc::new(call)) };
        Ok(Next::Wait(Wait::Outside(Box::new(wait))))
    }

    /// The step ends here, because the gate must first confirm that the map is current.
    pub(super) fn no_such_place(&mut self, name: &str) -> Next {
        self.effects.map_use = MapUse::NotFound;
        let message = format!("there is no place named '{name:.200}'");
        Next::Wait(Wait::Over(Wakeup::Answer(Answer::Error(Problem::NoSuchResource, message))))
    }

    fn place_to_call(
        &self,
        place: Option<&str>,
        name: &str,
        request: &OutsideRequest,
    ) -> Result<PlaceId, Answer> {
        let step = self.step;
        let place = place.map_or(Some(step.place), |place| step.directory.find(place));
        let place = place.filter(|_| self.may_use(name)).ok_or_else(|| no_such_table(name))?;
        if place == step.place
            && let Err(answer) = step.bindings.find(name, request)
        {
            return Err(if step.tables.exists(name) { is_a_table(name, request) } else { answer });
        }
        if place != step.place && matches!(request, OutsideRequest::Transaction(_)) {
            let message = "a transaction block needs the agent to be at the database's place";
            return Err(Answer::Error(Problem::RuntimeError, message.to_owned()));
        }
        outside::check(request, step.directory.cluster_version).map(|()| place)
    }
}
