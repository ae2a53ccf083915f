//! Where a program's files come from. Only their paths within a directory and their contents reach the
//! compiler, never the directory, so the same source gives the same hash wherever it lies.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use crate::{Archive, BuildError};

/// Bounds how deeply a file can nest, and so the stack that its syntax tree needs.
pub(crate) const FILE_BYTES_MAX: usize = 256 << 10;
/// A user cannot split an installed file. It nests no deeper than it has tokens, so those are counted instead.
pub(crate) const INSTALLED_BYTES_MAX: usize = 4 << 20;

/// A main file, and the places in which its imports are looked for.
#[derive(Clone, Debug)]
pub struct Sources {
    main: String,
    /// The first is the program's own.
    roots: Vec<Root>,
    /// The files on disk that have been read, and the directories that have been looked into. Copies share it.
    looked_at: Arc<Mutex<BTreeSet<PathBuf>>>,
    pub(crate) may_meet_older_nodes: bool,
}

#[derive(Clone, Debug)]
enum Root {
    Directory(PathBuf),
    Archive(Arc<Archive>),
    Memory(SentDirectory),
}

/// What a client has sent of one of its directories.
#[derive(Clone, Debug, Default)]
pub struct SentDirectory {
    files: BTreeMap<String, Vec<u8>>,
    /// The paths that exist, but whose contents were not sent. A directory's path ends with a slash.
    unsent: BTreeSet<String>,
    /// Those that a build has looked into. Copies share it.
    wanted: Arc<Mutex<BTreeSet<String>>>,
    /// By `DIRECTORY/MODULE`: the client's answers to [`Sources::is_also_in`], if it gives any. A
    /// directory in `sys.path` can be anywhere on its machine.
    searches: Option<BTreeMap<String, bool>>,
    wanted_searches: Arc<Mutex<BTreeSet<String>>>,
}

impl SentDirectory {
    pub fn new(files: BTreeMap<String, Vec<u8>>, unsent: BTreeSet<String>) -> SentDirectory {
        SentDirectory { files, unsent, ..SentDirectory::default() }
    }

    pub fn with_searches(self, searches: Option<BTreeMap<String, bool>>) -> SentDirectory {
        SentDirectory { searches, ..self }
    }

    /// The searches that a build has needed and lacked. If there are any, its result means nothing.
    pub fn wanted_searches(&self) -> Vec<String> {
        let wanted = self.wanted_searches.lock().unwrap_or_else(PoisonError::into_inner);
        wanted.iter().cloned().collect()
    }

    fn search(&self, question: String) -> Option<bool> {
        let answer = self.searches.as_ref()?.get(&question).copied();
        if answer.is_none() {
            self.wanted_searches.lock().unwrap_or_else(PoisonError::into_inner).insert(question);
        }
        Some(answer == Some(true))
    }

    /// The unsent paths that a build has needed. If there are any, its result means nothing.
    pub fn wanted(&self) -> Vec<String> {
        self.wanted.lock().unwrap_or_else(PoisonError::into_inner).iter().cloned().collect()
    }

    /// Notes the path if it was not sent, and returns whether that is so.
    fn want(&self, path: &str) -> bool {
        let is_unsent = self.unsent.contains(path);
        if is_unsent {
            self.wanted.lock().unwrap_or_else(PoisonError::into_inner).insert(path.to_owned());
        }
        is_unsent
    }

    fn want_parents(&self, path: &str) {
        path.match_indices('/').for_each(|(at, _)| _ = self.want(&path[..=at]));
    }

    fn is_file(&self, path: &str) -> bool {
        self.want_parents(path);
        self.files.contains_key(path) || self.unsent.contains(path)
    }

    /// `prefix` is empty, or ends with a slash.
    fn list(&self, prefix: &str) -> Vec<String> {
        self.want_parents(prefix);
        let paths = self.files.keys().chain(&self.unsent);
        let names = paths.filter_map(|path| path.strip_prefix(prefix)?.split('/').next());
        names.filter(|name| !name.is_empty()).map(str::to_owned).collect()
    }

    fn contents(&self, path: &str, limit: usize) -> Option<&[u8]> {
        match self.files.get(path) {
            Some(bytes) => Some(&bytes[..bytes.len().min(limit)]),
            None => (limit == 0 || self.want(path)).then_some(&[]),
        }
    }
}

/// A file or directory: which root it is in, and its path from there.
#[derive(Clone, Debug)]
pub(crate) struct Location {
    root: usize,
    pub path: String,
}

/// What the name of a module leads to.
pub(crate) enum Located {
    File(Location),
    /// Its directory, which has an `__init__.py`.
    Package(Location),
    /// Its directories, which have none.
    Namespace(Vec<Location>),
    /// It is written in C.
    Extension,
    /// It has no source.
    Bytecode,
}

impl Location {
    pub fn join(&self, name: &str) -> Location {
        let path = if self.path.is_empty() { name.into() } else { format!("{}/{name}", self.path) };
        Location { root: self.root, path }
    }

    /// Whether it is in the program's own directory.
    pub fn is_own(&self) -> bool {
        self.root == 0
    }
}

impl Sources {
    /// The main file at this path. Nothing is read yet.
    pub fn at(path: impl AsRef<Path>) -> Sources {
        let path = path.as_ref();
        let main = path.file_name().unwrap_or(path.as_os_str()).to_string_lossy().into_owned();
        let directory = path.parent().filter(|it| *it != Path::new("")).unwrap_or(Path::new("."));
        Sources {
            main,
            roots: vec![Root::Directory(directory.to_owned())],
            looked_at: <_>::default(),
            may_meet_older_nodes: false,
        }
    }

    /// Sources by path, such as `audit.py` or `rules/rates.py`, of which `main` is one.
    pub fn in_memory(main: &str, files: impl IntoIterator<Item = (String, String)>) -> Sources {
        let files = files.into_iter().map(|(path, text)| (path, text.into_bytes())).collect();
        Sources::sent(main, SentDirectory::new(files, BTreeSet::new()), &[])
    }

    /// The program's own directory, and those in which imports are looked for after it.
    pub fn sent(main: &str, own: SentDirectory, import_paths: &[SentDirectory]) -> Sources {
        let directories = std::iter::once(own).chain(import_paths.iter().cloned());
        Sources {
            main: main.to_owned(),
            roots: directories.map(Root::Memory).collect(),
            looked_at: <_>::default(),
            may_meet_older_nodes: false,
        }
    }

    /// A program of one file.
    pub fn single(file: &str, source: &str) -> Sources {
        Sources::in_memory(file, [(file.to_owned(), source.to_owned())])
    }

    /// Also looks for imports in these directories or zip files, in order, after the program's own.
    pub fn with_import_paths(mut self, paths: impl IntoIterator<Item = PathBuf>) -> Sources {
        for path in paths {
            let root = match Archive::at(&path) {
                Some(archive) => {
                    self.look_at(archive.file.clone());
                    Root::Archive(archive.into())
                }
                None => Root::Directory(path),
            };
            self.roots.push(root);
        }
        self
    }

    /// Says whether the program's cluster may still have nodes of release 0.4. Its top levels then make nothing that those
    /// would misread: see [`waypoint_machine::Machine::expect_older_nodes`].
    pub fn with_older_nodes(self, may_meet_older_nodes: bool) -> Sources {
        Sources { may_meet_older_nodes, ..self }
    }

    /// Until one of these files or directories changes, another build gives the same program.
    pub fn looked_at(&self) -> Vec<PathBuf> {
        self.looked_at.lock().unwrap_or_else(PoisonError::into_inner).iter().cloned().collect()
    }

    fn look_at(&self, path: PathBuf) -> PathBuf {
        self.looked_at.lock().unwrap_or_else(PoisonError::into_inner).insert(path.clone());
        path
    }

    pub(crate) fn main(&self) -> Location {
        Location { root: 0, path: self.main.clone() }
    }

    /// Finds a module as CPython does, except that source is preferred to a compiled extension.
    pub(crate) fn locate(&self, module: &str) -> Option<Located> {
        let mut parts = module.split('.');
        let last = parts.next_back()?;
        let directories = parts.fold(self.top(), |directories, part| {
            self.locate_in(&directories, part).map_or(Vec::new(), Located::into_directories)
        });
        self.locate_in(&directories, last)
    }

    /// The program's own file that has the name of this standard module, unless it is the main file.
    pub(crate) fn hider_of(&self, module: &str) -> Option<Location> {
        match crate::standard::is_in_cpython(module).then(|| self.locate(module))?? {
            Located::File(at) | Located::Package(at) if at.is_own() => {
                (at.path != self.main().path).then_some(at)
            }
            _ => None,
        }
    }

    /// Whether a directory or zip file that a program has put in `sys.path` has this module, and is not searched anyway.
    pub(crate) fn is_also_in(&self, directory: &str, module: &str) -> bool {
        if let Root::Memory(sent) = &self.roots[0]
            && let Some(answer) = sent.search(format!("{directory}/{module}"))
        {
            return answer;
        }
        let real = |root: &Root, path: &str| match root {
            Root::Directory(root) => root.join(path).canonicalize().ok(),
            Root::Archive(_) | Root::Memory(_) => None,
        };
        let path = directory.trim_start_matches("./").trim_end_matches('/');
        if let Root::Directory(own) = &self.roots[0]
            && let Some(archive) = Archive::at(&own.join(path))
        {
            self.look_at(archive.file.clone());
            let is_it = |root: &Root| matches!(root, Root::Archive(it) if it.is_same_as(&archive));
            let is_searched = self.roots.iter().any(is_it);
            let alone = Sources { roots: vec![Root::Archive(archive.into())], ..self.clone() };
            return !is_searched && alone.locate(module).is_some();
        }
        let meant = real(&self.roots[0], path);
        let is_searched = meant.is_some() && self.roots.iter().any(|root| real(root, "") == meant);
        !is_searched
            && self.locate_in(&[Location { root: 0, path: path.to_owned() }], module).is_some()
    }

    /// The directories beside the main file whose names have no dot. It is `None` if a client has not listed them.
    pub(crate) fn plain_directories(&self) -> Option<Vec<String>> {
        if matches!(&self.roots[0], Root::Memory(it) if it.searches.is_some() && it.unsent.is_empty())
        {
            return None;
        }
        let top = Location { root: 0, path: String::new() };
        let mut names = self.list(&top);
        names.retain(|it| !it.contains('.') && it != "__pycache__" && !self.is_file(&top.join(it)));
        Some(names)
    }

    pub(crate) fn top(&self) -> Vec<Location> {
        (0..self.roots.len()).map(|root| Location { root, path: String::new() }).collect()
    }

    fn locate_in(&self, directories: &[Location], name: &str) -> Option<Located> {
        if name.is_empty() || name.contains(['/', '\\']) {
            return None;
        }
        let mut portions = Vec::new();
        for directory in directories {
            let (inner, file) = (directory.join(name), directory.join(&format!("{name}.py")));
            if self.is_file(&inner.join("__init__.py")) {
                return Some(Located::Package(inner));
            }
            if self.is_file(&file) {
                return Some(Located::File(file));
            }
            let compiled = |files: &[String], name: &str| {
                if files.iter().any(|it| it.ends_with(".so") && stem(it) == name) {
                    return Some(Located::Extension);
                }
                files
                    .iter()
                    .any(|it| it.strip_suffix(".pyc") == Some(name))
                    .then_some(Located::Bytecode)
            };
            if let Some(found) = compiled(&self.list(directory), name) {
                return Some(found);
            }
            let inside = self.list(&inner);
            if let Some(found) = compiled(&inside, "__init__") {
                return Some(found);
            }
            portions.extend((!inside.is_empty()).then_some(inner));
        }
        (!portions.is_empty()).then_some(Located::Namespace(portions))
    }

    /// The last parts of the names of the modules in a package, or with an empty name, of those in none.
    pub(crate) fn children(&self, package: &str) -> Vec<String> {
        let directories = match package {
            "" => self.top(),
            _ => self.locate(package).map_or(Vec::new(), Located::into_directories),
        };
        let mut names = Vec::new();
        for directory in directories {
            let is_module = |it: &String| {
                it.ends_with(".py")
                    || it.ends_with(".so")
                    || !it.contains('.') && !self.is_file(&directory.join(it))
            };
            names.extend(
                self.list(&directory).into_iter().filter(is_module).map(|it| stem(&it).to_owned()),
            );
        }
        names.retain(|name| !matches!(name.as_str(), "__init__" | "__main__" | "__pycache__"));
        names.sort();
        names.dedup();
        names
    }

    pub(crate) fn is_file(&self, at: &Location) -> bool {
        match &self.roots[at.root] {
            Root::Directory(root) => {
                let path = root.join(&at.path);
                // The nearest directory that exists changes when the file comes or goes.
                let mut around = path.ancestors().skip(1);
                around.find(|it| it.is_dir()).map(|it| self.look_at(it.to_owned()));
                path.is_file()
            }
            Root::Archive(archive) => archive.is_file(&at.path),
            Root::Memory(sent) => sent.is_file(&at.path),
        }
    }

    /// The names in a directory, in order. There are none if it is not one.
    pub(crate) fn list(&self, directory: &Location) -> Vec<String> {
        let mut names: Vec<String> = match &self.roots[directory.root] {
            Root::Directory(root) => {
                let entries = self
                    .look_at(root.join(&directory.path))
                    .read_dir()
                    .into_iter()
                    .flatten()
                    .flatten();
                entries.filter_map(|entry| entry.file_name().into_string().ok()).collect()
            }
            Root::Archive(archive) => archive.list(&directory.join("").path),
            Root::Memory(sent) => sent.list(&directory.join("").path),
        };
        names.sort();
        names.dedup();
        names
    }

    /// Reads no more than it takes for the compiler to see that a file is too large.
    pub(crate) fn read(&self, file: &Location) -> Result<String, BuildError> {
        let bytes_max = if file.is_own() { FILE_BYTES_MAX } else { INSTALLED_BYTES_MAX };
        let bytes = self.read_bytes(file, bytes_max + 1)?;
        if bytes.len() > bytes_max {
            return Ok(String::from_utf8_lossy(&bytes).into_owned());
        }
        let refuse = |why| self.unreadable(file, io::Error::new(io::ErrorKind::InvalidData, why));
        let mut code =
            bytes.split(|it| *it == b'\n').filter(|it| !it.trim_ascii().starts_with(b"#"));
        match declared_encoding(&bytes).as_deref() {
            Some("latin1" | "iso88591") => Ok(bytes.into_iter().map(char::from).collect()),
            Some("cp1252" | "windows1252") => {
                Ok(encoding_rs::WINDOWS_1252.decode_without_bom_handling(&bytes).0.into_owned())
            }
            Some(name) if !name.starts_with("utf8") && !code.all(<[u8]>::is_ascii) => Err(refuse(
                "its `coding` line names an encoding other than UTF-8, Latin-1 and Windows 1252",
            )),
            _ => String::from_utf8(bytes).map_err(|_| refuse("it is not UTF-8 text")),
        }
    }

    pub(crate) fn read_bytes(&self, file: &Location, limit: usize) -> Result<Vec<u8>, BuildError> {
        let mut bytes = Vec::new();
        let read = match &self.roots[file.root] {
            Root::Directory(root) => std::fs::File::open(self.look_at(root.join(&file.path)))
                .and_then(|file| file.take(limit as u64).read_to_end(&mut bytes)),
            Root::Archive(archive) => archive.read(&file.path, limit, &mut bytes),
            Root::Memory(sent) => (sent.contents(&file.path, limit))
                .ok_or(io::ErrorKind::NotFound.into())
                .and_then(|mut contents| contents.read_to_end(&mut bytes)),
        };
        read.map(|_| bytes).map_err(|error| self.unreadable(file, error))
    }

    fn unreadable(&self, file: &Location, error: io::Error) -> BuildError {
        let path = match &self.roots[file.root] {
            Root::Directory(root) if root != Path::new(".") => root.join(&file.path),
            Root::Archive(archive) => archive.file.join(&file.path),
            _ => file.path.clone().into(),
        };
        BuildError::Read { path, error }
    }
}

impl Located {
    pub fn into_directories(self) -> Vec<Location> {
        match self {
            Located::Package(directory) => vec![directory],
            Located::Namespace(directories) => directories,
            Located::File(_) | Located::Extension | Located::Bytecode => Vec::new(),
        }
    }
}

fn stem(file: &str) -> &str {
    file.split('.').next().unwrap_or(file)
}

/// What a comment in a file's first two lines gives as its `coding`, in lower case and without punctuation.
fn declared_encoding(source: &[u8]) -> Option<String> {
    let lines = source.split(|it| *it == b'\n').take(2).map(<[u8]>::trim_ascii);
    lines.take_while(|it| it.is_empty() || it.starts_with(b"#")).find_map(|line| {
        let line = String::from_utf8_lossy(line);
        let (_, rest) = line.split_once("coding:").or(line.split_once("coding="))?;
        let ends = |it: char| !it.is_ascii_alphanumeric() && !"-_.".contains(it);
        let name = rest.trim_start().split(ends).next().filter(|it| !it.is_empty())?;
        Some(name.to_ascii_lowercase().replace(['-', '_'], ""))
    })
}
