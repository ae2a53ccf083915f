//! Running one statement of an agent's.
//!
//! It is parsed anew each time. The server fixes the types of parameters, and the values of literals such as `'today'`,
//! when it parses a statement, and keeps them however the tables or the settings change.

use std::pin::pin;

use futures_util::TryStreamExt;
use waypoint_machine::{Answer, Problem, Statement};
use waypoint_place::outside::BYTES_MAX;

use super::inference::Inference;
use super::parameters::Parameter;
use super::server::Failure;
use super::session::Session;
use super::values::Rows;

pub(super) const PARAMETERS_MAX: usize = i16::MAX as usize;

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
    /// The inner error is the message of a `TypeError`. `seeks_json` is for a run after one that [may want JSON](super::inference::may_want_json).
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
        if (seeks_json || parameters.iter().any(Parameter::is_list_of_dicts))
            && let Err(refusal) =
                Inference::new(self, &statement.sql, &mut parameters).find_json().await?
        {
            return Ok(Err(refusal));
        }
        let sql = Inference::new(self, &statement.sql, &mut parameters).find_numerics().await?;
        let prepared = self.prepare(&sql, &mut parameters).await?;
        if prepared.params().len() != parameters.len() {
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
