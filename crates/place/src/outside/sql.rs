//! The statements that are refused before they are sent. The server refuses a text that has several statements.
//!
//! By SQL's grammar, the first words give a statement's kind. Only this refusal keeps an agent's own `commit` from committing
//! without its slot, so a test compares it with the server's parser (`transaction_control.sql` in `cli/tests`).
//! What a statement has done, the driver asks the server (`outside/src/postgres/inspection.rs`).

use waypoint_machine::{Answer, Problem, Program};

use super::sql_error;
use crate::common::version::VERSION_14;

const SCHEMA: &str = "waypoint";
/// What the driver keeps there.
const OWN_NAMES: [&str; 4] = ["slots", "use_slot", "fence", "commits"];
const TRANSACTION_CONTROL: [&str; 8] =
    ["abort", "begin", "commit", "end", "release", "rollback", "savepoint", "start"];
const PLAIN: [&str; 8] =
    ["select", "insert", "update", "delete", "with", "values", "merge", "table"];

/// It ends a statement that goes to another place, which may lack its program, unless that [`takes_bare_json`]. It is only white
/// space, so it means nothing to an earlier release.
pub const NO_BARE_JSON: &str = "\n\x0c\t\x0c";

/// Whether release 0.4 or a later one has built it. Its parameters look the same either way.
pub fn takes_bare_json(program: &Program) -> bool {
    !program.may_poll_the_time()
}

/// No reset takes back that a custom setting exists, and the server lists no such names.
/// So the driver closes a session after a statement that visibly may have made one. It resets all others, and keeps
/// them for the same owner.
pub fn may_outlast_a_reset(sql: &str) -> bool {
    let sql = sql.to_ascii_lowercase();
    let tokens = tokens(&sql);
    !is_plain(&tokens) || tokens.contains(&"set_config")
}

/// The exception for a statement that agents may not make.
pub(super) fn check(sql: &str, version: u8) -> Result<(), Answer> {
    if sql.contains('\0') {
        return Err(Answer::Error(
            Problem::ValueError,
            "a statement cannot contain a null character".to_owned(),
        ));
    }
    let sql = sql.to_ascii_lowercase();
    let tokens = tokens(&sql);
    if matches!(tokens[..], [first, ..] if TRANSACTION_CONTROL.contains(&first))
        || matches!(
            tokens[..],
            ["prepare" | "set", "transaction", ..]
                | ["set", _, "transaction" | "characteristics", ..]
        )
    {
        let message = "SQL cannot control transactions: use `with db.transaction():`";
        return Err(Answer::Error(Problem::RuntimeError, message.to_owned()));
    }
    if tokens.first() == Some(&"copy") && (tokens.contains(&"stdin") || tokens.contains(&"stdout"))
    {
        return Err(sql_error(
            "0A000",
            "an agent has no stdin or stdout to copy with: use `insert` or `select`",
        ));
    }
    // A statement that is not plain may name a schema by itself, or have code in a string.
    let names_schema = match is_plain(&tokens) {
        true if version >= VERSION_14 => tokens.windows(3).any(|it| {
            it[0].trim_matches('"') == SCHEMA
                && it[1] == "."
                && OWN_NAMES.contains(&it[2].trim_matches('"'))
        }),
        // A node of format 13 refuses a table or an alias of that name too, and may have to replay the statement.
        true => tokens.windows(2).any(|pair| pair[0].trim_matches('"') == SCHEMA && pair[1] == "."),
        false => {
            let has = |word| tokens.iter().any(|it| it.trim_matches(['"', '\'']) == word);
            let is_qualifier =
                tokens.concat().replace(['"', ' '], "").contains(&format!("{SCHEMA}."));
            is_qualifier || (has(SCHEMA) && (has("schema") || has("search_path")))
        }
    };
    if names_schema { Err(schema_refusal()) } else { Ok(()) }
}

/// The answer to a statement that touches the slots.
pub fn schema_refusal() -> Answer {
    sql_error("42501", "permission denied for schema waypoint")
}

fn is_plain(tokens: &[&str]) -> bool {
    tokens.first().is_some_and(|first| PLAIN.contains(first))
}

/// The words, dots, strings and quoted names, without the comments and the other punctuation.
fn tokens(sql: &str) -> Vec<&str> {
    Vec::from_iter(pieces(sql).filter_map(|(piece, is_token)| is_token.then_some(piece)))
}

/// The statement with a space for each byte of a comment.
pub fn without_comments(sql: &str) -> String {
    let mut code = String::with_capacity(sql.len());
    for (piece, _) in pieces(sql) {
        match piece.starts_with("--") || piece.starts_with("/*") {
            true => code.extend(std::iter::repeat_n(' ', piece.len())),
            false => code += piece,
        }
    }
    code
}

/// The whole text in pieces, each with whether it is one of the [`tokens`].
fn pieces(mut sql: &str) -> impl Iterator<Item = (&str, bool)> {
    let is_in_word = |it: char| it.is_ascii_alphanumeric() || it == '_' || !it.is_ascii();
    let mut previous = "";
    std::iter::from_fn(move || {
        let first = sql.chars().next()?;
        let through =
            |end: &str, from: usize| sql[from..].find(end).map(|at| from + at + end.len());
        let (length, is_kept) = match first {
            '-' if sql.starts_with("--") => (sql.find(['\n', '\r']), false),
            '/' if sql.starts_with("/*") => (comment_length(sql), false),
            '\'' if previous.eq_ignore_ascii_case("e") => (escaped_string_length(sql), true),
            '\'' | '"' => (through(&sql[..1], 1), true),
            '$' => match sql[1..].find(|it| !is_in_word(it)).and_then(|at| sql.get(..at + 2)) {
                Some(tag) if tag.ends_with('$') => (through(tag, tag.len()), true),
                _ => (Some(1), false),
            },
            _ if is_in_word(first) => (sql.find(|it| !is_in_word(it) && it != '$'), true),
            _ => (Some(1), first == '.'),
        };
        (previous, sql) = sql.split_at(length.unwrap_or(sql.len()));
        Some((previous, is_kept))
    })
}

/// Comments nest.
fn comment_length(sql: &str) -> Option<usize> {
    let (mut at, mut depth) = (2, 1);
    while depth > 0 {
        (at, depth) = match sql.as_bytes().get(at..at + 2)? {
            b"/*" => (at + 2, depth + 1),
            b"*/" => (at + 2, depth - 1),
            _ => (at + 1, depth),
        };
    }
    Some(at)
}

fn escaped_string_length(sql: &str) -> Option<usize> {
    let mut at = 1;
    loop {
        at += match sql.as_bytes().get(at..)? {
            [b'\\', ..] | [b'\'', b'\'', ..] => 2,
            [b'\'', ..] => return Some(at + 1),
            _ => 1,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_transaction_control_and_the_own_schema_are_refused() {
        for sql in [
            "",
            "select 'commit', $1, $é, 'waypoint.example', $$waypoint.a$$, e'\\' waypoint.a' -- waypoint.b",
            "update stops set waypoint = 1 /* unfinished",
            "select waypoint.name, waypoint.* from stops as waypoint",
            "create table stops (waypoint int)",
            "set local work_mem = '64MB'",
        ] {
            assert_eq!(check(sql, VERSION_14), Ok(()), "{sql}");
        }
        for sql in [
            "COMMIT",
            "; /* /* */ select */ end",
            "--\rabort",
            "set transaction read only",
            "prepare transaction 'a'",
        ] {
            assert!(
                matches!(check(sql, VERSION_14), Err(Answer::Error(Problem::RuntimeError, _))),
                "{sql}"
            );
        }
        for sql in [
            "delete from \"waypoint\" /**/ . slots",
            "select e'\\'' from Waypoint.slots",
            "drop schema if exists waypoint cascade",
            "do $a$ begin delete from waypoint.slots; end $a$",
            "set search_path = 'waypoint'",
        ] {
            assert_eq!(check(sql, VERSION_14), Err(schema_refusal()), "{sql}");
        }
    }
}
