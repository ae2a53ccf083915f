//! Whether a transaction may have used `dblink`, and so may have conflicted with itself. Such a use leaves no trace, so this
//! looks for a way to it from the words of the transaction's own statements.

use std::collections::HashSet;

use tokio_postgres::error::SqlState;
use waypoint_machine::Statement;

use super::inspection::OWN_PATH;
use super::server::{Failure, Server};
use super::session::Session;

const WORDS_MAX: usize = 100_000;
/// The server cuts a name off there.
const NAME_BYTES_MAX: usize = 63;

/// The names of all that leads to one of the extension's functions, a line each. What is used with no name, such as a cast,
/// has an empty line. From an object, a way goes on to:
///
/// - a function whose text names it;
/// - whatever depends on it, such as a view's rule or a trigger, but for a foreign key and the extension's own wrapper;
/// - the table or domain that it is a part of;
/// - the table that it inherits from, or whose changes cascade to it.
const WAYS: &str = "with recursive way (class, object, name) as ( \
        select tableoid, oid, proname from pg_proc where probin like '%dblink%' \
    union select next.class, next.object, coalesce( \
            (select proname from pg_proc where (tableoid, oid) = (next.class, next.object)), \
            (select relname from pg_class where (tableoid, oid) = (next.class, next.object)), \
            (select typname from pg_type where (tableoid, oid) = (next.class, next.object))) \
        from way, lateral ( \
            select tableoid, oid from pg_proc where oid >= 16384 and probin is null \
                and strpos(lower(prosrc collate pg_catalog.default), lower(name collate pg_catalog.default)) > 0 \
                and prosrc ~* ('(^|[^[:alnum:]_])' || regexp_replace(name, '[^[:alnum:]_]', '.', 'g') || '($|[^[:alnum:]_])') \
            union all select classid, objid from pg_depend where (refclassid, refobjid) = (class, object) and deptype = 'n' \
                and classid <> 'pg_foreign_data_wrapper'::regclass \
                and (classid, refclassid) <> ('pg_constraint'::regclass, 'pg_class'::regclass) \
            union all select refclassid, refobjid from pg_depend where (classid, objid) = (class, object) \
                and deptype in ('a', 'i') and refclassid in ('pg_class'::regclass, 'pg_type'::regclass) \
            union all select class, inhparent from pg_inherits where (class, object) = ('pg_class'::regclass, inhrelid) \
            union all select class, confrelid from pg_constraint where (class, object) = ('pg_class'::regclass, conrelid) \
                and (confupdtype in ('c', 'n', 'd') or confdeltype in ('c', 'n', 'd')) \
        ) as next (class, object)) \
    select string_agg(coalesce(name, '') || chr(10), '') from way \
    where name is not null or class in ('pg_cast'::regclass, 'pg_operator'::regclass, 'pg_event_trigger'::regclass)";

/// Those of a run's statements. A parameter counts too, since it may be SQL that a function executes.
#[derive(Default)]
pub struct Words(HashSet<String>);

fn words_of(text: &str) -> impl Iterator<Item = String> {
    let words = text.split(|it: char| !it.is_alphanumeric() && it != '_');
    let words = words.filter(|it| it.starts_with(|it: char| !it.is_ascii_digit()));
    words.map(|it| it[..it.floor_char_boundary(NAME_BYTES_MAX)].to_lowercase())
}

impl Words {
    pub fn add(&mut self, statement: &Statement) {
        let parameters = statement.parameters.iter().filter_map(|(_, it)| it.as_deref());
        for word in std::iter::once(&*statement.sql).chain(parameters).flat_map(words_of) {
            if self.0.len() == WORDS_MAX {
                return;
            }
            self.0.insert(word);
        }
    }

    /// It asks on a new session, since the transaction's own has failed. A role that may not look must assume so.
    pub async fn may_lead_to_dblink(&self, server: &Server) -> Result<bool, Failure> {
        let (session, sql) = (Session::open(server).await?, format!("{OWN_PATH}; {WAYS}"));
        let is_named = |name: &str| words_of(name).all(|it| self.0.contains(&it));
        match server.in_time(session.last_value(&sql)).await {
            Err(Failure::Refused(error)) if *error.code() == SqlState::INSUFFICIENT_PRIVILEGE => {
                Ok(true)
            }
            names => {
                Ok(self.0.len() == WORDS_MAX || names?.unwrap_or_default().lines().any(is_named))
            }
        }
    }
}
