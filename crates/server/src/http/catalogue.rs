//! Lists and drops tables, at every place.

use std::collections::BTreeMap;

use axum::extract::{Path, Query};
use futures_util::stream;
use serde::Deserialize;
use utoipa::IntoParams;
use waypoint_api::{Code, Problem, Refusal, TableGeneration, TableSize, Tables, check_name};
use waypoint_node::Edit;
use waypoint_place::{
    Catalogue, CatalogueCommand, Command, Name, OutsideCommand, OutsideReply, Reply,
};

use super::body::{Done, JSON_LINES, json, line, lines};
use super::gateway::{Call, unexpected};
use super::guard::Answered;
use super::table_changes::{Ending, Seen, TableChange, Wanted};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DropOptions {
    /// Drop it even if it has rows.
    #[serde(default)]
    force: bool,
}

/// List the tables that the caller may use, with their sizes.
#[utoipa::path(get, path = "/v1/tables", operation_id = "list_tables",
    tag = "tables", responses((status = OK, body = Tables)))]
pub async fn list(call: Call) -> Answered {
    let sizes = sizes(&call).await?.into_values();
    Ok(json(&Tables {
        tables: sizes.filter(|it| call.caller.check_table(&it.name).is_ok()).collect(),
    }))
}

/// Read how often a table of this name has been created or dropped.
#[utoipa::path(get, path = "/v1/tables/{table}/generation", operation_id = "table_generation",
    tag = "tables", responses((status = OK, body = TableGeneration)))]
pub async fn generation(call: Call, Path(table): Path<String>) -> Answered {
    check_name("a table's name", &table)?;
    let generation = call.edit_map(Edit::Nothing).await?.generation_of(&table);
    Ok(json(&TableGeneration { generation }))
}

/// Drop a table at every place, if it exists.
///
/// The answer is one line, which comes once the table is gone. If it has an `error`, repeat the request.
#[utoipa::path(delete, path = "/v1/tables/{table}", operation_id = "drop_table", tag = "tables",
    params(DropOptions, Seen), responses((status = OK, body = Done, content_type = JSON_LINES)))]
pub async fn drop_table(
    call: Call,
    Path(table): Path<String>,
    Query(DropOptions { force }): Query<DropOptions>,
    seen: Seen,
) -> Answered {
    check_name("a table's name", &table)?;
    let change = TableChange::plan(&call, &table, Wanted::Dropped { deletes_rows: force }, seen);
    let (change, rows) = (change.await?, count_rows(&call, &table).await?);
    if rows > 0 && !force {
        return Err(has_rows(format!("the table `{table}` has {rows} rows")).into());
    }
    // It goes on if the client leaves.
    let task = tokio::spawn(async move {
        if change.carry_out().await? == Ending::Overtaken
            && rows > 0
            && count_rows(&call, &table).await? > 0
        {
            return Err(Problem {
                code: Code::Superseded,
                message: format!(
                    "`{table}` was created again during the drop, and may keep old rows"
                ),
                remedy: "look at its rows, and drop it again if they should go".to_owned(),
            });
        }
        Ok(())
    });
    Ok(lines(stream::once(async move {
        let dropped = task.await.unwrap_or_else(|_| Err(unexpected()));
        dropped.map_or_else(|error| line(&Refusal { error }), |()| line(&Done {}))
    })))
}

/// A place refuses a table whose name it has bound. Asking them all first keeps the others from getting the table.
pub async fn check_unbound(call: &Call, name: &str) -> Result<(), Problem> {
    for reply in call.ask_everywhere(OutsideCommand::List.into()).await? {
        let resources = match reply {
            Ok(Reply::Outside(OutsideReply::Resources(resources))) => resources,
            Ok(_) => return Err(unexpected()),
            Err(problem) if problem.code == Code::PlaceRetired => continue,
            Err(problem) => return Err(problem),
        };
        if resources.iter().any(|it| it.name == name) {
            let message = format!("`{name}` is bound to an outside resource");
            let remedy = format!("choose another name, or see `waypoint resource list {name}`");
            return Err(Problem { remedy, ..Problem::new(Code::Invalid, message) });
        }
    }
    Ok(())
}

async fn sizes(call: &Call) -> Result<BTreeMap<Name, TableSize>, Problem> {
    let mut sizes: BTreeMap<Name, TableSize> = BTreeMap::new();
    for reply in call.ask_everywhere(Command::Catalogue(CatalogueCommand::List)).await? {
        for (name, rows, bytes) in catalogue_in(reply)?.into_iter().flat_map(|it| it.tables) {
            let empty = |name: &Name| TableSize { name: name.to_string(), ..TableSize::default() };
            let size = sizes.entry(name).or_insert_with_key(empty);
            (size.rows, size.bytes) = (size.rows + rows, size.bytes + bytes);
        }
    }
    Ok(sizes)
}

async fn count_rows(call: &Call, table: &str) -> Result<u64, Problem> {
    Ok(sizes(call).await?.get(&Name::from(table)).map_or(0, |size| size.rows))
}

/// Returns `None` if the place has retired meanwhile.
pub fn catalogue_in(reply: Result<Reply, Problem>) -> Result<Option<Catalogue>, Problem> {
    match reply {
        Ok(Reply::Catalogue(catalogue)) => Ok(Some(catalogue)),
        Ok(_) => Err(unexpected()),
        Err(problem) if problem.code == Code::PlaceRetired => Ok(None),
        Err(problem) => Err(problem),
    }
}

pub fn has_rows(message: String) -> Problem {
    let remedy = "to delete them too, drop it with --force".to_owned();
    Problem { remedy, ..Problem::new(Code::HoldsRows, message) }
}
