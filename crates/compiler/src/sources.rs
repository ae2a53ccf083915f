//! Where a program's files come from. Only their names and contents reach the compiler, never their
//! directory, so the same source gives the same hash wherever it lies.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use crate::BuildError;

/// Bounds how deeply a file can nest, and so the stack that its syntax tree needs.
pub(crate) const FILE_BYTES_MAX: usize = 256 << 10;

/// A main file, and the siblings that it may import.
#[derive(Clone, Debug)]
pub struct Sources {
    main: String,
    files: Files,
}

#[derive(Clone, Debug)]
enum Files {
    Directory(PathBuf),
    Memory(BTreeMap<String, String>),
}

impl Sources {
    /// The main file at this path. Nothing is read yet.
    pub fn at(path: impl AsRef<Path>) -> Sources {
        let path = path.as_ref();
        let main = path.file_name().unwrap_or(path.as_os_str()).to_string_lossy().into_owned();
        let directory = path.parent().unwrap_or(Path::new("")).to_owned();
        Sources { main, files: Files::Directory(directory) }
    }

    /// Sources by file name, such as `audit.py`, of which `main` is one.
    pub fn in_memory(main: &str, files: impl IntoIterator<Item = (String, String)>) -> Sources {
        Sources { main: main.to_owned(), files: Files::Memory(files.into_iter().collect()) }
    }

    /// A program of one file.
    pub fn single(file: &str, source: &str) -> Sources {
        Sources::in_memory(file, [(file.to_owned(), source.to_owned())])
    }

    pub(crate) fn main(&self) -> &str {
        &self.main
    }

    pub(crate) fn has(&self, file: &str) -> bool {
        match &self.files {
            Files::Directory(directory) => directory.join(file).is_file(),
            Files::Memory(files) => files.contains_key(file),
        }
    }

    pub(crate) fn read(&self, file: &str) -> Result<String, BuildError> {
        let (path, read) = match &self.files {
            Files::Directory(directory) => (directory.join(file), read(&directory.join(file))),
            Files::Memory(files) => {
                (file.into(), files.get(file).cloned().ok_or(io::ErrorKind::NotFound.into()))
            }
        };
        read.map_err(|error| BuildError::Read { path, error })
    }
}

/// Reads no more than it takes for the compiler to see that a file is too large.
fn read(path: &Path) -> io::Result<String> {
    let mut bytes = Vec::new();
    std::fs::File::open(path)?.take(FILE_BYTES_MAX as u64 + 1).read_to_end(&mut bytes)?;
    if bytes.len() > FILE_BYTES_MAX {
        return Ok(String::from_utf8_lossy(&bytes).into_owned());
    }
    String::from_utf8(bytes)
        .map_err(|_| io::Error::new(io::ErrorKind::InvalidData, "it is not UTF-8 text"))
}
