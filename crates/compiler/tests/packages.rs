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
