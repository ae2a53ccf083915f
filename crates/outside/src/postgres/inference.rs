//! Asking the server which of a statement's parameters are JSON, or `numeric`.
//!
//! A number, a boolean or a list has a type of its own, and the server casts none of those to JSON. So the statement is parsed
//! with some types left open, each time in a savepoint.
//!
//! A list of dicts is also an array of JSON values, and many statements accept both. `doc || $1` appends to a document in one case,
//! and nests it in the other. Such a list is what the server infers for it. If that is neither, it is JSON, unless the statement
//! may join or index it.
//!
//! A float of over 15 digits goes as a `numeric` where the server would otherwise round it to one, unless that changes a column
//! of the result.

use std::mem::replace;

use futures_util::future::join3;
use tokio_postgres::error::{DbError, ErrorPosition, SqlState};
use tokio_postgres::types::Type;
use waypoint_machine::Statement;

use super::parameters::{Parameter, is_json, is_json_array, is_numeric};
use super::server::Failure;
use super::session::Session;

/// How many parameters are suspected of each refusal.
const SUSPECTS_MAX: usize = 32;
/// Each takes a round trip, and all share the statement's timeout.
const TRIES_MAX: usize = 256;

/// Whether the server may have refused to parse the statement only because it wants JSON for a number, a boolean or a list.
pub fn may_want_json(statement: &Statement, error: &DbError) -> bool {
    is_about_types(error) && statement.parameters.iter().any(|it| Parameter::new(it).may_be_json())
}

pub fn is_about_types(error: &DbError) -> bool {
    [SqlState::DATATYPE_MISMATCH, SqlState::CANNOT_COERCE, SqlState::UNDEFINED_FUNCTION]
        .contains(error.code())
}

/// Whether a parameter of no type has gone to a function that takes any, such as `to_jsonb` or `jsonb_build_object`.
fn is_for_any_type(error: &DbError) -> bool {
    *error.code() == SqlState::INDETERMINATE_DATATYPE
        || error.routine() == Some("enforce_generic_type_consistency")
}

/// Only joining and indexing give an array and a JSON list different meanings.
fn may_join_or_index(sql: &str) -> bool {
    sql.contains("||") || sql.replace("[]", "").contains('[')
}

/// The types that a statement's parameters get, and then those of its columns. Or its refusal.
type Parse = Result<Vec<Type>, Box<DbError>>;

pub struct Inference<'a, 'p> {
    session: &'a Session,
    sql: &'a str,
    parameters: &'a mut [Parameter<'p>],
    tries: usize,
}

impl<'a, 'p> Inference<'a, 'p> {
    pub fn new(session: &'a Session, sql: &'a str, parameters: &'a mut [Parameter<'p>]) -> Self {
        Inference { session, sql, parameters, tries: 0 }
    }

    /// Gives a type to each parameter that is JSON. The inner error is the message of a `TypeError`.
    pub async fn find_json(mut self) -> Result<Result<(), String>, Failure> {
        let all = self.those(Parameter::may_be_json);
        if all.is_empty() {
            return Ok(Ok(()));
        }
        if let Err(refusal) = self.parse(&[], Type::UNKNOWN).await? {
            self.overcome(all, refusal).await?;
        }
        let lists = self.those(Parameter::has_two_forms);
        if lists.is_empty() {
            return Ok(Ok(()));
        }
        if let Ok(types) = self.parse(&lists, Type::UNKNOWN).await?
            && lists.iter().all(|it| is_json(&types[*it]) || is_json_array(&types[*it]))
        {
            self.take_json(&lists, &types);
            return Ok(Ok(()));
        }
        for list in lists {
            if self.tries >= TRIES_MAX || !self.choose_form(list).await? {
                let number = list + 1;
                return Ok(Err(format!(
                    "the list ${number} could be JSON or an array of JSON values: pass `Json(value)` for the first, or \
                    write `${number}::jsonb[]` for the second"
                )));
            }
        }
        Ok(Ok(()))
    }

    /// Gives a type to each float that is to keep its digits.
    pub async fn find_numerics(mut self) -> Result<(), Failure> {
        let floats = self.those(|it| it.exact_type().is_some());
        let mut groups = Vec::from_iter((!floats.is_empty()).then_some(&floats[..]));
        while let Some(group) = groups.pop().filter(|_| self.tries < TRIES_MAX) {
            let is_decided = match self.parse(group, Type::UNKNOWN).await? {
                Ok(types) => {
                    let exact =
                        Vec::from_iter(group.iter().copied().filter(|it| is_numeric(&types[*it])));
                    exact.is_empty() || self.make_exact(&exact).await?
                }
                Err(refusal) => {
                    group.len() == 1 && is_for_any_type(&refusal) && self.make_exact(group).await?
                }
            };
            if !is_decided && group.len() > 1 {
                groups.extend(group.chunks(group.len().div_ceil(2)));
            }
        }
        Ok(())
    }

    /// Returns whether that has left the statement's columns as they were. If not, it is undone.
    async fn make_exact(&mut self, floats: &[usize]) -> Result<bool, Failure> {
        let count = self.parameters.len();
        let columns =
            |parse: Parse| parse.ok().map(|types| Vec::from_iter(types.into_iter().skip(count)));
        let before = columns(self.parse(&[], Type::UNKNOWN).await?);
        floats
            .iter()
            .for_each(|it| self.parameters[*it].chosen_type = self.parameters[*it].exact_type());
        let is_alike = before.is_some() && before == columns(self.parse(&[], Type::UNKNOWN).await?);
        floats.iter().filter(|_| !is_alike).for_each(|it| self.parameters[*it].chosen_type = None);
        Ok(is_alike)
    }

    fn those(&self, is_meant: impl Fn(&Parameter<'p>) -> bool) -> Vec<usize> {
        Vec::from_iter((0..self.parameters.len()).filter(|it| is_meant(&self.parameters[*it])))
    }

    fn take_json(&mut self, open: &[usize], types: &[Type]) {
        for index in open.iter().filter(|it| is_json(&types[**it])) {
            self.parameters[*index].chosen_type = Some(Type::UNKNOWN);
        }
    }

    /// With all types open, the server may have too little to go on, as in `$1 * $2`. They are then opened one refusal at a time.
    async fn overcome(
        &mut self,
        mut closed: Vec<usize>,
        mut refusal: Box<DbError>,
    ) -> Result<(), Failure> {
        if let Ok(types) = self.parse(&closed, Type::UNKNOWN).await? {
            self.take_json(&closed, &types);
            return Ok(());
        }
        let (mut open, mut suspect) = (Vec::new(), 0);
        self.sort_by_nearness(&mut closed, &refusal);
        while suspect < closed.len().min(SUSPECTS_MAX) && self.tries < TRIES_MAX {
            let tried = [&open[..], &[closed[suspect]]].concat();
            match self.parse(&tried, Type::UNKNOWN).await? {
                Ok(types) => {
                    self.take_json(&tried, &types);
                    break;
                }
                Err(next)
                    if next != refusal && is_about_types(&next) && !is_for_any_type(&next) =>
                {
                    closed.remove(replace(&mut suspect, 0));
                    (open, refusal) = (tried, next);
                    self.sort_by_nearness(&mut closed, &refusal);
                }
                Err(_) => suspect += 1,
            }
        }
        Ok(())
    }

    /// It only saves tries, so it does not matter that it takes the text of a literal for a parameter too.
    fn sort_by_nearness(&self, indexes: &mut [usize], refusal: &DbError) {
        let Some(&ErrorPosition::Original(position)) = refusal.position() else { return };
        let mut distances = vec![u32::MAX; self.parameters.len()];
        for ((offset, _), at) in self.sql.char_indices().zip(1_u32..).filter(|it| it.0.1 == '$') {
            let digits = self.sql[offset + 1..].split(|it: char| !it.is_ascii_digit()).next();
            let index = digits.and_then(|it| it.parse::<usize>().ok()?.checked_sub(1));
            if let Some(distance) = index.and_then(|it| distances.get_mut(it)) {
                *distance = at.abs_diff(position).min(*distance);
            }
        }
        indexes.sort_by_key(|it| distances[*it]);
    }

    /// For a list that has not been refused as an array. Returns whether it has only one meaning.
    async fn choose_form(&mut self, list: usize) -> Result<bool, Failure> {
        let is_only_converted = match self.parse(&[list], Type::UNKNOWN).await? {
            Ok(types) if is_json(&types[list]) || is_json_array(&types[list]) => {
                self.take_json(&[list], &types);
                return Ok(true);
            }
            Ok(_) => false,
            Err(refusal) => is_for_any_type(&refusal),
        };
        if self.parse(&[list], Type::JSONB).await?.is_err() {
            return Ok(true);
        }
        self.parameters[list].chosen_type = Some(Type::JSONB);
        Ok(is_only_converted || !may_join_or_index(self.sql))
    }

    /// With another type for some parameters. A refusal leaves the transaction as it was.
    async fn parse(&mut self, changed: &[usize], to: Type) -> Result<Parse, Failure> {
        self.tries += 1;
        let mut types = Vec::from_iter(self.parameters.iter().map(Parameter::declared_type));
        changed.iter().for_each(|it| types[*it] = to.clone());
        let client = &self.session.client;
        // Each is queued at its first poll.
        let (began, prepared, ended) = join3(
            client.batch_execute("savepoint waypoint"),
            client.prepare_typed(self.sql, &types),
            client.batch_execute("rollback to waypoint; release waypoint"),
        )
        .await;
        began?;
        let parse = match prepared.map_err(Failure::from) {
            Ok(prepared) => {
                let columns = prepared.columns().iter().map(|it| it.type_());
                Ok(prepared.params().iter().chain(columns).cloned().collect())
            }
            Err(Failure::Refused(error)) if *error.code() != SqlState::QUERY_CANCELED => Err(error),
            Err(failure) => return Err(failure),
        };
        ended?;
        Ok(parse)
    }
}
