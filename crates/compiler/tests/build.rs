//! Programs of several files.

use waypoint_compiler::{BuildError, Built, Sources, build};
use waypoint_machine::{Budget, Ending, Machine, Program, Stop};

fn built(files: &[(&str, &str)]) -> Result<Built, BuildError> {
    let owned = files.iter().map(|(name, source)| (name.to_string(), source.to_string()));
    build(&Sources::in_memory(files[0].0, owned), Budget::default())
}

#[test]
fn a_sibling_prints_where_it_is_first_imported() {
    let program = built(&[
        ("main.py", "print(1)\nimport a\nprint(5)\nimport b\nprint(a.b is b)"),
        ("a.py", "print(2)\nimport b\nprint(4)"),
        ("b.py", "print(3, __name__)"),
    ]);
    assert_eq!(program.unwrap().output, "1\n2\n3 b\n4\n5\nTrue\n");
}

#[test]
fn a_star_takes_the_public_names_that_are_bound() {
    let program = built(&[
        (
            "main.py",
            "gone = _own = y = 0\nfrom a import *\nfrom b import *\nprint(x, gone, _own, y, _z)",
        ),
        ("a.py", "x = gone = _own = 1\ndel gone"),
        ("b.py", "__all__ = ['_z']\ny = _z = 2"),
    ]);
    assert_eq!(program.unwrap().output, "1 0 0 0 2\n");
}

#[test]
fn a_module_has_one_hash_in_every_program() {
    let shared = ("shared.py", "import math\nTABLE = {'root': math.sqrt, 'n': [1, 2]}");
    let hashes = |main| {
        let modules = built(&[("main.py", main), shared]).unwrap().modules;
        modules.iter().find(|module| module.name() == "shared").unwrap().hash()
    };
    assert_eq!(hashes("import shared"), hashes("import json\nimport shared\nprint(1)"));
}

#[test]
fn a_failure_keeps_what_was_printed() {
    let Err(BuildError::Failed { output, failure }) = built(&[("main.py", "print(1)\n1 / 0")])
    else {
        panic!("the build should fail");
    };
    assert_eq!((output.as_str(), failure.kind.as_str()), ("1\n", "ZeroDivisionError"));
}

#[test]
fn imports_may_be_circular() {
    let program = built(&[
        ("main.py", "import a\nprint(a.b.a is a, a.Mine().other().__module__)"),
        ("a.py", "EARLY = [1]\nimport b\nclass Mine:\n other = b.Other"),
        ("b.py", "import a\nprint(a.EARLY, hasattr(a, 'Mine'))\nclass Other: items = a.EARLY"),
    ]);
    let program = program.unwrap();
    assert_eq!(program.output, "[1] False\nTrue b\n");
    Program::link(&program.modules).unwrap();
}

#[test]
fn a_sibling_fails_where_it_is_first_imported() {
    let Err(BuildError::Failed { output, failure }) = built(&[
        ("main.py", "print(1)\nimport a\nprint('never')"),
        ("a.py", "print(2)\nfrom b import x\nprint('never')"),
        ("b.py", "print(3)\nx = 1 / 0"),
    ]) else {
        panic!("the build should fail");
    };
    assert_eq!((output.as_str(), failure.kind.as_str()), ("1\n2\n3\n", "ZeroDivisionError"));
}

#[test]
fn what_would_differ_from_cpython_is_unsupported() {
    for (main, construct) in [
        ("import sys\nsys.getrefcount", "`sys.getrefcount`"),
        ("[*range(70), None].sort()", "64 or more items"),
        ("{range(10**20)}", "a range beyond 64 bits as a key"),
        ("import json\njson.loads('[NaN]') == json.loads('[NaN]')", "the identity of a NaN"),
        ("class A:\n def __eq__(s, o): a.clear()\na = [A()]\na == [1]", "changing an operand"),
        ("import collections\ndir(collections.deque)", "the library's class"),
        ("type(iter(range(10**20)))", "the class of this"),
        ("import uses_len\nuses_len.len = 1", "adding the global `uses_len.len`"),
        ("import time\ntry: time.time()\nexcept BaseException: pass", "the clock or chance"),
        ("import uuid\ntry: uuid.uuid4()\nexcept BaseException: pass", "the clock or chance"),
        ("import socket\nsocket.socket()", "`socket.socket`, which needs the host"),
        ("async def f(): pass\nf().send(None)", "running an `async def`"),
        ("StopIteration(1).args = ()", "an exception that has fields"),
        ("import json\njson.dumps = None", "changing `json.dumps`"),
        (
            "import collections\ncollections.deque.pop = None",
            "changing `pop` of a class or function",
        ),
        ("import json\njson.dumps.calls = 0", "changing `calls` of a class or function"),
    ] {
        let error =
            built(&[("main.py", main), ("uses_len.py", "len")]).err().expect(main).to_string();
        assert!(error.contains("Unsupported") && error.contains(construct), "{error}");
    }
}

/// What `main` returns, or the report of its failure.
fn result_of(program: &Built) -> String {
    let program = Program::link(&program.modules).unwrap().into();
    match Machine::launch(program, "[]", b"it", Budget::default()).unwrap().run() {
        Stop::Ended(Ending::Json(result)) => result,
        Stop::Failed(failure) => failure.traceback,
        stop => panic!("{stop:?}"),
    }
}

#[test]
fn reading_an_ordered_dict_takes_about_as_much_fuel_as_reading_a_dict() {
    for (reading, fuel) in [
        ("for key in table: pass", 8_000),
        ("dict(table), list(table)", 4_000),
        ("json.dumps(table)", 15_000),
        ("return table", 15_000),
    ] {
        let main = format!(
            "import collections, json\n\
            table = collections.OrderedDict.fromkeys(map(str, range(1000)))\n\
            def main():\n {reading}"
        );
        let program = Program::link(&built(&[("main.py", &main)]).unwrap().modules).unwrap();
        let budget = Budget { fuel, ..Budget::default() };
        let stop = Machine::launch(program.into(), "[]", b"it", budget).unwrap().run();
        assert!(matches!(stop, Stop::Ended(_)), "{reading}: {stop:?}");
    }
}

#[test]
fn top_levels_run_in_pythons_order() {
    let build = |main| {
        built(&[
            ("main.py", main),
            ("shared.py", "ITEMS, count = [], 0"),
            ("adds.py", "from shared import ITEMS\nITEMS.append(1)"),
            ("counts.py", "import shared\nshared.count += 1"),
            ("reads.py", "import shared\nprint(shared.ITEMS, shared.count)"),
            ("wraps.py", "import adds"),
        ])
    };
    for (main, output) in [
        ("import shared\nprint(shared.ITEMS)\nimport adds", "[]\n"),
        ("import shared\nshared.count = 5\nimport reads", "[] 5\n"),
        ("from shared import count\nimport counts\nprint(count)", "0\n"),
        ("from shared import *\nimport counts\nprint(count)", "0\n"),
        ("import wraps, counts, reads", "[1] 1\n"),
        ("import reads, adds, counts", "[] 0\n"),
        ("import adds\nprint(0)\nimport reads", "0\n[1] 0\n"),
        ("import counts\nfrom shared import count\nprint(count)", "1\n"),
    ] {
        assert_eq!(build(main).expect(main).output, output);
    }
    let late = "import shared\ndef main():\n before = [*shared.ITEMS]\n import wraps\n return before, shared.ITEMS";
    assert_eq!(result_of(&build(late).unwrap()), "[[],[1]]");
}

#[test]
fn a_module_that_only_a_function_imports_runs_in_the_agent() {
    let main =
        "def main():\n from pkg import a\n try: import broken\n except KeyError: return a.b.X";
    let program = built(&[
        ("main.py", main),
        ("pkg/__init__.py", ""),
        ("pkg/a.py", "print('a')\nfrom . import b"),
        ("pkg/b.py", "X = 7"),
        ("pkg/unused.py", ""),
        ("broken.py", "print('broken')\nraise KeyError"),
    ]);
    let program = program.unwrap();
    assert_eq!((program.output.as_str(), result_of(&program).as_str()), ("", "7"));
    assert!(program.modules.iter().all(|module| module.name() != "pkg.unused"));
}

#[test]
fn a_late_module_sees_the_agents_state_and_one_that_is_never_imported_changes_nothing() {
    let main = "import settings\ndef unused():\n import uk\n\
        def main():\n settings.VAT = 7\n import prices\n return prices.GROSS, settings.TAX.rate";
    let program = built(&[
        ("main.py", main),
        ("settings.py", "import types\nVAT, TAX = 19, types.SimpleNamespace(rate=1)"),
        ("uk.py", "import settings\nsettings.TAX.rate = 2\n1 / 0"),
        (
            "prices.py",
            "from settings import VAT\nif VAT == 7: from reduced import GROSS\nif not VAT: import old",
        ),
        ("reduced.py", "import settings\nGROSS = eval('100 + settings.VAT')"),
        ("old.py", "print 'this is not Python 3'"),
    ]);
    assert_eq!(result_of(&program.unwrap()), "[107,1]");
}

#[test]
fn a_self_contained_late_module_costs_an_agent_nothing_and_is_unseen_until_it_is_imported() {
    let main = "import sys\ndef main():\n seen = 'table' in sys.modules\n import table\n \
        return seen, 'table' in sys.modules, len(table.ROWS)";
    let table = "ROWS = [str(n) for n in range(100_000)]";
    let program = Program::link(&built(&[("main.py", main), ("table.py", table)]).unwrap().modules);
    let budget = Budget { fuel: 10_000, memory_bytes: 100_000 };
    let stop = Machine::launch(program.unwrap().into(), "[]", b"it", budget).unwrap().run();
    assert!(
        matches!(&stop, Stop::Ended(Ending::Json(it)) if it == "[false,true,100000]"),
        "{stop:?}"
    );
}

#[test]
fn a_late_table_that_imports_only_math_costs_an_agent_nothing() {
    let main = "def main():\n import table\n return len(table.ROWS)";
    let table = "import math\nROWS = [math.isqrt(n) for n in range(100_000)]";
    let program = Program::link(&built(&[("main.py", main), ("table.py", table)]).unwrap().modules);
    let budget = Budget { fuel: 10_000, memory_bytes: 100_000 };
    let stop = Machine::launch(program.unwrap().into(), "[]", b"it", budget).unwrap().run();
    assert!(matches!(&stop, Stop::Ended(Ending::Json(it)) if it == "100000"), "{stop:?}");
}

#[test]
fn a_module_that_is_installed_and_did_not_ship_is_unsupported() {
    let result = |name: &str| {
        let main = format!(
            "import pkg, plugins\ndef main():\n try: return __import__({name:?}, fromlist='X').X\n \
             except ImportError as error: return error.name"
        );
        result_of(
            &built(&[
                ("main.py", &main),
                ("other.py", ""),
                ("pkg/__init__.py", ""),
                ("pkg/a.py", ""),
                ("plugins/__init__.py", "def load(name): return __import__('plugins.' + name)"),
                ("plugins/a.py", "X = 1"),
            ])
            .unwrap(),
        )
    };
    assert_eq!(result("plugins.a"), "1");
    for absent in ["missing", "pkg.missing", "plugins.missing"] {
        assert_eq!(result(absent), format!("{absent:?}"));
    }
    for installed in ["other", "pkg.a", "socket"] {
        assert!(result(installed).contains("did not ship"), "{installed}");
    }
}

#[test]
fn what_one_standard_function_imports_for_another_ships() {
    let parser = "(p := argparse.ArgumentParser('p', description='d')).add_argument('-a', action='append', help='h')";
    for (module, truth) in [
        ("statistics", "statistics.mode('abb') == 'b'"),
        ("random", "random.Random('abc').randrange(1000) == 790"),
        ("functools", "functools.singledispatchmethod(len).func is len"),
        ("re", r"re.match(r'\N{DIGIT ONE}', '1')"),
        ("re", r"re.match(r'[\N{DIGIT ONE}]', '1')"),
        ("urllib.parse", "urllib.parse.urlparse('//bücher.de/x').path == '/x'"),
        ("ipaddress", "f'{ipaddress.ip_address(1):x}' == '00000001'"),
        ("gettext", "gettext.gettext('a') == 'a'"),
        ("xml.etree.ElementTree as ET", "ET.tostring(ET.Element('a')) == b'<a />'"),
        ("xml.etree.ElementTree as ET", "b''.join(ET.tostringlist(ET.Element('a'))) == b'<a />'"),
        ("copy", "copy.deepcopy(int | None) == int | None"),
        ("argparse", &format!("{parser} and p.parse_args(['-a1', '-a2']).a == ['1', '2']")),
        ("argparse", &format!("{parser} and p.format_help()")),
    ] {
        let main = format!("import {module}\ndef main(): return bool({truth})");
        assert_eq!(result_of(&built(&[("main.py", &main)]).unwrap()), "true", "{truth}");
    }
}

#[test]
fn gzip_ships_with_tarfile() {
    let main = "import io, tarfile\ndef main():\n \
        try: tarfile.open(fileobj=io.BytesIO(b'plain'), mode='r:gz')\n \
        except tarfile.ReadError as error: return str(error)";
    assert_eq!(result_of(&built(&[("main.py", main)]).unwrap()), r#""not a gzip file""#);
}

#[test]
fn an_edit_changes_an_importer_only_if_it_changes_the_importers_values() {
    let main = "import rules\nfrom rules import Base, RATES, price\nclass Order(Base): pass\n\
        FEE = price(1)\nPRICES = [price, RATES]";
    let hash = |rules: &str| {
        let modules = built(&[("main.py", main), ("rules.py", rules)]).unwrap().modules;
        modules.last().unwrap().hash()
    };
    let old = "class Base: pass\nRATES = [1, 2]\ndef price(count): return count * 2";
    let new = "def extra(): return (1, 2)\nRATES = {'a': [3]}\ndef price(count): return count + 1\n\
        class Base:\n def total(self): return 0";
    assert_eq!(hash(old), hash(new));
    assert_ne!(hash(old), hash(&old.replace("* 2", "* 3")));
}

#[test]
fn two_builds_of_one_source_give_the_same_modules() {
    let source = "import dataclasses, decimal, enum, logging, re, typing\n\
        class Box: pass\n\
        boxes = {Box() for _ in range(50)}\n\
        ids = [id(it) for it in (boxes, Box, re, re.compile('a+'), decimal.getcontext())]\n\
        hashes = [hash(it) for it in (*boxes, typing.List[int], logging.getLogger('a'))]\n";
    let bytes = || {
        let modules = built(&[("main.py", source)]).unwrap().modules;
        modules.iter().map(|module| module.bytes().clone()).collect::<Vec<_>>()
    };
    assert!(bytes() == bytes());
}

#[test]
fn another_module_cannot_silently_replace_the_reader_of_a_generator_expression() {
    let result = |main: &str| {
        let rules =
            ("rules.py", "def sum(items): return 'own'\ndef f(): return any(n for n in [1])");
        result_of(&built(&[("main.py", main), rules]).unwrap())
    };
    assert_eq!(result("from rules import *\ndef main(): return sum(n for n in [1])"), r#""own""#);
    let hidden = result("import rules\ndef main():\n rules.any = list\n return rules.f()");
    assert!(hidden.contains("not supported"), "{hidden}");
}

#[test]
fn a_package_reads_its_own_files_by_path_and_nothing_else() {
    let result = |expression: &str| {
        let package = format!(
            "import os, pathlib\nHERE = pathlib.Path(__file__).resolve().parent\n\
             def read():\n try: return [{expression}]\n except OSError as it: return [str(it)]"
        );
        let main = ("main.py", "import pkg\ndef main(): return pkg.read()");
        let files = [main, ("pkg/__init__.py", &package), ("pkg/rates/eu.txt", "a\r\nb")];
        result_of(&built(&files).unwrap())
    };
    for (expression, expected) in [
        ("(HERE / 'rates/eu.txt').read_text()", r#"["a\nb"]"#),
        ("len(open(os.path.dirname(__file__) + '/rates/../rates/eu.txt', 'rb').read())", "[4]"),
        ("it.name for it in HERE.rglob('*.txt')", r#"["eu.txt"]"#),
        ("(HERE / 'us.txt').exists(), os.path.getsize(HERE / 'rates/eu.txt')", "[false,4]"),
        ("open('pkg/us.txt')", "[Errno 2] No such file or directory: 'pkg/us.txt'"),
        ("open(HERE / 'rates/eu.txt', 'w')", "changing a package's file"),
        ("open(HERE / '../main.py')", "outside its package"),
        ("open('main.py')", "the builtin `open`"),
    ] {
        let actual = result(expression);
        assert!(actual.contains(expected), "{expression} gave {actual}");
    }
}

#[test]
fn a_question_about_the_host_gets_the_true_answer_or_none() {
    let result = |main: &str| {
        let main = format!("import gettext, importlib.resources, importlib.util, sys, pkg\n{main}");
        let program = built(&[
            ("main.py", &main),
            ("tariff.py", "RATE = 3"),
            ("next_year/tariff.py", "RATE = 4"),
            ("pkg/__init__.py", "import os\ndef home(): return os.environ.get('HOME')"),
            ("pkg/fees.py", "FEE = 5"),
            ("next_year/fees.py", "FEE = 6"),
            ("pkg/.hidden", "a"),
            ("pkg/tests/rows.csv", "b"),
        ]);
        program.map_or_else(|error| error.to_string(), |program| result_of(&program))
    };
    let files = "def main(): return (importlib.resources.files('pkg')";
    for (main, expected) in [
        (
            "def main(): return [not importlib.util.find_spec(it) for it in ('nothing', 'tariff')]",
            "[true,false]",
        ),
        ("sys.path.insert(0, 'next_year')\nimport tariff", "added to `sys.path`"),
        ("def main():\n sys.path.insert(0, 'next_year')\n import tariff", "added to `sys.path`"),
        ("sys.path.append('next_year')\nimport tariff\ndef main(): return [tariff.RATE]", "[3]"),
        ("sys.path[:0] = '', 'none'\nimport tariff\ndef main(): return [tariff.RATE]", "[3]"),
        ("sys.path.insert(0, 'none')\ndef main():\n import tariff\n return [tariff.RATE]", "[3]"),
        ("def main():\n sys.path.insert(0, 'none')\n import tariff\n return [tariff.RATE]", "[3]"),
        (
            "import os\nLIB = os.path.join('..', 'none')\ndef main():\n sys.path.append(LIB)\n try: import nothing\n except ImportError: return [0]",
            "[0]",
        ),
        ("def main(n=2):\n sys.path.insert(0, f'./r{n}/a')\n import tariff\n return [0]", "[0]"),
        ("def main(n='g'):\n sys.path.insert(0, f'pk{n}')\n import tariff\n return [0]", "[0]"),
        ("def main(n='ar'):\n sys.path.insert(0, f'next_ye{n}')\n import tariff", "`sys.path`"),
        ("def main(n='g'):\n sys.path.insert(0, f'pk{n}/a')\n import tariff", "`sys.path`"),
        ("def main(n=2):\n sys.path.insert(0, f'/r{n}')\n import tariff", "`sys.path`"),
        ("pkg.__path__.append('next_year')\nimport pkg.tariff", "added to `__path__`"),
        ("pkg.__path__ = ['next_year']\nimport pkg.tariff", "added to `__path__`"),
        ("pkg.__path__ = ['elsewhere']\nimport pkg.tariff", "added to `__path__`"),
        ("pkg.__path__.insert(0, 'next_year')\nimport pkg.fees", "added to `__path__`"),
        (
            "pkg.__path__.insert(0, 'none')\nimport pkg.fees\ndef main(): return [pkg.fees.FEE]",
            "[5]",
        ),
        ("pkg.home()", "`os.environ`"),
        ("import linecache\nlinecache.getline('pkg/tests/rows.csv', 1)", "`linecache`"),
        (
            "from importlib.metadata import version\ndef main(): importlib.util.find_spec('a'), version('a')",
            "did not ship",
        ),
        ("gettext.translation('a', 'locale', ['de'], fallback=True)", "needs the host"),
        (&format!("{files} / '.hidden').read_text()"), "does not ship"),
        (&format!("{files} / 'tests' / 'rows.csv').exists()"), "does not ship"),
        (&format!("{files} / '.hidden').is_file(), 1"), "[true,1]"),
    ] {
        assert!(result(main).contains(expected), "{main}: {}", result(main));
    }
}

#[test]
fn a_module_whose_import_failed_starts_again_without_its_globals() {
    let main = "ready = False\ndef main():\n global ready\n try: import flaky\n \
        except KeyError: ready = True\n import flaky\n return hasattr(flaky, 'first'), flaky.__name__";
    let flaky = "import main\nif not main.ready:\n first = 1\n raise KeyError";
    let program = built(&[("main.py", main), ("flaky.py", flaky)]).unwrap();
    assert_eq!(result_of(&program), r#"[false,"flaky"]"#);
}

#[test]
fn a_coding_line_is_followed_or_refused() {
    let result = |first: &str, text: &str| {
        let main = format!("{first}\n# é\ndef main(): return len('{text}')");
        built(&[("main.py", &main)]).map(|program| result_of(&program)).ok()
    };
    assert_eq!(result("# -*- coding: latin-1 -*-", "é").as_deref(), Some("2"));
    assert_eq!(result("# coding=UTF_8", "é").as_deref(), Some("1"));
    assert_eq!(result("# coding: cp1252", "é").as_deref(), Some("2"));
    assert_eq!(result("# coding: cp1251", "e").as_deref(), Some("1"));
    assert_eq!(result("# coding: cp1251", "é"), None);
}

#[test]
fn a_computed_import_of_a_standard_module_that_a_file_hides_is_unsupported() {
    for (main, expected) in [
        ("importlib.import_module('color' + 'sys')", "hides"),
        ("import statistics\n__import__('fractions')", "hides"),
        ("import statistics\ndef main(): importlib.import_module('fractions')", "hides"),
        ("def main(): importlib.import_module('email.utils')", "hides"),
        ("gmtime = __import__('time').gmtime\ndef main(): return [gmtime(0)[0]]", "[1970]"),
    ] {
        let main = format!("import importlib\n{main}");
        let hiders =
            ["colorsys.py", "fractions.py", "email/__init__.py", "time.py"].map(|it| (it, ""));
        let program = built(&[&[("main.py", &*main)][..], &hiders].concat());
        let result = program.map_or_else(|error| error.to_string(), |it| result_of(&it));
        assert!(result.contains(expected), "{main}: {result}");
    }
}
