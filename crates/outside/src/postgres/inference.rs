//! Asking the server which of a statement's parameters are JSON. `floats.rs` asks in the same way which are `numeric`.
//!
//! A number, a boolean or a list has a type of its own, and the server casts none of those to JSON. So the statement is parsed
//! with some types left open, each time in a savepoint.
//!
//! A list of dicts is also an array of JSON values, and many statements accept both. `doc || $1` appends to a document in one case,
//! and nests it in the other. Such a list is what the server infers for it. If that is neither, it is JSON, unless the statement
//! may join or index it. The server infers a type from the first use alone, so each use of a list is asked about separately.

use std::mem::replace;

use futures_util::future::join3;
use tokio_postgres::error::{DbError, ErrorPosition, SqlState};
use tokio_postgres::types::Type;
use waypoint_machine::Statement;

use super::mentions::Mentions;
use super::parameters::{Parameter, is_json, is_json_array};
use super::server::Failure;
use super::session::Session;

/// How many parameters are suspected of each refusal.
const SUSPECTS_MAX: usize = 32;
/// Each takes a round trip, and all share the statement's timeout.
pub(super) const TRIES_MAX: usize = 256;
/// It cannot be joined or indexed, and is neither JSON nor an array. A statement that accepts it only converts it or passes it on.
pub(super) const OPAQUE: Type = Type::PG_LSN;

/// Whether the server may have refused to parse the statement only because it wants JSON for a number, a boolean or a list.
pub fn may_want_json(statement: &Statement, error: &DbError) -> bool {
    is_about_types(error) && statement.parameters.iter().any(|it| Parameter::new(it).may_be_json())
}

pub fn is_about_types(error: &DbError) -> bool {
    [SqlState::DATATYPE_MISMATCH, SqlState::CANNOT_COERCE, SqlState::UNDEFINED_FUNCTION]
        .contains(error.code())
}

/// Whether a parameter of no type has gone to a function that takes any, such as `to_jsonb` or `jsonb_build_object`.
pub(super) fn is_for_any_type(error: &DbError) -> bool {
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
pub(super) type Parse = Result<Vec<Type>, Box<DbError>>;

pub struct Inference<'a, 'p> {
    session: &'a Session,
    pub(super) sql: &'p str,
    pub(super) parameters: &'a mut Vec<Parameter<'p>>,
    pub(super) tries: usize,
}

impl<'a, 'p> Inference<'a, 'p> {
    pub fn new(session: &'a Session, sql: &'p str, parameters: &'a mut Vec<Parameter<'p>>) -> Self {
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

    pub(super) fn those(&self, is_meant: impl Fn(&Parameter<'p>) -> bool) -> Vec<usize> {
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
                if let Ok(types) = self.parse_text(&mentions.set_apart([span]), &types).await? {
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
                let start = |list: &usize| mentions.of(*list).first().map_or(0, |it| it.start);
                groups.extend(mentions.divide(&group, start));
            } else if may_be_json {
                return Ok(Err(first));
            }
        }
        Ok(Ok(()))
    }

    pub(super) fn declared_types(&self) -> Vec<Type> {
        Vec::from_iter(self.parameters.iter().map(Parameter::declared_type))
    }

    /// With another type for some parameters.
    async fn parse(&mut self, changed: &[usize], to: Type) -> Result<Parse, Failure> {
        let mut types = self.declared_types();
        changed.iter().for_each(|it| types[*it] = to.clone());
        self.parse_text(self.sql, &types).await
    }

    /// A refusal leaves the transaction as it was.
    pub(super) async fn parse_text(&mut self, sql: &str, types: &[Type]) -> Result<Parse, Failure> {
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
