//! Standard input as a stream of parsed items, which ends early at a bad one.
//!
//! A thread reads and parses. It hands over what it has whenever the next line would mean waiting,
//! so a fast writer costs few wake-ups and a slow one is never held back. The queue is short, so a
//! cluster that asks it to wait slows the writer down.

use std::io::{self, BufRead, BufReader, IsTerminal, Read};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use futures_util::stream::{self, BoxStream, StreamExt};
use tokio::sync::mpsc;
use waypoint_client::api::{BODY_BYTES_MAX, Problem};

use crate::decoding::decoded;
use crate::error::Error;
use crate::output;

const BUFFER_BYTES: usize = 64 << 10;
const QUEUED_CHUNKS_MAX: usize = 2;
const CHUNK_ITEMS_MAX: usize = 2048;
const LINE_BYTES_MAX: usize = BODY_BYTES_MAX;

/// What the stream of items leaves unsaid.
#[derive(Clone, Default)]
pub struct Input(Arc<Mutex<Notes>>);

#[derive(Default)]
struct Notes {
    /// For each line that was skipped, how many items came before it.
    blank_lines: Vec<u64>,
    error: Option<Error>,
}

/// Where the items come from.
pub trait Source: Send + 'static {
    type Item: Send;

    /// The next item, with the line on which it begins.
    fn next(&mut self) -> Result<Option<(u64, Self::Item)>, String>;

    /// Whether the next item has yet to arrive.
    fn would_wait(&self) -> bool;
}

struct JsonLines<T> {
    stdin: BufReader<Box<dyn Read + Send>>,
    parse: fn(&[u8]) -> Result<T, Problem>,
    line: Vec<u8>,
    number: u64,
}

/// What to add to the error about a line, if the whole file seems to have another form.
fn likely_cause(line: &[u8]) -> String {
    match line.trim_ascii_start() {
        b"{" => ": each object must be on one line, as `jq -c .` writes it".to_owned(),
        _ if line.contains(&b'\r') => {
            ": a carriage return alone does not end a line, so use `tr '\\r' '\\n'`".to_owned()
        }
        [b'{' | b'[', ..] => String::new(),
        other => format!(", not `{:.40}`", String::from_utf8_lossy(other)),
    }
}

impl<T: Send + 'static> Source for JsonLines<T> {
    type Item = T;

    fn next(&mut self) -> Result<Option<(u64, T)>, String> {
        loop {
            self.number += 1;
            let bad = |reason: String| format!("line {}: {reason}", self.number);
            read_line(&mut self.stdin, &mut self.line).map_err(|error| bad(error.to_string()))?;
            if self.line.is_empty() {
                return Ok(None);
            } else if !self.line.trim_ascii().is_empty() {
                let line = self.line.trim_ascii_end();
                let item = (self.parse)(line).map_err(|it| bad(it.message + &likely_cause(line)));
                return Ok(Some((self.number, item?)));
            }
        }
    }

    fn would_wait(&self) -> bool {
        !self.stdin.buffer().trim_ascii_start().contains(&b'\n')
    }
}

impl Input {
    /// Reads lines of JSON.
    pub fn read<T: Send + 'static>(
        parse: fn(&[u8]) -> Result<T, Problem>,
    ) -> (Input, BoxStream<'static, T>) {
        if io::stdin().is_terminal() {
            output::note("reading lines of JSON from the terminal, until Ctrl-D: see --help");
        }
        let stdin = BufReader::with_capacity(BUFFER_BYTES, Box::new(decoded(io::stdin())) as _);
        Input::read_from(JsonLines { stdin, parse, line: Vec::new(), number: 0 })
    }

    pub fn read_from<S: Source>(source: S) -> (Input, BoxStream<'static, S::Item>) {
        let (sender, mut receiver) = mpsc::channel(QUEUED_CHUNKS_MAX);
        let input = Input::default();
        let reader = input.clone();
        // Never joined: it may be blocked on a terminal when the command is done.
        std::thread::spawn(move || {
            let mut chunk = Vec::new();
            let error = reader.send_items(source, &sender, &mut chunk).err();
            reader.notes().error = error.map(Error::Input);
            // If nobody listens, the command has failed already.
            let _ = sender.blocking_send(chunk);
        });
        let chunks = stream::poll_fn(move |context| receiver.poll_recv(context));
        (input, chunks.flat_map(stream::iter).boxed())
    }

    /// Fails if the stream ended at a bad line. Ask once all of its items have been dealt with.
    pub fn finish(self) -> Result<(), Error> {
        self.notes().error.take().map_or(Ok(()), Err)
    }

    /// The client numbers items, and the user numbers lines.
    pub fn locate(&self, mut error: waypoint_client::Error) -> Error {
        if let waypoint_client::Error::BadLine { number, .. } = &mut error {
            *number = self.line_of(*number);
        }
        error.into()
    }

    pub fn line_of(&self, item: u64) -> u64 {
        item + self.notes().blank_lines.partition_point(|items_before| *items_before < item) as u64
    }

    fn send_items<S: Source>(
        &self,
        mut source: S,
        sender: &mpsc::Sender<Vec<S::Item>>,
        chunk: &mut Vec<S::Item>,
    ) -> Result<(), String> {
        let (mut items, mut last_line) = (0, 0);
        while let Some((line, item)) = source.next()? {
            if line > last_line + 1 {
                self.notes().blank_lines.extend((last_line + 1..line).map(|_| items));
            }
            (items, last_line) = (items + 1, line);
            chunk.push(item);
            let is_due = chunk.len() == CHUNK_ITEMS_MAX || source.would_wait();
            if is_due && sender.blocking_send(std::mem::take(chunk)).is_err() {
                break;
            }
        }
        Ok(())
    }

    fn notes(&self) -> MutexGuard<'_, Notes> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Leaves `line` empty at the end of the input.
fn read_line(from: &mut impl BufRead, line: &mut Vec<u8>) -> io::Result<()> {
    line.clear();
    if from.take(LINE_BYTES_MAX as u64 + 1).read_until(b'\n', line)? > LINE_BYTES_MAX {
        return Err(io::Error::other(format!("it is longer than {LINE_BYTES_MAX} bytes")));
    }
    Ok(())
}
