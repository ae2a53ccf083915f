//! The parts of the library that may find the program's code and members by names that it computes.
//!
//! That is any module which is not known to be plain. In a plain one, the few functions that can do so are known by their
//! names (`past.rs` and `lookups.rs`).

use foldhash::HashSet;

use super::anatomy::{is_programs, owner};
use super::past::FINDERS_OF_CODE;
use super::uses::text_of;
use crate::heap::{Heap, Object};
use crate::program::{ModuleId, Program};
use crate::value::{Unpacked, Value};

/// Each stands for the modules inside it too.
const PLAIN: &str = "abc array atexit base64 binascii bisect builtins calendar cmath codecs collections colorsys configparser \
    contextlib contextvars copy copyreg csv dataclasses datetime decimal difflib email encodings enum errno fnmatch fractions \
    functools genericpath getopt gettext glob graphlib gzip hashlib heapq hmac html http importlib io ipaddress itertools json \
    keyword linecache locale logging math mimetypes ntpath numbers operator os pathlib pkgutil platform plistlib posixpath \
    pprint pyexpat queue quopri random re reprlib secrets shlex shutil socket stat statistics string stringprep struct sys \
    tarfile tempfile textwrap threading time token tokenize tomllib traceback types typing unicodedata urllib uuid warnings \
    waypoint weakref xml zipfile zlib zoneinfo";
const EXCEPTIONS: [&str; 3] = ["importlib.metadata", "importlib.util", "logging.config"];

pub struct Reflection<'a> {
    modules: HashSet<u32>,
    /// By which an `import`, or a package's attribute, gives one of those.
    names: HashSet<&'a str>,
}

impl<'a> Reflection<'a> {
    pub fn of(program: &'a Program) -> Reflection<'a> {
        let plain = HashSet::from_iter(PLAIN.split(' '));
        let (mut modules, mut names) = (HashSet::default(), HashSet::default());
        for id in
            (1..program.modules.len() as u32).filter(|it| !is_programs(program, ModuleId(*it)))
        {
            let name = &*program.module(ModuleId(id)).name;
            // A private module is a part of a public one, and the build generates the others.
            let is_plain = name.starts_with(['_', '<'])
                || name.split(['.', '<']).next().is_some_and(|it| plain.contains(it));
            if !is_plain || EXCEPTIONS.contains(&name) {
                modules.insert(id);
                names.extend(name.rsplit('.').take(1).chain([name]));
            }
        }
        Reflection { modules, names }
    }

    pub fn is_named_by(&self, text: &str) -> bool {
        self.names.contains(text)
    }

    /// Whether the value is such a module, or one of its functions, classes or instances.
    pub fn includes(&self, heap: &Heap, value: Value) -> bool {
        let program = heap.program();
        let of_class = |class: Value| Some(owner(program, class.as_object()?));
        let module = match (value.unpack(), heap.peek(value)) {
            (Unpacked::Module(it), _) => Some(it),
            (_, Some(Object::Function(it))) => {
                let routine = program.routine(it.routine);
                if FINDERS_OF_CODE.contains(&&*routine.code.name) {
                    return !is_programs(program, routine.module);
                }
                Some(routine.module)
            }
            (_, Some(Object::Class(_))) => of_class(value),
            (_, Some(Object::Instance(it))) => of_class(it.class),
            _ => None,
        };
        module.is_some_and(|it| self.modules.contains(&it.0))
    }

    /// Whether one of the program's own files imports anything of the kind.
    pub fn is_imported_by(&self, program: &Program) -> bool {
        let own = program.routines.iter().filter(|it| program.module(it.module).is_own);
        own.map(|it| &it.code).any(|code| {
            let mut texts = (0..code.constants.len() as u32).filter_map(|it| text_of(code, it));
            texts.any(|it| self.is_named_by(it) || FINDERS_OF_CODE.contains(&it))
        })
    }
}
