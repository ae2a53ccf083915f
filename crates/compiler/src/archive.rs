//! A zip file among the import paths, such as an egg.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use zip::ZipArchive;

#[derive(Debug)]
pub struct Archive {
    pub(crate) file: PathBuf,
    /// The directory in it that is searched. It is empty, or ends with a slash.
    prefix: String,
    /// The paths from there. A directory's ends with a slash, and need not be listed.
    paths: BTreeSet<String>,
    zip: Mutex<ZipArchive<BufReader<File>>>,
}

impl Archive {
    /// As in CPython, the path may go on inside the file.
    pub fn at(path: &Path) -> Option<Archive> {
        let file = path.ancestors().find(|it| it.exists()).filter(|it| it.is_file())?;
        let parts = path.strip_prefix(file).ok()?.iter();
        let prefix: String = parts.map(|it| format!("{}/", it.to_string_lossy())).collect();
        let zip = ZipArchive::new(BufReader::new(File::open(file).ok()?)).ok()?;
        let paths = zip.file_names().flatten();
        let paths = paths.filter_map(|it| Some(it.strip_prefix(&prefix)?.to_owned())).collect();
        Some(Archive { file: file.to_owned(), prefix, paths, zip: zip.into() })
    }

    pub(crate) fn is_same_as(&self, other: &Archive) -> bool {
        self.prefix == other.prefix
            && self.file.canonicalize().ok() == other.file.canonicalize().ok()
    }

    pub(crate) fn is_file(&self, path: &str) -> bool {
        self.paths.contains(path)
    }

    /// `directory` is empty, or ends with a slash.
    pub(crate) fn list(&self, directory: &str) -> Vec<String> {
        let inside = self.paths.range(directory.to_owned()..);
        let names = inside.map_while(|it| it.strip_prefix(directory)?.split('/').next());
        names.filter(|it| !it.is_empty()).map(str::to_owned).collect()
    }

    pub(crate) fn read(&self, path: &str, limit: usize, bytes: &mut Vec<u8>) -> io::Result<usize> {
        let mut zip = self.zip.lock().unwrap_or_else(PoisonError::into_inner);
        zip.by_name(&format!("{}{path}", self.prefix))?.take(limit as u64).read_to_end(bytes)
    }
}
