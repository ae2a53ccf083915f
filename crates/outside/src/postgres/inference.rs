//! Asking the server which of a statement's parameters are JSON, or `numeric`.
//!
//! A number, a boolean or a list has a type of its own, and the server casts none of those to JSON. So the statement is parsed
//! with some types left open, each time in a savepoint.
//!
//! A list of dicts is also an array of JSON values, and many statements accept both. `doc || $1` appends to a document in one case,
//! and nests it in the other. Such a list is what the server infers for it. If that is neither, it is JSON, unless the statement
//! may join or index it. The server infers a type from the first use alone, so each use of a list is asked about separately.
//!
//! The server rounds a `float8` to 15 digits on its way to a `numeric`, by routes that no inferred type shows. The opposite cast
//! loses nothing. So a longer float goes as a `numeric`, unless it is known to be wanted as a float.

use std::collections::BTreeSet;
use std::mem::replace;

use futures_util::future::join3;
use tokio_postgres::error::{DbError, ErrorPosition, SqlState};
use tokio_postgres::types::Type;
use waypoint_machine::Statement;

use super::mentions::Mentions;
use super::parameters::{Parameter, is_float, is_json, is_json_array};
use super::server::Failure;
use super::session::Session;

/// How many parameters are suspected of each refusal.
const SUSPECTS_MAX: usize = 32;
/// Each takes a round trip, and all share the statement's timeout.
const TRIES_MAX: usize = 256;
/// It cannot be joined or indexed, and is neither JSON nor an array. A statement that accepts it only converts it or passes it on.
const OPAQUE: Type = Type::PG_LSN;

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

fn two_meanings(list: usize) -> String {
    let number = list + 1;
    format!(
        "the list ${number} could be JSON or an array of JSON values: pass `Json(value)` for the first, or \
        write `${number}::jsonb[]` for the second, and use two parameters for both"
    )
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
        Ok(self.choose_forms().await?.map_err(two_meanings))
    }

    /// Gives a type to each float that is to keep its digits. The inner error is the message of a `TypeError`.
    pub async fn find_numerics(mut self) -> Result<Result<(), String>, Failure> {
        if !self.parameters.iter().any(Parameter::is_long_float) {
            return Ok(Ok(()));
        }
        let mentions = Mentions::new(self.sql, self.parameters.len());
        let exact = self.floats_to_make_exact(&mentions).await?;
        if exact.is_empty() {
            return Ok(Ok(()));
        }
        let Some(columns) = self.columns().await? else { return Ok(Ok(())) };
        let mut groups = vec![exact];
        while let Some(group) = groups.pop() {
            if self.tries >= TRIES_MAX {
                let number = group[0] + 1;
                return Ok(Err(format!(
                    "the statement has too many floats to tell whether ${number} would be rounded: pass a `Decimal` for \
                    a `numeric`, or write `${number}::float8`"
                )));
            }
            for float in &group {
                self.parameters[*float].chosen_type = self.parameters[*float].exact_type();
            }
            if self.columns().await?.as_ref() != Some(&columns) {
                group.iter().for_each(|it| self.parameters[*it].chosen_type = None);
                if group.len() > 1 {
                    groups.extend(mentions.divide(&group));
                }
            }
        }
        Ok(Ok(()))
    }

    /// The long ones, but for those that the statement only takes or computes as floats. And the short ones that may share an
    /// expression with them: one `float8` in a `values` list or a `coalesce` would make floats of the others.
    async fn floats_to_make_exact(
        &mut self,
        mentions: &Mentions<'_>,
    ) -> Result<Vec<usize>, Failure> {
        let mut floats = self.those(|it| it.exact_type().is_some());
        let computed = mentions.only_computed_together(&floats);
        floats.retain(|it| computed.binary_search(it).is_err());
        let long = BTreeSet::from_iter(self.those(Parameter::is_long_float));
        let mut exact = Vec::from_iter(floats.iter().copied().filter(|it| long.contains(it)));
        let typed_like_long = |group: &[usize], types: &[Type]| {
            let shared = group.iter().filter(|it| long.contains(it)).map(|it| &types[*it]);
            let shared = BTreeSet::from_iter(shared.filter(|it| !is_float(it)).map(Type::oid));
            let short = group.iter().copied().filter(|it| !long.contains(it));
            Vec::from_iter(short.filter(|it| shared.contains(&types[*it].oid())))
        };
        if exact.is_empty() {
            return Ok(exact);
        }
        if let Ok(types) = self.parse(&floats, Type::UNKNOWN).await? {
            exact.retain(|it| !is_float(&types[*it]) || mentions.of(*it).len() > 1);
            exact.extend(typed_like_long(&floats, &types));
            return Ok(exact);
        }
        // A part may be inferred to be floats only because the others are, so this takes none away.
        for part in mentions.divide(&floats) {
            let longs = part.iter().filter(|it| long.contains(it)).count();
            if (1..part.len()).contains(&longs)
                && self.tries < TRIES_MAX
                && let Ok(types) = self.parse(&part, Type::UNKNOWN).await?
            {
                exact.extend(typed_like_long(&part, &types));
            }
        }
        Ok(exact)
    }

    /// The types of the result, unless the statement is refused.
    async fn columns(&mut self) -> Result<Option<Vec<Type>>, Failure> {
        let types = self.parse(&[], Type::UNKNOWN).await?.ok();
        Ok(types.map(|it| Vec::from_iter(it.into_iter().skip(self.parameters.len()))))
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

    /// Makes each list of dicts JSON or an array. The inner error is one that has no single meaning.
    async fn choose_forms(&mut self) -> Result<Result<(), usize>, Failure> {
        let mentions = Mentions::new(self.sql, self.parameters.len());
        let (may_differ, mut undecided) = (may_join_or_index(self.sql), Vec::new());
        for list in self.those(Parameter::is_list_of_dicts) {
            let may_be_array = self.parameters[list].chosen_type.is_none();
            let (mut wants_array, mut wants_json) = (false, !may_be_array);
            let uses = mentions.of(list);
            for span in uses.iter().filter(|_| may_differ && uses.len() > 1) {
                if self.tries >= TRIES_MAX {
                    return Ok(Err(list));
                }
                let types = [self.declared_types(), vec![Type::UNKNOWN]].concat();
                if let Ok(types) = self.parse_text(&mentions.set_apart(span), &types).await? {
                    wants_array |= is_json_array(&types[self.parameters.len()]);
                    wants_json |= is_json(&types[self.parameters.len()]);
                }
            }
            if wants_array && wants_json {
                return Ok(Err(list));
            }
            undecided.extend((may_be_array && !wants_array).then_some(list));
        }
        let mut groups = vec![undecided];
        while let Some(mut group) = groups.pop() {
            let Some(&first) = group.first() else { continue };
            if self.tries >= TRIES_MAX {
                return Ok(Err(first));
            }
            if let Ok(types) = self.parse(&group, Type::UNKNOWN).await? {
                let count = group.len();
                self.take_json(&group, &types);
                group.retain(|it| !is_json(&types[*it]) && !is_json_array(&types[*it]));
                if group.len() < count {
                    groups.push(group);
                    continue;
                }
            }
            let may_be_json = self.parse(&group, Type::JSONB).await?.is_ok();
            if may_be_json && (!may_differ || self.parse(&group, OPAQUE).await?.is_ok()) {
                group.iter().for_each(|it| self.parameters[*it].chosen_type = Some(Type::JSONB));
            } else if group.len() > 1 {
                groups.extend(mentions.divide(&group));
            } else if may_be_json {
                return Ok(Err(first));
            }
        }
        Ok(Ok(()))
    }

    fn declared_types(&self) -> Vec<Type> {
        Vec::from_iter(self.parameters.iter().map(Parameter::declared_type))
    }

    /// With another type for some parameters.
    async fn parse(&mut self, changed: &[usize], to: Type) -> Result<Parse, Failure> {
        let mut types = self.declared_types();
        changed.iter().for_each(|it| types[*it] = to.clone());
        self.parse_text(self.sql, &types).await
    }

    /// A refusal leaves the transaction as it was.
    async fn parse_text(&mut self, sql: &str, types: &[Type]) -> Result<Parse, Failure> {
        self.tries += 1;
        let client = &self.session.client;
        // Each is queued at its first poll.
        let (began, prepared, ended) = join3(
            client.batch_execute("savepoint waypoint"),
            client.prepare_typed(sql, types),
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
