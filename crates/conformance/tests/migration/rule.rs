//! Which edits an agent takes without `--keep-values`: any to code that cannot have run, or one changed statement.

use crate::examples::{accepts, needs_flag, program};

const TWO_EDITS: &str = "may have run, and is not the only edit";
const ADDED: &str = "is added to code that may have run";
/// An edit that is always harmless, and keeps another from being the only one.
const END: &str = "return «0¦5»";

#[test]
fn a_writer_and_its_reader_do_not_change_together() {
    needs_flag(
        "line 5 of the new fixed.py may have run, and is not the only edit: line 7 of the new fixed.py is another. \
        Change just one statement that has run, or add --keep-values",
        "5",
        &program("", "total = «500¦50000»; sleep(0); return total«¦ // 100»"),
    );
    for (top, before, after) in [
        ("def price(): return «500¦50000»", "total = price()", "total"),
        ("RULES = [lambda: «500¦50000»]", "total = RULES[0]()", "total"),
        (
            "def same(f): return lambda: f()\n@same\ndef price(): return «500¦50000»",
            "total = price()",
            "total",
        ),
        ("PRICE = «500¦50000»", "total = PRICE", "total"),
        ("def price(): return «500¦50000»\nPRICE = price()", "total = PRICE", "total"),
        ("PRICES = {'a': [«500¦50000»]}", "total = PRICES['a'][0]", "total"),
        ("class Till: price = «500¦50000»", "total = Till().price", "total"),
        ("CENTS = «1¦100»\nclass Till: price = 500 * CENTS", "total = Till.price", "total"),
        ("def now(f): return f()\n@now\ndef price(): return «500¦50000»", "total = price", "total"),
        ("def price(it=«500¦50000»): return it", "total = price()", "total"),
        ("PRICES = []\nPRICES.append(«500¦50000»)", "total = PRICES[0]", "total"),
        ("def prices(): yield «500¦50000»", "total = next(prices())", "total"),
        ("import parts", "total = parts.price()", "total"),
        ("", "row = «500¦50000», 0", "row[0]"),
    ] {
        let source = program(top, &format!("{before}; sleep(0); return {after}«¦ // 100»"));
        let parts = if top == "import parts" { "«500¦50000»" } else { "0" };
        needs_flag(TWO_EDITS, "5", &format!("{source}\n# parts.py\ndef price(): return {parts}"));
    }
}

#[test]
fn any_edit_is_taken_in_code_that_cannot_have_run() {
    for (top, main) in [
        ("", "a = 1; sleep(0); «b = a; print(b)¦c = 2; c += 1; del c»"),
        ("", "a = 1; sleep(0)«¦; sleep(0); if a:;   a = 2»"),
        ("", "if collections:;   sleep(0)«¦;   b = 1»; else:;   «a = 1¦b = 2;   c = 3»"),
        ("", "if not collections:;   «print()¦a = 1»;   return; sleep(0)"),
        ("", "for n in 0, 1:;   n and sleep(0); «a = 1¦b = 1; c = b»"),
        ("", "n = 2; while n := n - 1:;   sleep(0)«¦; a = 1; b = a»"),
        ("def report(it): «pass¦a = it»\ndef work(): sleep(0)", "report(work())"),
        ("", "for n in 1, 2:;   sleep(0);   «a = n¦b = n;   c = n»"),
        ("", "«a = 1; sleep(0)¦try:;   a = 1;   sleep(0); except KeyError:;   a = 2»"),
        ("", "«try:;   sleep(0); finally:;   print()¦sleep(0)»"),
        ("", "with memoryview(b''):;   sleep(;     0,;   );   «a = 1¦b = 1»"),
        ("", "«a = 'x'¦a = (\"x\")  # the same»; sleep(0)"),
        ("«¦LIMIT = 3\nclass Extra: pass»", "sleep(0); «¦print(LIMIT, Extra)»"),
        ("RATE = «1¦2»\nNAME = 'a'", "print(NAME); sleep(0); print(RATE)"),
        ("«A = 1\nB = 2¦B = 2\nA = 1»", "print(A, B); sleep(0)"),
        ("def later(«a¦a, b»): «pass¦return a + b»", "sleep(0); later(1«¦, 2»)"),
        (
            "class Till:\n    def open(self): pass\n    def shut(self): «pass¦self.a = 1»",
            "Till().open(); sleep(0)",
        ),
        (
            "import logging«¦, re»\nLOG = logging.getLogger(__name__)",
            "LOG.info(''); sleep(0); «¦print()»",
        ),
        ("import logging", "logging.getLogger(__name__); sleep(0); logging.getLogger(__name__)"),
        ("count = 0", "«¦global count; »sleep(0); count += 1"),
        ("import parts", "parts.first(); sleep(0); parts.second()"),
    ] {
        let parts = "def first(): pass\ndef second(): «pass¦a = 1»";
        accepts("5", &format!("{}\n# parts.py\n{parts}", program(top, &format!("{main}; {END}"))));
    }
    accepts(
        "5",
        &(program("", &format!("sleep(0); «a = 1¦b = 1»; {END}"))
            + "\nif __name__ == '__main__': main()"),
    );
}

#[test]
fn nothing_is_added_or_removed_where_the_agent_may_have_been() {
    for (top, main) in [
        ("", "«¦a = 1; »sleep(0)"),
        ("", "try:;   pass«¦;   a = 1»;   sleep(0); finally:;   print()"),
        ("", "if collections:;   a = 1«¦;   return 5»; sleep(0)"),
        ("", "if collections:;   pass«¦;   return 5»; sleep(0)"),
        ("", "for n in 1, 0:;   n or sleep(0)«¦;   print()»"),
        (
            "",
            "for n in 1, 0:;   try:;     1 / (n - 1);     sleep(0);     break;   except Exception:;     pass«¦;   print()»",
        ),
        ("", "«a = 1¦try:;   a = 1; except KeyError:;   a = 2»; sleep(0)"),
        ("def first():\n    a = 1«¦\n    print()»", "first(); sleep(0)"),
        (
            "def walk(n):\n    walk(0) if n > 1 else n and sleep(0)«¦\n    print()»\n    n > 1 and walk(1)",
            "walk(2)",
        ),
        ("«¦def abs(n): return 0»", "a = abs(-1); sleep(0)"),
        ("«¦from math import pow»", "a = pow(1, 1); sleep(0)"),
        (
            "class Till:\n    a = 1«¦\n    def __len__(self): return 0»",
            "a = bool(Till()); sleep(0)",
        ),
        ("«¦round = abs»", "a = round(1.5); sleep(0)"),
        ("«¦print()»", "sleep(0)"),
    ] {
        needs_flag(ADDED, "5", &program(top, &format!("{main}; {END}")));
    }
    let main = program("", "«print(); ¦»sleep(0); return 5");
    needs_flag("line 5 of the old job.py may have run, and is removed", "5", &main);
}

#[test]
fn one_statement_that_has_run_may_change_beside_imports_and_new_functions() {
    for (top, fix) in [
        ("", "total += «row[0]¦int(row[0])»"),
        ("", "total += row[«1¦0»]"),
        ("", "row[«1¦0»] = 2; total += 2"),
        ("", "«a, b¦b, a» = row; total += 2"),
        ("", "if «row¦len(row) > 1»: total += 2"),
        ("", "total += 2; «print(row)¦pass»"),
        ("", "total += sum(«a for a¦b for b» in row[:1])"),
        ("«import csv¦import math»", "total += «row[0]¦math.floor(row[0])»"),
        ("«¦def first(row):\n    a = row[0]\n    return a»", "total += «row[0]¦first(row)»"),
        ("STEP = «'2'¦2»", "total += int(STEP)"),
    ] {
        let round = format!("n and sleep(0); {fix}").replace("; ", ";   ");
        let main =
            format!("total = 0; for n, row in enumerate([[2, 2]] * 2):;   {round}; return total");
        accepts("4", &program(top, &main));
    }
}

#[test]
fn a_new_function_that_hides_another_is_an_edit() {
    for (top, reader) in [
        ("«¦def int(it): return it // 100»", "return int(total)"),
        ("", "«¦def int(it): return it // 100; »return int(total)"),
        ("def show(it): return it\n«¦def show(it): return it // 100»", "return show(total)"),
        (
            "class A:\n    def show(self, it): return it\nclass B(A):\n    a = 1«¦\n    def show(self, it): return it // 100»",
            "return B().show(total)",
        ),
        ("ALL = [int]\n«¦@ALL.append\ndef cents(it): return it // 100»", "return ALL[-1](total)"),
    ] {
        let main = format!("total = «500¦50000»; sleep(0); {reader}");
        needs_flag("Change just one statement", "5", &program(top, &main));
    }
}

#[test]
fn a_new_method_does_not_hide_that_of_an_unrelated_class() {
    let top = "class A:\n    def cost(self): return 1\nclass B:\n    a = 1«¦\n    def cost(self): return 2»";
    let main =
        "total = 0; for n in 0, 1:;   n and sleep(0);   total += «1¦B().cost()»; return total";
    accepts("3", &program(top, main));
}

#[test]
fn a_function_that_is_defined_twice_keeps_its_place() {
    let main = "def f(): return 500; «a = f(); def f(): return 50000¦def f(): return 50000; a = f()»; sleep(0); return a«¦ // 100»";
    let outcome = crate::examples::corrected(&program("", main), false);
    assert!(outcome.as_ref().is_err_and(|it| it.contains("may have run")), "{outcome:?}");
}

#[test]
fn that_statement_stores_to_the_same_names() {
    let top = "A, B, total = [], [], 0\nclass It: pass";
    for (names, statement) in [
        ("`a`, `b`", "«a¦b» = 1"),
        ("`b`", "a = «1¦(b := 1)»"),
        ("`It.a`, `It.b`", "It.«a¦b» = 1"),
        ("`A`, `B`", "«A¦B».append(1)"),
        ("`a`, `b`", "for «a¦b» in A: pass"),
        ("`global total`, `total`", "«¦global total; »total = 1"),
    ] {
        let reason = format!("may have run, and now stores to other names ({names})");
        needs_flag(&reason, "5", &program(top, &format!("{statement}; sleep(0); return 5")));
    }
}

#[test]
fn a_key_that_the_source_gives_is_such_a_name() {
    for (top, statement) in [
        ("", "sums = {'«qty¦count»': 5}"),
        ("", "sums = {}; sums.setdefault('«qty¦count»', [])"),
        ("KEY = '«qty¦count»'", "sums = {KEY: 5}"),
        ("KEY = «0¦1»", "sums = [0, 0]; sums[KEY] += 5"),
        ("KEY = «0¦1»", "sums = [[], []]; sums[KEY].append(5)"),
        ("class Keys: QTY = '«qty¦count»'", "sums = {}; sums[Keys.QTY] = 5"),
    ] {
        needs_flag(
            "under another key",
            "5",
            &program(top, &format!("{statement}; sleep(0); return 5")),
        );
    }
    accepts("5", &program("", "sums = {'qty': 5«¦, 'unit': 'kg'»}; sleep(0); return sums['qty']"));
}

#[test]
fn a_frame_goes_on_in_its_own_statement_among_equal_ones() {
    let main =
        "LOG.append(1); sleep(0); LOG.append(2); «¦sleep(0); LOG.append(3); »sleep(0); return LOG";
    accepts("[1,2,3]", &program("LOG = []", main));
}

#[test]
fn a_block_that_waits_as_it_ends_has_run() {
    let top = "class Block:\n    def __enter__(self): pass\n    def __exit__(self, *_): sleep(0)";
    for (reason, block) in [
        (TWO_EDITS, "with Block():;   total = «5¦500»"),
        (TWO_EDITS, "with Block():;   for n in 0, 1:;     total = «5¦500»"),
        (ADDED, "with Block():;   total = 5«¦;   total *= 100»"),
        (ADDED, "with Block():«¦;  » total = 5«¦;   total *= 100»"),
    ] {
        needs_flag(reason, "0", &program(top, &format!("{block}; return total«¦ // 100»")));
    }
}

#[test]
fn an_edit_counts_once_for_each_use_of_its_function() {
    const SHARED: &str = "more than one line may use it";
    let key = "def key(sku): return «sku¦sku.upper()»";
    for (top, start, call) in [
        (key, "pass", "key"),
        (&format!("{key}\ndef outer(sku): return key(sku)"), "pass", "outer"),
        (key, "it = key", "it"),
        (key, "it = [key]", "it[0]"),
        (key, "it = dict(a=key)", "it['a']"),
        (&format!("{key}\nKEYS = {{0: key}}"), "it = KEYS", "it[0]"),
        ("", key, "key"),
        ("key = lambda sku: «sku¦sku.upper()»", "pass", "key"),
        ("class It:\n    def key(self, sku): return «sku¦sku.upper()»", "pass", "It().key"),
        ("class It:\n    def __call__(self, sku): return «sku¦sku.upper()»", "it = It()", "it"),
    ] {
        let main = format!(
            "{start}; counts = {{{call}('a'): 3}}; sleep(0); return counts.get({call}('a'), 0)"
        );
        needs_flag(SHARED, "0", &program(top, &main));
    }
}

#[test]
fn a_function_with_one_use_may_change_after_it_has_run() {
    let cost = "def cost(n): return «1¦2»";
    for (top, value) in [
        (cost, "cost(n)"),
        (cost, "sum(map(cost, [n]))"),
        (cost, "sum(cost(it) for it in [n])"),
        (&format!("{cost}\ndef outer(n): return cost(n)\ndef unused(): cost(0)"), "outer(n)"),
        (&format!("{cost}\nCOSTS = {{0: cost, 1: cost}}"), "COSTS[n](n)"),
        (&format!("import functools\n@functools.cache\n{cost}"), "cost(n)"),
        (&format!("def same(f): return lambda n: f(n)\n@same\n{cost}"), "cost(n)"),
        (
            "import dataclasses\n@dataclasses.dataclass\nclass It:\n    n: int\n    def cost(self): return «1¦2»",
            "It(n).cost()",
        ),
        ("def cost(n, each=«1¦2»): return each", "cost(n)"),
        ("", "max([1, 2], key=lambda it: «-it¦it»)"),
    ] {
        let main = format!(
            "total = 0; for n in 0, 1:;   n and sleep(0);   total += {value}; return total"
        );
        accepts("3", &program(top, &main));
    }
}

#[test]
fn a_function_that_is_defined_elsewhere_may_get_other_defaults() {
    let main = "k = 500; «def f(k=k): return k; k = 50000¦k = 50000; def f(k=k): return k»; sleep(0); return f()«¦ // 100»";
    let outcome = crate::examples::corrected(&program("", main), false);
    assert!(outcome.as_ref().is_err_and(|it| it.contains("may have run")), "{outcome:?}");
}

#[test]
fn a_package_that_looks_at_the_list_of_modules_is_no_second_use() {
    let main = "total = 0; for n in 0, 1:;   n and sleep(0);   installed.look();   total += «1¦2»; return total";
    let installed = "import sys\ndef look(): return 'json' in sys.modules";
    accepts("3", &format!("{}\n# installed.py\n{installed}", program("import installed", main)));
}
