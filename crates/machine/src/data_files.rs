//! The data files that ship with a program, as far as they make it another program.

use crate::bytecode::{Constant, Op};
use crate::program::{LinkedModule, Program};

impl Program {
    /// Like [`Program::source_hash`], and also covers the paths and contents of its packages' data files. Places store
    /// it, so it must never change.
    pub fn source_and_data_hash(&self) -> [u8; 32] {
        *self.source_and_data_hash.get_or_init(|| {
            let holders = self.modules.iter().filter(|it| it.name.starts_with("<data of "));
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
        })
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
