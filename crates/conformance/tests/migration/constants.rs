//! A changed constant is an edit of each line that reads it.

use crate::examples::{accepts, corrected, needs_flag, program};

const TWO_READERS: &str = "read a value that the correction changes";

fn scaled(top: &str, scale: &str) -> String {
    program(top, &format!("total = 500 * {scale}; sleep(0); return int(total / {scale})"))
}

#[test]
fn a_constant_does_not_change_between_a_writer_and_its_reader() {
    needs_flag(
        "line 5 of the old job.py may have run, and both it and line 7 of the old job.py read a value that the \
        correction changes",
        "5",
        &scaled("SCALE = «1¦100»", "SCALE"),
    );
    for (top, scale) in [
        ("BASE = «1¦10»\nSCALE = BASE * BASE", "SCALE"),
        ("def scale(): return «1¦100»\nSCALE = scale()", "SCALE"),
        ("CONFIG = {'units': {'scale': «1¦100»}}", "CONFIG['units']['scale']"),
        ("CONFIG = {'scale': «1¦100»}", "CONFIG.get('scale')"),
        ("CONFIG = {«¦'scale': 100»}", "CONFIG.get('scale', 1)"),
        ("SCALES = [«1¦100»]", "SCALES[0]"),
        ("class Till: scale = «1¦100»", "Till.scale"),
        ("class Till: scale = «1¦100»", "Till().scale"),
        ("class Till: pass\nTILL = Till()\nTILL.scale = «1¦100»", "TILL.scale"),
        ("TILL = collections.namedtuple('Till', 'scale')(«1¦100»)", "TILL.scale"),
        ("import decimal\nSCALE = decimal.Decimal(«1¦100»)", "SCALE"),
        ("import enum\nclass Unit(enum.Enum): CENT = «1¦100»", "Unit.CENT.value"),
        ("import parts", "parts.SCALE"),
        ("def unit(): '«1¦100»'", "int(unit.__doc__)"),
        ("«¦from parts import *»", "abs(1)"),
        ("from math import «floor¦ceil» as to", "100 ** to(0.5)"),
        ("all = [100, 1]\n«A = all.pop()\nB = all.pop()¦B = all.pop()\nA = all.pop()»", "A"),
    ] {
        let parts = if top == "import parts" { "«1¦100»" } else { "0" };
        let source =
            format!("{}\n# parts.py\nSCALE = {parts}\ndef abs(_): return 100", scaled(top, scale));
        needs_flag(TWO_READERS, "5", &source);
    }
    for (top, main) in [
        (
            "CONFIG = {'scale': «1¦100»}",
            "it = CONFIG; a = 500 * it['scale']; sleep(0); return a // it['scale']",
        ),
        ("SCALE = «1¦100»", "a = 500 * SCALE; sleep(0); print(a // SCALE); return 5"),
        (
            "A = 1\n«B = 500 * A\nA = 100¦A = 100\nB = 500 * A»",
            "a = B; sleep(0); return a«¦ // 100»",
        ),
    ] {
        needs_flag(TWO_READERS, "5", &program(top, main));
    }
}

#[test]
fn a_constant_may_change_if_one_line_uses_it_or_none_has_run() {
    for (top, round) in [
        ("RATE = «1¦2»", "total += min(RATE, RATE)"),
        ("RATE = «1¦2»", "print('rate', RATE); total += RATE"),
        ("RATE = «1¦2»", "if not (it := RATE):;   raise ValueError(f'bad {RATE}'); total += it"),
        ("RATES = {0: 1«¦, 1: 2»}", "it = RATES[n]; total += RATES[n]"),
        ("CONFIG = {'rate': «1¦2», 'fee': 0}", "total += CONFIG['fee']; total += CONFIG['rate']"),
        ("class Till:\n    rate = «1¦2»\n    fee = 0", "total += Till().fee; total += Till.rate"),
        (
            "import logging\nLOG = logging.getLogger(__name__)\nRATE = «1¦2»",
            "LOG.info(''); total += RATE; LOG.info('')",
        ),
    ] {
        let round = format!("n and sleep(0); {round}").replace("; ", ";   ");
        accepts("3", &program(top, &format!("total = 0; for n in 0, 1:;   {round}; return total")));
    }
    accepts("4", &program("RATE = «1¦2»", "sleep(0); a = RATE; return a + RATE"));
    let main =
        "total = 0; for n in 0, 1:;   n and sleep(0);   total += «floor¦ceil»(1.5); return total";
    accepts("3", &program("from math import «floor¦ceil»", main));
    let main = "row = {'rate': 3}; a = row['rate']; sleep(0); return a + CONFIG['rate']";
    accepts("5", &program("CONFIG = {'rate': «1¦2»}", main));
}

#[test]
fn a_constant_counts_however_it_reaches_a_writer_and_its_reader() {
    let main = "it = pack(12); sleep(0); return int(unpack(it) * 10)";
    let plain =
        "SCALE = «100¦1000»\ndef pack(x): return x * SCALE\ndef unpack(n): return n / SCALE";
    for top in [
        "SCALE = «100¦1000»\ndef pack(x, k=SCALE): return x * k\ndef unpack(n, k=SCALE): return n / k",
        "def given(k): return lambda f: lambda x: f(x, k)\nSCALE = «100¦1000»\n\
        @given(SCALE)\ndef pack(x, k): return x * k\n@given(SCALE)\ndef unpack(n, k): return n / k",
        "def codec(k): return lambda x: x * k, lambda n: n / k\npack, unpack = codec(«100¦1000»)",
        "class Units: scale = «100¦1000»\ndef unit(name='scale'): return getattr(Units, name.lower())\n\
        def pack(x): return x * unit()\ndef unpack(n): return n / unit()",
        "from installed import pack, unpack",
        "import pkgutil\ndef unit(): return int(pkgutil.get_data('rules', 'factor'))\n\
        def pack(x): return x * unit()\ndef unpack(n): return n / unit()",
    ] {
        let installed = if top.contains("installed") { plain } else { "" };
        let factor = if top.contains("factor") { "«100¦1000»" } else { "" };
        let source = format!(
            "{}\n# installed.py\n{installed}\n# rules/factor\n{factor}",
            program(top, main)
        );
        needs_flag(TWO_READERS, "12", &source);
    }
}

#[test]
fn an_import_or_a_setting_of_the_library_counts_for_each_use() {
    let main = "a = times(1); sleep(0); return a + times(10)";
    needs_flag(TWO_READERS, "32", &program("from «by_2¦by_3» import times", main));
    let top = "import decimal\nDIGITS = «2¦3»\ndecimal.getcontext().prec = DIGITS";
    let main = "a = decimal.Decimal(1) / 3; sleep(0); return a == decimal.Decimal(1) / 3";
    let outcome = corrected(&program(top, main), false);
    assert!(outcome.as_ref().is_err_and(|it| it.contains("the state of `")), "{outcome:?}");
}

#[test]
fn a_missing_key_counts_if_its_error_may_have_been_caught() {
    let top = "UNITS = {«¦'kg': 100»}\ndef unit(name):\n    try: return UNITS[name]\n    except KeyError: return 1";
    needs_flag(TWO_READERS, "5", &scaled(top, "unit('kg')"));
    for top in [
        "MISSING = KeyError, TypeError\ndef unit(name):\n    try: return UNITS[name]\n    except MISSING: return 1",
        "def read(name): return UNITS[name]\nMISSING = KeyError\n\
        def unit(name):\n    try: return read(name)\n    except MISSING: return 1",
        "class Quiet:\n    def __enter__(self): pass\n    def __exit__(self, *_): return True\n\
        def unit(name):\n    with Quiet(): return UNITS[name]\n    return 1",
        "import collections.abc\nclass Units(collections.abc.Mapping):\n    __iter__ = __len__ = None\n    \
        def __getitem__(self, name): return UNITS[name]\ndef unit(name): return Units().get(name, 1)",
    ] {
        let top = format!("UNITS = {{«¦'kg': 100»}}\n{top}");
        needs_flag(TWO_READERS, "5", &scaled(&top, "unit('kg')"));
    }
}

#[test]
fn a_missing_key_does_not_count_if_its_error_ends_the_agent() {
    let top = "RATES = {0: 1«¦, 1: 2»}\ndef rate(n): return RATES[n]";
    accepts("3", &program(top, "a = rate(0); sleep(0); return a + rate(1)"));
}

#[test]
fn a_member_counts_if_a_top_level_has_made_its_reader() {
    for (reader, scale) in [
        ("import operator\nread = operator.attrgetter('scale')", "read(Till)"),
        ("read = getattr\nNAME = 'scale'", "read(Till, NAME)"),
        ("TEMPLATE = '{0.scale}'", "int(TEMPLATE.format(Till))"),
    ] {
        let top = format!("class Till: scale = «1¦100»\n{reader}");
        needs_flag(TWO_READERS, "5", &scaled(&top, scale));
    }
}

#[test]
fn a_constant_counts_if_a_builtin_hands_it_back() {
    let main = "it = max(A, B, key=len); a = 500 * it[0]; sleep(0); return a // it[0]";
    needs_flag(TWO_READERS, "5", &program("A = {0: «1¦100»}\nB = {}", main));
}

#[test]
fn a_constant_that_is_shown_counts_if_the_program_can_read_that() {
    let printed = "with contextlib.redirect_stdout(io.StringIO()) as out: print(SCALE); \
        a = 500 * int(out.getvalue())";
    let raised =
        "try: raise ValueError(f' {SCALE}'); except ValueError as it: a = 500 * int(str(it))";
    for first in [printed, raised] {
        let main = format!("{first}; sleep(0); return a // SCALE");
        needs_flag(TWO_READERS, "5", &program("import contextlib, io\nSCALE = «1¦100»", &main));
    }
}

#[test]
fn a_registration_or_a_loggers_level_counts_for_each_use() {
    for (top, question, reason) in [
        (
            "import abc\nclass Kind(abc.ABC): pass\nKind.register(«str¦int»)",
            "isinstance(1, Kind)",
            "the state of `",
        ),
        (
            "import logging\nLOG = logging.getLogger('job')\nLOG.setLevel(«40¦10»)",
            "LOG.isEnabledFor(20)",
            "both it and line 9 of the old job.py read a value that the correction changes",
        ),
    ] {
        let main = format!("a = {question}; sleep(0); return a == {question}");
        needs_flag(reason, "false", &program(top, &main));
    }
}
