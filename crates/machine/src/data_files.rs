//! The data files that ship with a program, as far as they make it another program.

use crate::bytecode::{Constant, Op};
use crate::program::{LinkedModule, Program};

/// Begins the name of the module that has a package's data.
const HOLDER: &str = "<data of ";
/// Each choice among so many packages is hashed, once for a program and only after a conflict.
const OPTIONAL_MAX: usize = 4;

impl Program {
    /// Like [`Program::source_hash`], and also covers the paths and contents of its packages' data files. Places store
    /// it, so it must never change.
    pub fn source_and_data_hash(&self) -> [u8; 32] {
        *self.source_and_data_hash.get_or_init(|| self.hash_with(self.holders_of_data()))
    }

    /// What that is for the same files, by a release that shipped less of their data. Only that of an installed package, or
    /// so much that it is compressed, was ever left out.
    pub fn hashes_with_less_data(&self) -> &[[u8; 32]] {
        self.hashes_with_less_data.get_or_init(|| {
            let is_optional = |holder: &&LinkedModule| {
                let package = holder.name.trim_start_matches(HOLDER).trim_end_matches('>');
                self.module_named(package).is_some_and(|it| !self.module(it).is_own)
                    || self.files_in(holder).iter().any(|it| it.0 == "<packed>")
            };
            let optional =
                Vec::from_iter(self.holders_of_data().filter(is_optional).take(OPTIONAL_MAX));
            let without = |left_out: usize| {
                let is_left_out = |name: &str| {
                    optional
                        .iter()
                        .enumerate()
                        .any(|(nth, it)| left_out >> nth & 1 == 1 && it.name == name)
                };
                self.hash_with(self.holders_of_data().filter(|it| !is_left_out(&it.name)))
            };
            (1..1 << optional.len()).map(without).collect()
        })
    }

    fn holders_of_data(&self) -> impl Iterator<Item = &LinkedModule> {
        self.modules.iter().filter(|it| it.name.starts_with(HOLDER))
    }

    fn hash_with<'a>(&'a self, holders: impl Iterator<Item = &'a LinkedModule>) -> [u8; 32] {
        let mut files = Vec::from_iter(holders.flat_map(|module| self.files_in(module)));
        // Of hidden files and of Python files, only the names ship. An editor's swap file must not count.
        files.retain(|(path, _)| !path.starts_with('<') && !path.ends_with(".py"));
        files.sort_unstable();
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.source_hash());
        for part in files.into_iter().flat_map(|(path, contents)| [path.as_bytes(), contents]) {
            hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
        }
        hasher.finalize().into()
    }

    /// The compiler writes such a module as a statement `FILES[path] = contents` for each file, which loads the
    /// contents and then the path.
    fn files_in(&self, module: &LinkedModule) -> Vec<(&str, &[u8])> {
        let code = &self.routine(module.top_level).code;
        let (mut files, mut contents) = (Vec::new(), None);
        for op in &code.ops {
            let Op::Const(number) = op else { continue };
            match &code.constants[*number as usize] {
                Constant::Str(path) => files.extend(contents.take().map(|it| (&path[..], it))),
                Constant::Bytes(bytes) => contents = Some(&bytes[..]),
                _ => {}
            }
        }
        files
    }
}
