//! Standard output. Unlike `print!`, a write here that fails is an error and not a panic.

use std::io::{self, Write};

use crate::error::Error;

pub fn write(text: &str) -> Result<(), Error> {
    let mut stdout = io::stdout().lock();
    stdout.write_all(text.as_bytes()).and_then(|()| stdout.flush()).map_err(Error::Output)
}
