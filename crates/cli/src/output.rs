//! The standard streams. Unlike `print!`, a write here that fails is never a panic.

use std::io::{self, Write};

use futures_util::{Stream, StreamExt};
use serde::Serialize;
use waypoint_client::api::name_some;

use crate::error::Error;

const LINES_PER_WRITE_MAX: usize = 256;

pub fn write(text: &str) -> Result<(), Error> {
    let mut stdout = io::stdout().lock();
    stdout.write_all(text.as_bytes()).and_then(|()| stdout.flush()).map_err(Error::Output)
}

/// A line of progress, on standard error. It is not worth failing for.
pub fn note(line: &str) {
    let _ = writeln!(io::stderr(), "{}", defuse(line));
}

pub fn json_line(value: &impl Serialize) -> Result<String, Error> {
    let json = serde_json::to_string(value).map_err(|error| Error::Output(error.into()))?;
    Ok(escape_in_json(json) + "\n")
}

/// JSON lets a string hold the control codes above 127, which terminals obey as well.
fn escape_in_json(json: String) -> String {
    if json.is_ascii() {
        return json;
    }
    let mut escaped = String::with_capacity(json.len());
    for letter in json.chars() {
        match !letter.is_ascii() && steers(letter) {
            true => escaped += &format!("\\u{:04x}", letter as u32),
            false => escaped.push(letter),
        }
    }
    escaped
}

/// Prints a line for each item, up to the first error. Items that are ready together share a
/// write, and none waits for a later one.
pub async fn json_lines<T: Serialize, E: Into<Error>>(
    items: impl Stream<Item = Result<T, E>>,
) -> Result<(), Error> {
    let mut chunks = std::pin::pin!(items.ready_chunks(LINES_PER_WRITE_MAX));
    while let Some(chunk) = chunks.next().await {
        let mut text = String::new();
        let gathered = chunk.into_iter().try_for_each(|item| {
            json_line(&item.map_err(Into::into)?).map(|line| text.push_str(&line))
        });
        write(&text).and(gathered)?;
    }
    Ok(())
}

/// The last words of an answer that some places had no part in, so that it cannot pass for whole.
pub fn incomplete(unreachable: &[String], consequence: &str) -> String {
    if unreachable.is_empty() {
        return String::new();
    }
    format!("\nINCOMPLETE: no answer from {}. {consequence}\n", name_some(unreachable))
}

/// Names and messages come from owners, who must not be able to steer an operator's terminal.
pub fn write_defused(text: &str) -> Result<(), Error> {
    write(&defuse(text))
}

pub fn defuse(text: &str) -> String {
    text.replace(|letter| steers(letter) && !matches!(letter, '\n' | '\t'), "\u{fffd}")
}

/// For a name. With a line break in it, its second half could pass for a line of ours.
pub fn one_line(text: &str) -> String {
    text.replace(steers, "\u{fffd}")
}

/// Control codes, and those that reorder the text around them.
pub fn steers(letter: char) -> bool {
    letter.is_control() || matches!(letter, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// Such as "1 node" or "3 nodes".
pub fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

pub fn launches(number: u64) -> String {
    format!("{number} launch{}", if number == 1 { "" } else { "es" })
}
