//! Doing without the system catalogs that an administrator has hidden from the bound role.
//!
//! Each has a stand-in with the columns that the driver reads. Where a stand-in knows less, it errs on the safe side: the
//! transaction is taken to have an effect, to have deferred triggers, or to have written on a foreign server.

use std::borrow::Cow;

const STAND_INS: [(&str, &str); 9] = [
    ("pg_locks", "select * from pg_lock_status()"),
    ("pg_prepared_statements", "select * from pg_prepared_statement()"),
    ("pg_stat_activity", "select * from pg_stat_get_activity(null)"),
    (
        "pg_roles",
        "select usesysid as oid, false as rolsuper from pg_stat_get_activity(pg_backend_pid())",
    ),
    ("pg_foreign_data_wrapper", "select 0::oid as oid, 0::oid as fdwhandler"),
    (
        "pg_foreign_server",
        "select 0::oid as oid, 0::oid as srvfdw, ''::name as srvname, null::text[] as srvoptions",
    ),
    (
        "pg_foreign_table",
        "select oid as ftrelid, oid as ftserver from pg_class where relkind = 'f'",
    ),
    (
        "pg_trigger",
        "select oid as tgrelid, relhastriggers as tgdeferrable, false as tgisinternal, oid as tgfoid from pg_class",
    ),
    (
        "pg_proc",
        "select oid, proname, to_regnamespace('waypoint') as pronamespace, 'trace_notify' as proconfig, random() as xmax, \
            md5(concat(pg_get_functiondef(oid), has_function_privilege('public', oid, 'execute'))) as xmin \
        from unnest(array['use_slot', 'fence', 'commits', 'refuse_agents']) as proname, \
            cast(to_regproc('waypoint.' || proname) as oid) as oid",
    ),
];

/// Without this function, a statement that crashes the database goes unnoticed.
const STATISTICS_RESET: &str = "pg_stat_get_bgwriter_stat_reset_time()";

/// The names of the hidden catalogs and functions, with spaces between them.
#[derive(Default)]
pub struct Hidden(pub String);

impl Hidden {
    /// Its one value is the text of a `Hidden`.
    pub fn query() -> String {
        let names = STAND_INS.map(|(name, _)| name).join(",");
        format!(
            "select string_agg(it, ' ') from unnest('{{{names},{STATISTICS_RESET}}}'::text[]) as it \
            where not case when it like '%()' then has_function_privilege(it, 'execute') else has_table_privilege(it, 'select') end"
        )
    }

    /// Puts the stand-ins into one of the driver's own statements.
    pub fn replace_in<'a>(&self, sql: &'a str) -> Cow<'a, str> {
        let mut sql = Cow::Borrowed(sql);
        for (name, stand_in) in STAND_INS.iter().filter(|(name, _)| self.has(name)) {
            for word in ["from", "join"] {
                sql = sql
                    .replace(&format!("{word} {name}"), &format!("{word} ({stand_in}) as {name}"))
                    .into();
            }
        }
        if self.has(STATISTICS_RESET) {
            sql = sql.replace(STATISTICS_RESET, "pg_postmaster_start_time()").into();
        }
        sql
    }

    pub fn has(&self, name: &str) -> bool {
        self.0.split(' ').any(|it| it == name)
    }
}
