//! What installed packages commonly ask of the standard library. Each case does one package's step in our own words.

use waypoint_compiler::{SentDirectory, Sources, build};
use waypoint_machine::Budget;

/// What a package's top level prints, or how it fails.
fn printed(source: &str, data: &[(&str, &[u8])]) -> String {
    let directory = |first: (&str, &[u8]), rest: &[(&str, &[u8])]| {
        let files = rest.iter().chain([&first]).map(|(name, it)| (name.to_string(), it.to_vec()));
        SentDirectory::new(files.collect(), [].into())
    };
    let own = directory(("main.py", b"import pkg"), &[]);
    let installed = directory(("pkg/__init__.py", source.as_bytes()), data);
    let built = build(&Sources::sent("main.py", own, &[installed]), Budget::default());
    built.map_or_else(|error| error.to_string(), |built| built.output.trim_end().to_owned())
}

#[test]
fn a_package_may_look_closely_at_python() {
    for (source, expected) in [
        (
            "import inspect\nclass A:\n def f(self): pass\nprint([n for n, _ in inspect.getmembers(A(), inspect.ismethod) + inspect.getmembers(A, inspect.isfunction)])",
            "['f', 'f']",
        ),
        (
            "import builtins\nprint(builtins.__dict__['len'] is len, __builtins__['True'])",
            "True True",
        ),
        (
            "class A:\n def __del__(self): print('gone')\ndef f():\n a = A()\n a = None\n print('after')\nf()",
            "gone\nafter",
        ),
        (
            "import re\nprint(re.sub('[\\x00\\ud7ff\\ud800-\\udfff\\ufffd]', '?', 'ud8\\\\\\0\\ufffd'))",
            "ud8\\??",
        ),
        (
            "import html.parser, importlib.util as u\ns = u.find_spec('html.parser')\nm = u.module_from_spec(s)\ns.loader.exec_module(m)\nm.piclose = 1\nprint(m.__name__, m.HTMLParser is html.parser.HTMLParser, html.parser.piclose == 1)",
            "html.parser False False",
        ),
        ("import os\nprint(os.path.isfile(':20:1\\n:25:2'), dict(os.environ.items()))", "False {}"),
        (
            "import os, shutil\nos.environ['A'] = 'b'\nprint(os.getenv('A'), os.getpid(), shutil.which('sh'))",
            "b 1 None",
        ),
    ] {
        assert_eq!(printed(source, &[]), expected);
    }
    assert!(printed("x = '\\ud800'", &[]).contains("lone surrogate"));
}

#[test]
fn eval_stops_at_what_it_cannot_do() {
    for source in [
        "compile('assert False', 'rule', 'exec', optimize=1)",
        "exec('import math', {'__builtins__': {'__import__': print}})",
        "def f(): [exec('x = 1') for _ in 'a']\nf()",
        "run = exec\ndef f(): run('x = 1')\nf()",
        "import functools\nfunctools.reduce(lambda _, f: f(), [0, functools.partial(eval, '__name__')])",
    ] {
        assert!(printed(source, &[]).contains("Unsupported"), "{source}");
    }
}

#[test]
fn a_package_reads_its_own_catalogue() {
    let header = "Content-Type: text/plain; charset=UTF-8\nPlural-Forms: nplurals=2; plural=n%10!=1 || n==11 ? 1 : 0;";
    let texts = ["", "box\0boxes", header, "Kiste\0Kisten"];
    let mut words = vec![0x9504_12de, 0, 2, 20, 36];
    texts.iter().fold(52, |at, text| {
        words.extend([text.len() as u32, at]);
        at + text.len() as u32 + 1
    });
    let mut catalogue = Vec::from_iter(words.into_iter().flat_map(u32::to_le_bytes));
    catalogue.extend(texts.iter().flat_map(|text| text.bytes().chain([0])));
    let source = "import gettext, os\nt = gettext.translation('a', os.path.dirname(__file__), ['de'])\nprint(*[t.ngettext('box', 'boxes', n) for n in (1, 11, 21)])";
    assert_eq!(
        printed(source, &[("pkg/de_DE/LC_MESSAGES/a.mo", &catalogue)]),
        "Kiste Kisten Kiste"
    );
}

#[test]
fn large_data_ships_compressed_and_has_a_path() {
    let source =
        "from importlib.resources import files\nprint(open(str(files('pkg') / 'a.txt')).read())";
    assert_eq!(printed(source, &[("pkg/a.txt", b"bolts"), ("pkg/b", &vec![0; 17 << 20])]), "bolts");
}

#[test]
fn entry_points_are_found() {
    let source = "from importlib.metadata import entry_points\nprint([it.load()(4) for it in entry_points(group='roots')])";
    let listed: &[u8] = b"[other]\na = b\n\n[roots]\nsquare = math:sqrt\n";
    assert_eq!(printed(source, &[("pkg-1.0.dist-info/entry_points.txt", listed)]), "[2.0]");
}

#[test]
fn a_file_may_be_in_windows_1252() {
    let module: &[u8] = b"# coding: windows-1252\nprint('\x80 \xe9')";
    assert_eq!(printed("from . import old", &[("pkg/old.py", module)]), "€ é");
}

#[test]
fn the_library_reads_no_environment_for_the_program() {
    let top = "import collections, json, logging, os, urllib.parse, xml.sax\n";
    for read in [
        "collections.ChainMap(os.environ, {'A': 1})['A']",
        "collections.UserDict(os.environ)",
        "collections.defaultdict(os.getpid)[0]",
        "urllib.parse.urlencode(os.environ)",
        "json.loads('1', parse_int=os.getenv)",
    ] {
        let built = build(&Sources::single("main.py", &format!("{top}{read}")), Budget::default());
        assert!(built.is_err_and(|it| it.to_string().contains("Unsupported: `os.")), "{read}");
        assert_eq!(printed(&format!("{top}{read}"), &[]), "", "{read}");
    }
}

/// Whether the data of the program's own package `data` ships, or else why the build fails.
fn ships_own_data(main: &str, package: &str) -> Result<bool, String> {
    const KEY: &str = "a private key";
    let directory = |files: &[(&str, &str)]| {
        let files = files.iter().map(|(name, it)| (name.to_string(), it.as_bytes().to_vec()));
        SentDirectory::new(files.collect(), [].into())
    };
    let own = directory(&[
        ("main.py", main),
        ("data/__init__.py", "HERE = __file__"),
        ("data/key.pem", KEY),
    ]);
    let installed = directory(&[("pkg/__init__.py", package), ("pkg/data.bin", "")]);
    let built = build(&Sources::sent("main.py", own, &[installed]), Budget::default());
    let has_key = |bytes: &[u8]| bytes.windows(KEY.len()).any(|it| it == KEY.as_bytes());
    Ok(built.map_err(|error| error.to_string())?.modules.iter().any(|it| has_key(it.bytes())))
}

#[test]
fn an_installed_module_brings_in_none_of_the_programs_own_files() {
    for package in [
        "import pkgutil\npkgutil.get_data(__name__, 'data.bin')",
        "from importlib.resources import files\ndata = 1\ndef f(): return files('data')",
        "def f(): import data",
        "import importlib\ndef f(): importlib.import_module('data')",
    ] {
        assert_eq!(ships_own_data("import pkg", package), Ok(false), "{package}");
    }
    let probe = ships_own_data("import pkg", "import os\nos.path.exists('data/cache')");
    assert!(probe.as_ref().is_err_and(|it| it.contains("Unsupported")), "{probe:?}");
}

#[test]
fn data_ships_only_with_a_package_that_is_imported_or_asked_for() {
    for (body, ships) in [
        ("def main(row): return row['data'], 'data.json'", false),
        ("data = 1\ndef main(): return r.files('pkg') / 'data.bin'", false),
        ("def main(path): return path.read_text('data')", false),
        (
            "def load(package, name): return r.read_text(package, name)\ndef main(): load('pkg', 'data.bin')",
            false,
        ),
        ("def main(): return r.files('data')", true),
        ("def main(part): return r.files(f'data.{part}')", true),
        (
            "from pkgutil import get_data as get\nNAME = 'data'\ndef main(): return get(NAME, 'key.pem')",
            true,
        ),
        (
            "def load(package, name): return r.read_text(package, name)\ndef main(): load('data', 'key.pem')",
            true,
        ),
        ("def main(): return [r.files(it) for it in ('pkg', 'data')]", true),
        ("import data as d\ndef main(): return r.files(d)", true),
    ] {
        let main = format!("import importlib.resources as r\n{body}");
        assert_eq!(ships_own_data(&main, ""), Ok(ships), "{body}");
    }
}

#[test]
fn a_class_with_a_finalizer_is_like_any_other() {
    let top = "import copy, dataclasses, inspect
class Client:
    def __init__(self, host='a'): self.host = host
    def __del__(self): print('gone')
@dataclasses.dataclass(slots=True)
class Session:
    name: str
    def __del__(self): print('gone')
class Failure(Exception):
    def __del__(self): print('gone')
class Mixed(Client, dict): pass
Again = type('Again', (), dict(vars(Client)))
def f():";
    for (body, expected) in [
        ("print(Session('s').name)", "gone\ns"),
        ("print(inspect.signature(Client), Client.__new__ is object.__new__)", "(host='a') True"),
        ("print([it for it in vars(Client) if 'del' in it or 'new' in it])", "['__del__']"),
        ("it = Client(); print(vars(it))", "{'host': 'a'}\ngone"),
        (
            "object.__new__(Client); Failure(); Mixed(); Again(); print('after')",
            "gone\ngone\ngone\ngone\nafter",
        ),
        ("it = Client(); print(copy.copy(it).host)", "gone\na\ngone"),
    ] {
        assert_eq!(printed(&format!("{top} {body}\nf()"), &[]), expected, "{body}");
    }
}

#[test]
fn an_empty_folder_of_a_package_exists() {
    let source = "import os\nhere = os.path.dirname(__file__)\nprint(os.listdir(here + '/out'), 'out' in os.listdir(here))";
    assert_eq!(printed(source, &[("pkg/out/__pycache__/a", b"")]), "[] True");
}

#[test]
fn a_range_of_surrogates_is_only_for_re() {
    let range = "'[\\ud800-\\udfff]'";
    let pattern = format!("import re\nBAD = {range}\nprint(re.sub(f'{{BAD}}|a', '', 'abud'))");
    assert_eq!(printed(&pattern, &[]), "bud");
    assert_eq!(printed(&format!("UNUSED = {range}\nprint(1)"), &[]), "1");
    for source in [
        "print(len(@))",
        "BAD = @\nglobals()['BAD']",
        "BAD = @\nlist(globals())",
        "BAD = @\nfrom pkg import BAD",
        "import re\nBAD = @\nre.compile(BAD)\nprint('u' in BAD)",
        "import re\nre.sub('a', @, 'a')",
    ] {
        assert!(printed(&source.replace('@', range), &[]).contains("lone surrogate"), "{source}");
    }
}

#[test]
fn a_module_that_cannot_be_listed_as_in_cpython_is_unsupported() {
    for source in ["import zlib\ndir(zlib)", "import errno\ndict(vars(errno))"] {
        assert!(printed(source, &[]).contains("Unsupported"), "{source}");
    }
}

#[test]
#[should_panic(expected = "Unsupported")]
fn known_issue_every_member_of_a_listed_module_can_be_read() {
    assert_eq!(
        printed(
            "import inspect, json\nprint(('dumps', json.dumps) in inspect.getmembers(json))",
            &[]
        ),
        "True"
    );
}

#[test]
#[should_panic(expected = "Unsupported")]
fn known_issue_a_keyword_with_its_own_hash_can_name_an_attribute() {
    let source = "
import types
class Folded(str):
    def __hash__(self): return hash(self.lower())
    def __eq__(self, other): return self.lower() == other.lower()
print(types.SimpleNamespace(**{Folded('rate'): 5}).rate)
";
    assert_eq!(printed(source, &[]), "5");
}

#[test]
fn what_an_installer_leaves_is_not_overlooked() {
    let optional = "try: import house_rules\nexcept ImportError: print('absent')";
    let finder: &[u8] = b"import finder";
    assert_eq!(printed(optional, &[("__editable__.other-1.0.pth", finder)]), "absent");
    for files in [
        &[("__editable__.house_rules-1.0.pth", finder)][..],
        &[
            ("__editable__.other-1.0.pth", finder),
            ("other-1.0.dist-info/top_level.txt", b"house_rules\n"),
        ],
    ] {
        assert!(
            printed(optional, files).contains("Unsupported: importing `house_rules`, an editable")
        );
    }
    let source = "from importlib.metadata import entry_points, version\n\
        print(version('fuel'), version('toll'), [it.name for it in entry_points(group='fees')])";
    let files: [(&str, &[u8]); 2] = [
        ("fuel-1.0-py3.11.egg-info/entry_points.txt", b"[fees]\nfuel = a:b"),
        ("toll.egg-info/PKG-INFO", b"Version: 2"),
    ];
    assert_eq!(printed(source, &files), "1.0 2 ['fuel']");
    let files: [(&str, &[u8]); 2] = [
        ("fuel-1.2_rc1.egg-info/PKG-INFO", b"Version: 1.2-rc1"),
        ("toll.egg-info", b"Name: toll\nVersion: 2"),
    ];
    assert_eq!(printed(source, &files), "1.2-rc1 2 []");
}

#[test]
fn a_module_with_no_source_does_not_count_as_absent() {
    let optional = "try: import house_rules\nexcept ImportError: print('absent')";
    for file in ["house_rules.pyc", "house_rules/__init__.pyc"] {
        assert!(printed(optional, &[(file, b"")]).contains("installed without its source"));
    }
    assert_eq!(printed(optional, &[("__pycache__/house_rules.cpython-311.pyc", b"")]), "absent");
}

#[test]
fn a_zip_file_is_searched_as_a_directory_is() {
    let folder = tempfile::tempdir().unwrap();
    let path = |name: &str| folder.path().join(name);
    let mut zip = zip::ZipWriter::new(std::fs::File::create(path("rules.egg")).unwrap());
    for (name, text) in [
        ("vat/__init__.py", "from .rates import *"),
        ("vat/rates.py", "RATE = 19"),
        ("lib/fees.py", "FEE = 2"),
    ] {
        zip.start_file(name, zip::write::SimpleFileOptions::default()).unwrap();
        std::io::Write::write_all(&mut zip, text.as_bytes()).unwrap();
    }
    zip.finish().unwrap();
    std::fs::write(path("main.py"), "import fees, vat\nprint(vat.RATE + fees.FEE)").unwrap();
    let sources =
        Sources::at(path("main.py")).with_import_paths(["rules.egg", "rules.egg/lib"].map(path));
    assert_eq!(build(&sources, Budget::default()).unwrap().output, "21\n");
    assert!(sources.looked_at().contains(&path("rules.egg")));
}

#[test]
fn a_zip_file_that_the_program_adds_does_not_count_as_missing() {
    let folder = tempfile::tempdir().unwrap();
    let path = |name: &str| folder.path().join(name);
    let mut zip = zip::ZipWriter::new(std::fs::File::create(path("vendor.zip")).unwrap());
    for name in ["vat/__init__.py", "lib/fees.py"] {
        zip.start_file(name, zip::write::SimpleFileOptions::default()).unwrap();
    }
    zip.finish().unwrap();
    let outcome = |entry: &str, module: &str, searched: &[&str]| {
        let source = format!("import sys\nsys.path.insert(0, '{entry}')\nimport {module}");
        std::fs::write(path("main.py"), source).unwrap();
        let sources =
            Sources::at(path("main.py")).with_import_paths(searched.iter().map(|it| path(it)));
        build(&sources, Budget::default()).map_or_else(|it| it.to_string(), |_| "imported".into())
    };
    assert!(outcome("vendor.zip", "vat", &[]).contains("Unsupported"));
    assert!(outcome("./vendor.zip/lib/", "fees", &["vendor.zip"]).contains("Unsupported"));
    assert!(outcome("vendor.zip", "fees", &[]).contains("ModuleNotFoundError"));
    assert_eq!(outcome("vendor.zip", "vat", &["vendor.zip"]), "imported");
}

#[test]
fn a_program_knows_its_hash_without_the_data_that_an_earlier_release_left_out() {
    let link = |package: &[(&str, &str)], is_own: bool| {
        let directory = |files: Vec<(&str, &str)>| {
            let files = files.iter().map(|(name, it)| (name.to_string(), it.as_bytes().to_vec()));
            SentDirectory::new(files.collect(), [].into())
        };
        let mut files = [vec![("main.py", "import pkg")], Vec::new()];
        files[usize::from(!is_own)]
            .extend([("pkg/__init__.py", "HERE = __file__")].iter().chain(package));
        let [own, installed] = files.map(directory);
        let built = build(&Sources::sent("main.py", own, &[installed]), Budget::default()).unwrap();
        waypoint_machine::Program::link(&built.modules).unwrap()
    };
    let large = "a".repeat(17 << 20);
    for (data, is_own, is_known) in [("a", false, true), ("a", true, false), (&large, true, true)] {
        let without = link(&[], is_own).source_and_data_hash();
        assert_eq!(
            link(&[("pkg/rates", data)], is_own).hashes_with_less_data().contains(&without),
            is_known
        );
    }
}

/// A release that did not ship the modules for a package's pickles has another fingerprint for the same files.
#[test]
#[should_panic(expected = "no hash is the same")]
fn known_issue_a_program_knows_its_hash_without_the_modules_that_an_earlier_release_left_out() {
    let link = |more: &[(&str, &str)]| {
        let directory = |files: &[(&str, &str)]| {
            let files = files.iter().map(|(name, it)| (name.to_string(), it.as_bytes().to_vec()));
            SentDirectory::new(files.collect(), [].into())
        };
        let installed = [&[("pkg/__init__.py", "import pickle\nHERE = __file__")], more].concat();
        let sources = Sources::sent(
            "main.py",
            directory(&[("main.py", "import pkg")]),
            &[directory(&installed)],
        );
        waypoint_machine::Program::link(&build(&sources, Budget::default()).unwrap().modules)
            .unwrap()
    };
    let (earlier, now) = (link(&[]).source_and_data_hash(), link(&[("pkg/kinds.py", "")]));
    assert!(
        now.source_and_data_hash() == earlier || now.hashes_with_less_data().contains(&earlier),
        "no hash is the same"
    );
}

#[test]
fn only_keywords_are_made_plain_for_older_nodes() {
    let source = "
class Name(str): pass
class Row:
    def __init__(self, **fields): self.__dict__.update(fields)
given, assigned = Row(**{Name('rate'): 5}), Row()
assigned.__dict__ = {Name('rate'): 5}
print([type(*vars(row)).__name__ for row in (given, assigned)])
";
    for (has_older_nodes, classes) in [(true, "['str', 'Name']\n"), (false, "['Name', 'Name']\n")] {
        let sources = Sources::single("main.py", source).with_older_nodes(has_older_nodes);
        assert_eq!(build(&sources, Budget::default()).unwrap().output, classes);
    }
}
