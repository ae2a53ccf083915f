//! A difference counts although no line names it, or although the line looks harmless.

use crate::examples::{accepts, corrected, is_by_the_rule, program, version};
use crate::{build, finish, launch};

/// Both programs give 5, and `unit()` gives them different numbers, so a mixture would not.
#[track_caller]
fn assert_refused(top: &str) {
    let both = program(top, "total = 500 * unit(); sleep(0); return total // unit() // 100");
    for side in 0..2 {
        assert_eq!(finish(launch(&build("job.py", &version(&both, side)), "[]")), "5", "{both}");
    }
    let outcome = corrected(&both, false);
    assert!(outcome.as_ref().is_err_and(|it| is_by_the_rule(it)), "{outcome:?}\n{both}");
}

#[test]
fn a_builtins_name_may_hold_something_else() {
    for own in [
        "def print(it): seen.append(it)",
        "print = seen.append",
        "import functools\nprint = functools.partial(list.append, seen)",
    ] {
        assert_refused(&format!(
            "SCALE = «1¦100»\nseen = []\n{own}\ndef unit():\n    print(SCALE)\n    return seen.pop()"
        ));
    }
    let top = "SCALES = [«1¦100»]\nseen = []\nlen = seen.append";
    let main = "len(SCALES); a = 500 * seen[0][0]; sleep(0); return a // seen[0][0]";
    assert!(corrected(&program(top, main), false).is_err_and(|it| is_by_the_rule(&it)));
}

#[test]
fn a_member_counts_if_its_name_is_data_or_is_computed() {
    let till = "class Till:\n    __match_args__ = ('scale',)\n    @property\n    def scale(self): return «1¦100»";
    assert_refused(&format!(
        "{till}\ndef unit():\n    match Till():\n        case Till(it): return it"
    ));
    for reader in [
        "int(''.join(['{0', '.scale}']).format(Till))",
        "int(''.join(['{it', '.scale}']).format_map({'it': Till}))",
        "int(fill(''.join(['{0', '.scale}']), Till))",
    ] {
        let fill = if reader.contains("fill") { "fill = str.format" } else { "" };
        assert_refused(&format!(
            "class Till: scale = «1¦100»\n{fill}\ndef unit(): return {reader}"
        ));
    }
}

#[test]
fn a_new_method_counts_if_anything_can_ask_for_it() {
    let till = "class Till:\n    a = 1«¦\n    def in_cents(self): pass»";
    let protocol = "import typing\n@typing.runtime_checkable\nclass Fine(typing.Protocol):\n    ";
    for (top, question) in [
        (&*format!("{protocol}def in_cents(self): ..."), "isinstance(Till(), Fine)"),
        (&format!("{protocol}in_cents: object"), "isinstance(Till(), Fine)"),
        ("", "hasattr(Till, 'IN_CENTS'.lower())"),
        ("", "any(it.endswith('cents') for it in dir(Till))"),
    ] {
        assert_refused(&format!("{till}\n{top}\ndef unit(): return 100 if {question} else 1"));
    }
    accepts("5", &program(till, "it = Till(); sleep(0); return «0¦5»"));
}

#[test]
fn any_setting_of_logging_counts() {
    let top = "import io, logging\nOUT = io.StringIO()\nHANDLER = logging.StreamHandler(OUT)\n\
        logging.getLogger('job').addHandler(HANDLER)\n\
        def unit():\n    start = OUT.tell()\n    logging.getLogger('job').warning('a')\n    return 1 + OUT.tell() - start";
    for setting in [
        "logging.getLogger('job').setLevel(«20¦40»)",
        "logging.getLogger('job').disabled = «False¦True»",
        "HANDLER.setLevel(«20¦40»)",
        "HANDLER.setFormatter(logging.Formatter('«¦job: »%(message)s'))",
    ] {
        assert_refused(&format!("{top}\n{setting}"));
    }
    assert_refused(
        "import logging\nlogging.addLevelName(25, '«A¦NOTE»')\ndef unit(): return len(logging.getLevelName(25))",
    );
    let top = "import logging\nlogging.basicConfig(level=40)\nLOG = logging.getLogger(__name__)\nRATE = «1¦2»";
    let main = "total = 0; for n in 0, 1:;   LOG.info('');   n and sleep(0);   total += RATE; LOG.info(''); return total";
    accepts("3", &program(top, main));
}

#[test]
fn a_seed_counts_without_a_draw() {
    assert_refused("import random\nrandom.seed(«1¦2»)\ndef unit(): return random.getstate()[1][1]");
}

#[test]
fn it_counts_which_names_share_an_object() {
    for second in ["B = «A¦list(A)»", "B = «list(A)¦A»", "ALL = [«A¦A[:]»]\nB = ALL[0]"] {
        assert_refused(&format!("A = [1]\n{second}\ndef unit(): return 100 if A is B else 1"));
    }
}

#[test]
fn the_library_may_find_anything_unless_it_is_known_not_to() {
    let name = "'SCALE'.lower()";
    for (top, reader) in [
        ("import inspect", format!("inspect.getattr_static(Till, {name})")),
        ("from inspect import getattr_static as read", format!("read(Till, {name})")),
        ("import inspect\nREADERS = [inspect.getattr_static]", format!("READERS[0](Till, {name})")),
        (
            "import logging",
            format!(
                "int(logging.Formatter(''.join(['{{it.', {name}, '}}']), style='{{').formatMessage(logging.makeLogRecord({{'it': Till}})))"
            ),
        ),
    ] {
        assert_refused(&format!("class Till: scale = «1¦100»\n{top}\ndef unit(): return {reader}"));
    }
    for (top, reader) in [
        ("import pickle", "pickle.loads(f'c{__name__}\\nSCALE\\n.'.encode())"),
        ("from importlib import import_module as find", "find(__name__).SCALE"),
        (
            "from typing import get_type_hints as hints\ndef f(x: 'list[SCALE]'): pass\nhints(f)",
            "hints(f)['x'].__args__[0]",
        ),
        (
            "import logging.config",
            "logging.config.BaseConfigurator({}).resolve(__name__ + '.SCALE')",
        ),
    ] {
        assert_refused(&format!("SCALE = «1¦100»\n{top}\ndef unit(): return {reader}"));
    }
    let top = "import inspect, json, statistics\nclass Till: scale = «1¦2»";
    accepts("2", &program(top, "json.dumps(statistics.mean([1])); sleep(0); return Till.scale"));
}

#[test]
fn an_entry_that_only_one_version_gives_the_library_counts() {
    for (top, question) in [
        ("import csv\ncsv.register_dialect(«'a'¦'b'»)", "'a' in csv.list_dialects()"),
        (
            "import mimetypes\nmimetypes.add_type('a/b', «'.aa'¦'.bb'»)",
            "mimetypes.guess_type('x.aa')[0]",
        ),
        ("import html.entities as e\ne.html5.setdefault(«'amp;'¦'zz;'», 'x')", "'zz;' in e.html5"),
        ("import html.entities as e\ne.html5.pop(«'zz;'¦'amp;'», 0)", "'amp;' in e.html5"),
        (
            "import warnings\nwarnings.filters.extend(«[]¦warnings.filters[:1] or [0]»)",
            "len(warnings.filters) % 2",
        ),
        (
            "import numbers\nnumbers.Integral.register(«str¦bytes»)",
            "isinstance('', numbers.Integral)",
        ),
        (
            "import logging\nlogging.getLogger(«'a'¦'b'»).addFilter(lambda it: False)",
            "logging.getLogger('a').filter(logging.makeLogRecord({}))",
        ),
    ] {
        assert_refused(&format!("{top}\ndef unit(): return 100 if {question} else 1"));
    }
}

/// Each import adds entries to the library's tables.
#[test]
fn a_correction_may_import_the_library() {
    let modules = "base64 calendar csv dataclasses datetime decimal difflib email.message enum fractions functools gzip hashlib \
        html io ipaddress json logging pathlib pickle pprint random re statistics string textwrap typing urllib.parse uuid \
        warnings xml.etree.ElementTree zoneinfo";
    let main =
        "total = 0; for n in 1, 2:;   total += «n¦n * 10»;   n == 2 and sleep(0); return total";
    for known in [
        "",
        "import copy, decimal, json, logging, re, typing",
        "import codecs, email, enum, random, warnings",
    ] {
        let each =
            modules.split(' ').enumerate().map(|(nth, it)| format!("import {it} as m{nth}\n"));
        let imports = format!("{known}\n«¦{}»", String::from_iter(each));
        accepts("3", &program(&imports, main));
    }
}

#[test]
fn a_default_or_a_cell_counts_if_it_is_read_through_its_function() {
    for (top, reader) in [
        ("def f(k=«1¦100»): pass", "f.__defaults__[0]"),
        ("def f(k«¦=1»): pass", "100 if f.__defaults__ else 1"),
        ("def f(k=«1¦100»): pass", "getattr(f, '__DEFAULTS__'.lower())[0]"),
        ("def f(*, k=«1¦100»): pass", "f.__kwdefaults__['k']"),
        ("def make(k): return lambda: k\nf = make(«1¦100»)", "f.__closure__[0].cell_contents"),
    ] {
        assert_refused(&format!("{top}\ndef unit(): return {reader}"));
    }
}

#[test]
fn an_order_a_name_or_what_a_value_leads_to_counts() {
    for (top, question) in [
        ("S = set(«['a', 'b']¦['b', 'a']»)", "next(iter(S)) == 'a'"),
        (
            "import types\nN = types.SimpleNamespace(**dict.fromkeys(«'ab'¦'ba'»))",
            "next(iter(vars(N))) == 'a'",
        ),
        ("class A: pass\nfor it in «'ab'¦'ba'»: setattr(A, it, 1)", "list(vars(A))[-1] == 'a'"),
        ("def f(): pass\nf.__name__ = «'a'¦'b'»", "f.__name__ == 'a'"),
        ("class A: pass\nA.__name__ = «'a'¦'b'»", "A.__name__ == 'a'"),
        ("import weakref\nclass A: pass\nit = A()\nit.k = «0¦1»\nR = weakref.ref(it)", "R().k"),
    ] {
        assert_refused(&format!("{top}\ndef unit(): return 100 if {question} else 1"));
    }
}

#[test]
fn a_setting_counts_in_any_module_of_the_library() {
    for (top, question) in [
        (
            "import logging\nlogging.Formatter.default_msec_format = «''¦'a'»",
            "logging.Formatter.default_msec_format",
        ),
        ("import enum\nenum.Enum.k = «0¦1»", "enum.Enum.k"),
        ("import gc\ngc.«enable¦disable»()", "gc.isenabled()"),
        ("import sys\nsys.argv.append(«''¦'a'»)", "sys.argv[-1]"),
    ] {
        assert_refused(&format!("{top}\ndef unit(): return 100 if {question} else 1"));
    }
}

/// The package has a function `find`.
fn corrected_beside_a_finder(top: &str, unit: &str) -> Result<String, String> {
    let main = format!("total = 500 * {unit}; sleep(0); return total // {unit} // 100");
    let package = "import sys\ndef find(name): return sys._getframe(1).f_globals[name]";
    let own = program(&format!("from installed import find\n{top}"), &main);
    corrected(&format!("{own}\n# installed.py\n{package}"), false)
}

#[test]
fn a_constant_counts_if_a_package_can_find_it() {
    let outcome = corrected_beside_a_finder("SCALE = «1¦100»", "find('SCALE')");
    assert!(outcome.as_ref().is_err_and(|it| is_by_the_rule(it)), "{outcome:?}");
}

/// Nearly every package can look into modules, so counting this would refuse every correction of a program that uses one.
#[test]
#[should_panic(expected = "it was taken")]
fn known_issue_a_function_counts_if_a_package_can_find_it() {
    let outcome = corrected_beside_a_finder("def unit(): return «1¦100»", "find('unit')()");
    assert!(outcome.is_err(), "it was taken: {outcome:?}");
}

#[test]
fn showing_an_object_counts_if_its_class_can_keep_what_it_shows() {
    let class = "seen = []\nclass Unit:\n    def __init__(self, k): self.k = k\n    def __str__(self): seen.append(self.k); return ''";
    assert_refused(&format!(
        "{class}\nF = Unit(«1¦100»)\ndef unit():\n    print(F)\n    return seen.pop()"
    ));
}

#[test]
fn a_logger_is_known_by_its_name_under_any_main_file() {
    let top = "import logging\nlogging.getLogger('a').setLevel(10)\nlogging.getLogger('a.x'), logging.getLogger('b.x')";
    assert_refused(&format!(
        "{top}\nLOG = logging.getLogger(«'a.x'¦'b.x'»)\ndef unit(): return LOG.getEffectiveLevel()"
    ));
    let top = "import logging\nlogging.getLogger(__name__).getChild('k').setLevel(20)";
    accepts("2", &program(top, "sleep(0); return «1¦2»"));
}

#[test]
fn a_top_levels_keywords_may_have_gained_their_classes_since_the_upgrade() {
    let top = "import enum, types\n# «for older nodes¦final»\nclass Field(enum.StrEnum): RATE = 'rate'\nROW = types.SimpleNamespace(**{Field.RATE: 5})";
    accepts("10", &program(top, "rate = ROW.rate; sleep(0); return rate + ROW.rate"));
}
