//! Running one statement of an agent's.
//!
//! It is parsed anew each time. The server fixes the types of parameters, and the values of literals such as `'today'`,
//! when it parses a statement, and keeps them however the tables or the settings change.

use std::pin::pin;

use futures_util::TryStreamExt;
use tokio_postgres::error::{DbError, SqlState};
use tokio_postgres::types::Type;
use waypoint_machine::{Answer, Problem, Statement};
use waypoint_place::outside::BYTES_MAX;

use super::parameters::{Parameter, is_json};
use super::server::Failure;
use super::session::Session;
use super::values::Rows;

const PARAMETERS_MAX: usize = i16::MAX as usize;
const SINGLE_TRIES_MAX: usize = 32;

/// Whether the server may have refused to parse the statement only because it wants JSON for a number, a boolean or a list.
pub fn may_want_json(statement: &Statement, error: &DbError) -> bool {
    is_about_types(error) && statement.parameters.iter().any(|it| Parameter::new(it).may_be_json())
}

pub fn is_about_types(error: &DbError) -> bool {
    [SqlState::DATATYPE_MISMATCH, SqlState::CANNOT_COERCE, SqlState::UNDEFINED_FUNCTION]
        .contains(error.code())
}

pub fn too_much(who: &str, bytes_max: usize) -> Answer {
    let kib = bytes_max >> 10;
    Answer::Error(
        Problem::ValueError,
        format!("{who} may read {kib} KiB at most, so this one is rolled back"),
    )
}

/// A statement that is ready to run.
pub struct Parsed<'a> {
    prepared: tokio_postgres::Statement,
    parameters: Vec<Parameter<'a>>,
    /// If the program wants them.
    rows: Option<Rows>,
}

impl Parsed<'_> {
    /// What to tell the program if a parameter has two meanings.
    pub fn ambiguity(&self) -> Option<String> {
        let mut numbered = self.parameters.iter().zip(self.prepared.params()).zip(1..);
        numbered.find_map(|((it, of), number)| it.ambiguity_as(of, number))
    }
}

impl Session {
    /// The inner error is the message of a `TypeError`. `seeks_json` is for a run after one that [`may_want_json`].
    pub async fn parse<'a>(
        &self,
        statement: &'a Statement,
        seeks_json: bool,
    ) -> Result<Result<Parsed<'a>, String>, Failure> {
        let given = statement.parameters.len();
        if given > PARAMETERS_MAX {
            return Ok(Err(format!("a statement may have {PARAMETERS_MAX} parameters at most")));
        }
        let mut parameters = Vec::from_iter(statement.parameters.iter().map(Parameter::new));
        if seeks_json {
            self.find_json(&statement.sql, &mut parameters).await?;
        }
        let prepared = self.prepare(&statement.sql, &mut parameters).await?;
        if prepared.params().len() != given {
            return Ok(Err(format!(
                "the statement has {} parameters, but was given {given}",
                prepared.params().len()
            )));
        }
        let mut numbered = parameters.iter().zip(prepared.params()).zip(1..);
        if let Some(refusal) = numbered.find_map(|((it, of), number)| it.refusal_as(of, number)) {
            return Ok(Err(refusal));
        }
        let rows = statement.wants_rows.then(|| Rows::new(prepared.columns())).transpose();
        Ok(rows.map(|rows| Parsed { prepared, parameters, rows }))
    }

    /// If the rows come to over `bytes_max`, this closes the session, because nothing else stops the server soon.
    pub async fn run(
        &self,
        Parsed { prepared, parameters, rows }: Parsed<'_>,
        bytes_max: usize,
    ) -> Result<Answer, Failure> {
        let Some(mut rows) = rows else {
            let count = self.client.execute_raw(&prepared, parameters).await?;
            return Ok(Answer::Json(count.to_string()));
        };
        let mut stream = pin!(self.client.query_raw(&prepared, parameters).await?);
        while let Some(row) = stream.try_next().await? {
            let refusal = if rows.size_bytes() + row.raw_size_bytes() > bytes_max {
                too_much("a transaction", BYTES_MAX)
            } else if let Err(error) = rows.push(&row) {
                let message = format!("the database has sent a value that cannot be read: {error}");
                Answer::Error(Problem::ValueError, message)
            } else {
                continue;
            };
            self.close();
            return Ok(refusal);
        }
        Ok(Answer::Json(rows.finish()))
    }

    /// If the statement is refused with its parameters' own types, this marks those for which the server then infers JSON.
    async fn find_json(&self, sql: &str, parameters: &mut [Parameter<'_>]) -> Result<(), Failure> {
        let all = Vec::from_iter((0..parameters.len()).filter(|it| parameters[*it].may_be_json()));
        if all.is_empty() || self.try_parsing(sql, parameters, &[]).await?.is_some() {
            return Ok(());
        }
        // With all of them, the server may have too little to go on, as in `$1 * $2`.
        for inferred in std::iter::once(&all[..]).chain(all.chunks(1).take(SINGLE_TRIES_MAX)) {
            if let Some(types) = self.try_parsing(sql, parameters, inferred).await? {
                inferred.iter().for_each(|it| parameters[*it].is_inferred = is_json(&types[*it]));
                break;
            }
        }
        Ok(())
    }

    /// The types that the statement's parameters get, if it is not refused. A refusal leaves the transaction as it was.
    async fn try_parsing(
        &self,
        sql: &str,
        parameters: &[Parameter<'_>],
        inferred: &[usize],
    ) -> Result<Option<Vec<Type>>, Failure> {
        let mut types = Vec::from_iter(parameters.iter().map(Parameter::declared_type));
        inferred.iter().for_each(|it| types[*it] = Type::UNKNOWN);
        self.client.batch_execute("savepoint waypoint").await?;
        let found = match self.client.prepare_typed(sql, &types).await.map_err(Failure::from) {
            Ok(prepared) => Some(prepared.params().to_vec()),
            Err(Failure::Refused(error)) if *error.code() != SqlState::QUERY_CANCELED => None,
            Err(failure) => return Err(failure),
        };
        self.client.batch_execute("rollback to waypoint; release waypoint").await?;
        Ok(found)
    }

    async fn prepare(
        &self,
        sql: &str,
        parameters: &mut [Parameter<'_>],
    ) -> Result<tokio_postgres::Statement, Failure> {
        loop {
            let types = Vec::from_iter(parameters.iter().map(Parameter::declared_type));
            let prepared = self.client.prepare_typed(sql, &types).await?;
            parameters.iter_mut().zip(prepared.params()).for_each(|(it, of)| it.note_inferred(of));
            if parameters.iter().map(Parameter::declared_type).eq(types) {
                return Ok(prepared);
            }
        }
    }
}
