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
    let _ = writeln!(io::stderr(), "{line}");
}

pub fn json_line(value: &impl Serialize) -> Result<String, Error> {
    let json = serde_json::to_string(value).map_err(|error| Error::Output(error.into()))?;
    Ok(json + "\n")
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
    let is_harmful = |letter: char| letter.is_control() && !matches!(letter, '\n' | '\t');
    write(&text.replace(is_harmful, "\u{fffd}"))
}

/// Such as "1 node" or "3 nodes".
pub fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}
