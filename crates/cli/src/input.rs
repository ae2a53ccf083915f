//! Standard input as a stream of parsed lines, which ends early at a bad one.
//!
//! A thread reads and parses. It hands over what it has whenever the next line would mean waiting,
//! so a fast writer costs few wake-ups and a slow one is never held back. The queue is short, so a
//! cluster that asks it to wait slows the writer down.

use std::io::{self, BufRead, BufReader, IsTerminal, Read};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use futures_util::{Stream, StreamExt, stream};
use tokio::sync::mpsc;
use waypoint_client::api::{BODY_BYTES_MAX, Problem};

use crate::error::Error;
use crate::output;

const BUFFER_BYTES: usize = 64 << 10;
const QUEUED_CHUNKS_MAX: usize = 2;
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

impl Input {
    pub fn read<T: Send + 'static>(
        parse: fn(&[u8]) -> Result<T, Problem>,
    ) -> (Input, impl Stream<Item = T> + Send + 'static) {
        if io::stdin().is_terminal() {
            output::note("reading lines of JSON from the terminal, until Ctrl-D: see --help");
        }
        let (sender, mut receiver) = mpsc::channel::<Vec<T>>(QUEUED_CHUNKS_MAX);
        let input = Input::default();
        let reader = input.clone();
        // Never joined: it may be blocked on a terminal when the command is done.
        std::thread::spawn(move || {
            let mut chunk = Vec::new();
            let error = reader.send_lines(parse, &sender, &mut chunk).err();
            reader.notes().error = error;
            // If nobody listens, the command has failed already.
            let _ = sender.blocking_send(chunk);
        });
        let chunks = stream::poll_fn(move |context| receiver.poll_recv(context));
        (input, chunks.flat_map(stream::iter))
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

    fn send_lines<T>(
        &self,
        parse: fn(&[u8]) -> Result<T, Problem>,
        sender: &mpsc::Sender<Vec<T>>,
        chunk: &mut Vec<T>,
    ) -> Result<(), Error> {
        let mut stdin = BufReader::with_capacity(BUFFER_BYTES, io::stdin());
        let mut line = Vec::new();
        for number in 1.. {
            let bad = |reason: String| Error::Input(format!("line {number}: {reason}"));
            read_line(&mut stdin, &mut line).map_err(|error| bad(error.to_string()))?;
            if line.is_empty() {
                break;
            } else if line.trim_ascii().is_empty() {
                let blank_lines = &mut self.notes().blank_lines;
                blank_lines.push(number - 1 - blank_lines.len() as u64);
            } else {
                let item = parse(line.trim_ascii_end());
                chunk.push(item.map_err(|problem| bad(problem.to_string()))?);
            }
            let would_wait = !stdin.buffer().contains(&b'\n');
            if would_wait && sender.blocking_send(std::mem::take(chunk)).is_err() {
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
