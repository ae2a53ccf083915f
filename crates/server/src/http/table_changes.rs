//! Creating or dropping a table at every place, in the order that the cluster map gives to such changes.
//!
//! A name's *generation* counts how often the map has created or dropped a table of that name. A request stands for
//! one generation, and does nothing once the map has a later one. A client that reads the generation first, and names it
//! in every try, is therefore safe from a try that arrives late.
//!
//! Places know no generations. This node reads a place's *edition*, then confirms that the map is still at the
//! request's generation, and then sends a command that applies only in that edition. A later generation's command
//! changes the edition, so no earlier one can apply after it.

use std::collections::BTreeSet;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use utoipa::IntoParams;
use waypoint_api::{Code, GENERATION_HEADER, Problem};
use waypoint_node::Edit;
use waypoint_place::{Catalogue, CatalogueCommand, Command, Name, PlaceId};

use super::catalogue::{catalogue_in, has_rows};
use super::gateway::Call;
use super::guard::Refused;

#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
pub struct Seen {
    /// The table's `generation` before the first try. A late try then cannot undo a later creation or drop.
    #[param(rename = "waypoint-generation", nullable = false)]
    generation: Option<u64>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Wanted {
    Created,
    Dropped { deletes_rows: bool },
}

pub struct TableChange {
    call: Call,
    name: Name,
    wanted: Wanted,
    /// The first generation, from the one that the client has seen, in which the table is as wanted.
    generation: u64,
}

#[derive(PartialEq)]
pub enum Ending {
    Everywhere,
    /// The opposite change has begun, perhaps before this one had reached every place.
    Overtaken,
}

impl<S: Sync> FromRequestParts<S> for Seen {
    type Rejection = Refused;

    async fn from_request_parts(head: &mut Parts, _: &S) -> Result<Seen, Refused> {
        let given = head.headers.get(GENERATION_HEADER).map(|it| it.to_str().ok()?.parse().ok());
        Ok(Seen { generation: given.map(|it| it.ok_or_else(no_such_generation)).transpose()? })
    }
}

impl TableChange {
    /// Changes nothing. Call it before any check that may take long.
    pub async fn plan(
        call: &Call,
        name: &str,
        wanted: Wanted,
        seen: Seen,
    ) -> Result<TableChange, Problem> {
        let map = call.edit_map(Edit::Nothing).await?;
        if seen.generation.is_none() {
            call.check_not_paused()?;
        }
        let seen = seen.generation.unwrap_or(map.generation_of(name));
        if seen > map.generation_of(name) {
            return Err(no_such_generation());
        }
        let is_new = map.has_table_in(name, seen) != (wanted == Wanted::Created);
        let generation = seen + u64::from(is_new);
        Ok(TableChange { call: call.clone(), name: name.into(), wanted, generation })
    }

    pub async fn carry_out(&self) -> Result<Ending, Problem> {
        let (call, name, generation) = (&self.call, self.name.clone(), self.generation);
        // A place that is added after this edit begins with the right tables.
        call.edit_map(Edit::ReachGeneration { name, generation }).await?;
        let (mut asked, mut silent) = (BTreeSet::new(), Vec::new());
        while let Some(places) = call.places_not_asked(&mut asked) {
            let lists = places.into_iter().map(|place| (place, CatalogueCommand::List));
            let mut due = self.ask(lists.collect(), &mut silent).await?;
            // A place that is as wanted already is told too, because an earlier change may be on its way there.
            while !due.is_empty() {
                let map = call.edit_map(Edit::Nothing).await?;
                if map.generation_of(&self.name) != generation {
                    return Ok(Ending::Overtaken);
                }
                let commands =
                    due.iter().map(|(place, it)| Ok((*place, self.command(*place, it)?)));
                due = self.ask(commands.collect::<Result<_, Problem>>()?, &mut silent).await?;
                let is_wanted = self.wanted == Wanted::Created;
                due.retain(|(_, it)| it.rows_of(&self.name).is_some() != is_wanted);
            }
        }
        match silent.is_empty() {
            true => Ok(Ending::Everywhere),
            false => Err(call.explain_silence(&silent).await),
        }
    }

    fn command(&self, place: PlaceId, catalogue: &Catalogue) -> Result<CatalogueCommand, Problem> {
        let (name, edition) = (self.name.clone(), catalogue.edition);
        match self.wanted {
            Wanted::Created => Ok(CatalogueCommand::Create { name, edition }),
            Wanted::Dropped { deletes_rows: false } if catalogue.rows_of(&name) > Some(0) => {
                let place = self.call.directory().name(place).to_owned();
                let message = format!(
                    "rows came to {place} during the drop, and other places may no longer have `{name}`"
                );
                let mut problem = has_rows(message);
                problem.remedy += ", or to keep the table everywhere, create it again";
                Err(problem)
            }
            Wanted::Dropped { deletes_rows } => {
                Ok(CatalogueCommand::Drop { name, deletes_rows, edition })
            }
        }
    }

    /// Leaves out the places that have retired, and adds those that do not answer to `silent`.
    async fn ask(
        &self,
        commands: Vec<(PlaceId, CatalogueCommand)>,
        silent: &mut Vec<PlaceId>,
    ) -> Result<Vec<(PlaceId, Catalogue)>, Problem> {
        let ask = |(place, command)| async move {
            (place, catalogue_in(self.call.ask(place, Command::Catalogue(command)).await))
        };
        let mut catalogues = Vec::new();
        for (place, reply) in self.call.fan_out_in_order(commands, ask).await {
            match reply {
                Err(problem) if problem.code == Code::Unavailable => silent.push(place),
                reply => catalogues.extend(reply?.map(|catalogue| (place, catalogue))),
            }
        }
        Ok(catalogues)
    }
}

fn no_such_generation() -> Problem {
    Problem::new(Code::Invalid, "`Waypoint-Generation` is no generation that this table has had")
}
