//! A new first value never replaces one that the agent has chosen, however it stored that.

use crate::examples::{gives, program, refuses};

const SETTINGS: &str = "class Settings:
    def __init__(self): self.fee, self.calls = «0¦5», 0
    def count(self): self.calls += 1
IT = Settings()";
const TABLE: &str = "import operator\nIT = {'fee': «0¦5», 'calls': 0}";
const COUNTER: &str = "IT = collections.Counter(fee=«1¦5»)";
const FILES: &str = "\n# parts.py\nfee = «0¦5»\n# installed.py\nmode = 0
def put(table, key): table[key] = 0\ndef choose(it):\n    global mode\n    mode = it";

#[test]
fn a_setting_that_equals_its_first_value_is_not_overwritten() {
    for (top, before) in [
        (SETTINGS, "for it in {'fee': 0}.items(): setattr(IT, *it)"),
        (SETTINGS, "object.__setattr__(IT, 'fee', 0)"),
        (SETTINGS, "IT.__dict__.update(fee=0)"),
        (SETTINGS, "IT.__dict__['fee'] = 0"),
        (SETTINGS, "fields = vars(IT); fields['fee'] = 0"),
        (SETTINGS, "(lambda it: vars(it).update(fee=0))(IT)"),
        (TABLE, "it = IT; it |= {'fee': 0}"),
        (TABLE, "global IT; IT |= {'fee': 0}"),
        (TABLE, "(lambda: IT.update(fee=0))()"),
        (TABLE, "dict.update(IT, fee=0)"),
        (TABLE, "operator.setitem(IT, 'fee', 0)"),
        (TABLE, "view = collections.ChainMap(IT); view['fee'] = 0"),
        (TABLE, "(IT if IT else operator)['fee'] = 0"),
        (TABLE, "(operator if not IT else IT)['fee'] = 0"),
        (TABLE, "box = {0: IT}; box.get(0)['fee'] = 0"),
        (&format!("{TABLE}\nCURRENT = {{}}"), "global CURRENT; CURRENT = IT; CURRENT['fee'] = 0"),
        (&format!("{TABLE}\nALL = [IT]"), "ALL[0]['fee'] = 0"),
        (&format!("{TABLE}\nimport installed"), "installed.put(IT, 'fee')"),
        ("import installed\ninstalled.choose(«1¦5»)", "installed.choose(1)"),
        ("IT = {«'fee': 0¦»}", "IT.setdefault('fee', 0); IT[1] = 1"),
        ("IT = {1«, 2¦»}", "IT.add(2)"),
        (COUNTER, "it = IT; it['fee'] = 1"),
        (&format!("{COUNTER}\nALL = [IT]"), "ALL[0]['fee'] = 1"),
        ("fee = «0¦5»", "globals()['fee'] = 0"),
        ("fee = «0¦5»", "globals().update(fee=0)"),
        ("fee = «0¦5»", "global fee; fee -= min(fee, 9)"),
        ("import sys\nfee = «0¦5»", "setattr(sys.modules[__name__], 'fee', 0)"),
        ("import parts", "setattr(parts, 'fee', 0)"),
        ("import parts", "vars(parts).update(fee=0)"),
        ("import parts", "import parts as it; it.fee = 0"),
    ] {
        refuses("it may have assigned", &(program(top, &format!("{before}; sleep(0)")) + FILES));
    }
}

#[test]
fn a_setting_that_the_library_keeps_is_not_overwritten() {
    for (top, before) in [
        ("IT = collections.UserDict(fee=«0¦5»)", "IT['fee'] = 0"),
        ("IT = collections.ChainMap({'fee': «0¦5»})", "IT['fee'] = 0"),
        ("IT = collections.OrderedDict(fee=«0¦5»)", "IT['fee'] = 0"),
        (
            "import configparser\nIT = configparser.ConfigParser()\nIT['a'] = {'fee': «0¦5»}",
            "IT.set('a', 'fee', '0')",
        ),
        ("import decimal\ndecimal.getcontext().prec = «6¦9»", "decimal.getcontext().prec = 6"),
        ("import logging\nIT = logging.getLogger('a')\nIT.setLevel(«20¦10»)", "IT.setLevel(20)"),
        ("import contextvars\nIT = contextvars.ContextVar('a')\nIT.set(«0¦5»)", "IT.set(0)"),
    ] {
        refuses("it may have assigned", &program(top, &format!("{before}; sleep(0)")));
    }
    let main = "csv.field_size_limit(100); sleep(0); return csv.field_size_limit()";
    gives("100", &program("import csv\ncsv.field_size_limit(«100¦200»)", main));
}

#[test]
fn a_key_that_the_agent_has_removed_or_added_in_vain_is_not_corrected() {
    for (top, before) in [
        ("IT = {1«¦, 2»}", "IT.discard(2)"),
        ("IT = {«2: 0¦»}", "IT.setdefault(2, 0)"),
        ("IT = {1«¦, 2»}", "it = IT; it.add(3); it -= {2}"),
        ("IT = {1: 0«¦, 2: 0»}", "IT[3] = IT.pop(2, None)"),
    ] {
        refuses("a key that the new code", &program(top, &format!("{before}; sleep(0)")));
    }
    let main = "own = {2}; own.discard(2); IT.add(3); IT.discard(4); sleep(0); return sorted(IT)";
    gives("[1,2,3]", &program("IT = {1«¦, 2»}", main));
}

#[test]
fn a_setting_that_nothing_can_have_assigned_is_corrected() {
    let order =
        "class Order: pass\ndef fill(it, name):\n    it.fee = len(name)\n    setattr(it, name, 0)";
    for (top, before, end) in [
        (SETTINGS, "IT.count(); print(vars(IT), f'{IT.__dict__}')", "IT.fee"),
        (TABLE, "IT['calls'] += len(IT); [{}][0].update(fee=0)", "IT['fee']"),
        (COUNTER, "IT['calls'] += 1; [{}][0].update(fee=1)", "IT['fee']"),
        (TABLE, "IT['calls'] += IT.setdefault('fee', 0)", "IT['fee']"),
        ("import types\nIT = types.SimpleNamespace(fee=«0¦5», n=0)", "IT.n += 1", "IT.fee"),
        (&format!("import parts\n{order}"), "fill(Order(), 'fee')", "parts.fee"),
        (&format!("fee = «0¦5»\n{order}"), "globals()['fill'](Order(), 'fee')", "fee"),
        ("import functools\nfee = functools.cache(lambda _: «0¦5»)\nfee(1)", "fee(2)", "fee(1)"),
        ("fee = «0¦5»", "'{main}'.format(**globals())", "fee"),
    ] {
        gives("5", &(program(top, &format!("{before}; sleep(0); return {end}")) + FILES));
    }
}
