//! What an agent has stored must be where the new code looks for it. Corrections that only resemble a renaming still work.

use crate::examples::{gives, program, refuses};

#[test]
fn a_value_that_may_have_been_set_back_does_not_take_a_new_first_value() {
    for (top, before) in [
        ("fee = «0¦5»", "global fee; fee = 9; fee = 0"),
        ("fee = «0¦5»\ndef waive(to):\n    global fee\n    fee = to", "waive(0)"),
        (
            "fee = «0¦5»\nclass Till:\n    def waive(self):\n        global fee\n        fee = 0\nTILLS = [Till()]",
            "TILLS[0].waive()",
        ),
        ("FEES = {'post': «0¦5»}", "FEES['post'] = 0"),
        ("FEES = {'post': «0¦5»}", "fees = FEES; for it in fees: fees[it] = 0"),
        ("FEES = {'post': «0¦5»}", "FEES.update(post=0)"),
        ("FEES = collections.Counter(post=«1¦5»)", "FEES['post'] = 1"),
        ("OPEN = {'a'«, 'b'¦»}", "OPEN.add('c'); OPEN.add('b')"),
        ("class Fees: post = «0¦5»", "Fees.post = 0"),
        ("class Fees: pass\nFEES = Fees()\nFEES.post = «0¦5»", "FEES.post = 0"),
    ] {
        refuses("it may have assigned", &program(top, &format!("{before}; sleep(0)")));
    }
    refuses(
        "may have assigned `fee` (job.py, line 5)",
        &(program("import parts", "parts.fee = 0; sleep(0)") + "\n# parts.py\nfee = «0¦5»"),
    );
}

#[test]
fn a_first_value_that_cannot_have_been_set_back_is_corrected() {
    let top = "fee = «0¦5»\nFEES, SEEN = {'post': «0¦5»}, {}\ndef waive():\n    global fee\n    sleep(0)\n    due, fee = fee, 0\n    return due";
    for main in [
        "sleep(0); return waive()",
        "return waive()",
        "global fee; fee += 2; fee -= 2; sleep(0); return fee",
        "global fee; if not FEES: fee = 9; sleep(0); return fee",
        "FEES['air'] = 0; SEEN[str(1)] = 0; sleep(0); return FEES['post']",
    ] {
        gives("5", &program(top, main));
    }
}

#[test]
fn a_value_is_not_left_under_a_renamed_key() {
    let top = "SUMS, KEY = collections.Counter(), 'other'\ndef bump(sums, key): sums[key] = 5";
    for before in [
        "sums = {«'qty': 5¦'count': int('5')»}",
        "sums = {«'qty': 5¦'count': 5, 'qty': 0»}",
        "sums = {'«qty¦cents»': 5, '«cents¦qty»': 7}",
        "sums = dict(«qty¦count»=5)",
        "sums = dict.fromkeys(('«qty¦count»', 'cents'), 5)",
        "sums = {it: 5 for it in ['«qty¦count»', KEY]}",
        "row = {'qty': 5}; SUMS['«qty¦count»'] += row.pop('qty')",
        "SUMS['«qty¦count»', KEY] += 5",
        "SUMS[f'«qty¦count»/{KEY}'] += 5",
        "sums = {}; sums.setdefault('«qty¦count»', []).append(5)",
        "sums = collections.defaultdict(list); sums['«qty¦count»'].append(5)",
        "bump(SUMS, '«qty¦count»')",
        "done = set(); done.add('«qty¦count»')",
    ] {
        refuses(
            "may have run",
            &program(top, &format!("{before}; sleep(0); return SUMS['«qty¦count»']")),
        );
    }
    let main = "sums = dict(EMPTY); sleep(0); return sums['«qty¦count»']";
    refuses("may have run", &program("EMPTY = {'«qty¦count»': 0}", main));
}

#[test]
fn a_renaming_is_found_although_its_lines_are_rewritten_too() {
    let top = "A, B = [], []\nclass Two:\n    x = y = 0\n    def __init__(self): self.a, self.b = [], []\ndef put(to, it): to.append(it)";
    for (before, after) in [
        ("«A.append(5)¦B.extend([5])»", "«A¦list(B)»"),
        ("«A.append(5)¦B.extend([5]); A.clear()»", "«A¦list(B)»"),
        ("«put(A, 5)¦put(B, int(5))»", "«A¦list(B)»"),
        ("«A.append(5); B.append(6)¦B.extend([5]); A.extend([6])»", "A, B"),
        ("if put: «A¦B».append(5); else: «B¦A».append(5)", "A, B"),
        ("a = 0; b = 0; «a += 5; b += 7¦b = b + 5; a = a + 7»", "«a - b¦b - a»"),
        ("a = []; b = []; «a.append(5)¦b.append(+5)»", "a, b"),
        ("a = b = 0; def add():;   nonlocal a, b;   «a += 5¦b += int(5)»; add()", "a, b"),
        ("it = Two(); it.«a.append(5)¦b.append(+5)»", "it.«a¦b»"),
        ("Two.«x += 5¦y += int(5)»", "Two.x, Two.y"),
        ("it = Two(); it.«c = 5¦d = int(5)»", "vars(it)"),
    ] {
        refuses("may have run", &program(top, &format!("{before}; sleep(0); return {after}")));
    }
    refuses(
        "by its position",
        &program("def less(«a, b¦b, a»): return sleep(0) or «a - b¦b - a»", "return less(9, 2)"),
    );
}

#[test]
fn the_usual_corrections_of_a_loop_are_not_taken_for_renamings() {
    let top = "SUMS, BAD, RATES = collections.Counter(), [], {'a': 1}";
    for fix in [
        "total += «row['qty']¦int(row['qty'])»",
        "total += «row['qty']¦row.get('qty', row.get('count'))»",
        "total += row['«qty¦count»']",
        "«total += row['qty']¦qty = int(row['qty']); total += qty»",
        "«total = total + row['qty']¦if not row: BAD.append(row); else: total += row['qty']»",
        "total += 2; «SUMS['a'] = SUMS['a'] + 1¦rate = RATES['a']; SUMS['a'] += rate»",
        "total += 2; «SUMS['ok'] += 1¦if not row: SUMS['bad'] += 1; else: SUMS['ok'] += 1»",
        "total += 2; «found.append(row)¦if not row: BAD.append(row); else: found.append(dict(row))»",
        "total += 2; found.append({«'qty': total¦'unit': 'kg', 'qty': int(total)»})",
        "total += 2; found.append({«'qty': total, 'n': n¦'n': n, 'qty': total»})",
        "total += 2; print('«seen¦counted»', row«['qty']¦»)",
    ] {
        let round = format!("if n: sleep(0); {fix}").replace("; ", ";   ");
        let rows = "[{'qty': 2, 'count': 2}] * 2";
        let main = format!(
            "total, found = 0, []; for n, row in enumerate({rows}):;   {round}; return [total, found, SUMS][0]"
        );
        gives("4", &program(top, &main));
    }
}

#[test]
fn a_line_that_cannot_have_stored_anything_may_take_another_name() {
    let top = "COLUMN = '«qty¦count»'\ndef book(row): return row['count']
class Audit:\n    def __init__(self): self.n, self.bad = 0, []\n    def summary(self): return {'«qty¦count»': 1}";
    for (fix, end) in [
        ("sums['«qty¦bad»'].append(n)", "sums['bad']"),
        ("«seen¦bad».append(n)", "bad + list(seen)"),
        ("audit.«n¦bad».append(n)", "audit.bad"),
        ("bad.append(book({'«qty¦count»': n}))", "bad"),
        ("print('«qty¦count»', n)", "[n]"),
        ("row = {'at': 0, 'qty': «n¦int(n)} if n else {'at': 0, 'raw': n»}", "[row['qty']]"),
        ("pass", "[dict(count=1)[COLUMN]]"),
        ("pass", "[audit.summary()['count']]"),
    ] {
        let main = format!(
            "sums, seen, bad, audit = {{'qty': 0, 'bad': []}}, set(), [], Audit(); for n in 0, 1:;   if n: sleep(0);   if n: {fix}; return {end}"
        );
        gives("[1]", &program(top, &main));
    }
    let top = "KEY = '«qty¦count»'\ndef empty(): return {KEY: 0}\nEMPTY = empty()";
    refuses("may have run", &program(top, "sums = dict(EMPTY); sleep(0); return sums[KEY]"));
}

#[test]
fn a_store_in_another_object_does_not_block_a_corrected_setting() {
    let top = "import parts\nSTATE = {'batch': «0¦5», 'n': 0}
class Config:\n    def __init__(self): self.batch, self.n = «0¦5», 0\n    def rebatch(self, n): self.batch = n\nCONFIG = Config()";
    for main in [
        "it = Config(); it.limit = len('a'); sleep(0); return parts.limit",
        "seen = {}; STATE['n'] += 1; seen[str(1)] = len('a'); sleep(0); return STATE['batch']",
        "CONFIG.n += 1; sleep(0); return CONFIG.batch",
    ] {
        gives("5", &(program(top, main) + "\n# parts.py\nlimit = «0¦5»"));
    }
    for main in [
        "it = STATE if STATE else {}; it['batch'] = 0",
        "it = [STATE]; it[0]['batch'] = 0",
        "CONFIG.rebatch(0)",
    ] {
        refuses("it may have assigned", &program(top, &format!("{main}; sleep(0)")));
    }
}

#[test]
fn a_function_counts_as_run_however_it_may_have_been_reached() {
    let checks = "class Check: pass\nclass Short(Check):\n    def on_bolts(self): note()";
    for (top, parameters, call) in [
        ("", "report=note", "report()"),
        ("", "", "globals()['no' + 'te']()"),
        (checks, "", "Check.__subclasses__()[0]().on_bolts()"),
        (checks, "sku='bolts'", "getattr(Short(), 'on_' + sku)()"),
        (
            "import logging\nclass Notes(logging.Handler):\n    def emit(self, _): note()\nlogging.root.addHandler(Notes())",
            "",
            "logging.root.handlers[0].handle(None)",
        ),
        ("class Tee:\n    def write(self, _): note()", "", "print(file=Tee())"),
        ("def after(first): return lambda f: lambda: first() or f()\n@after(note)", "", "pass"),
    ] {
        let top = format!(
            "«A, B¦C, A» = [], []\ndef note(): «A¦C».append(5)\n{top}\ndef tour({parameters}):\n    {call}\n    sleep(0)"
        );
        refuses("may have run", &program(&top, "tour()"));
    }
}

#[test]
fn a_renaming_is_found_although_a_new_use_of_the_name_resembles_the_old() {
    let main = "«¦B.extend([5]); »A.append(«5¦1»); sleep(0); return «A¦B»";
    refuses("may have run", &program("A, B = [], []", main));
    refuses("may have run", &program("A, B = [], []", &main.replace("¦B»", "¦sorted(B)»")));
    refuses("may have run", &program("", &format!("A, B = [], []; {main}")));
}

#[test]
fn a_value_is_not_left_under_a_renumbered_key() {
    for (before, after) in [
        ("sums = {«1¦2»: 5}", "sums.get(«1¦2», 0)"),
        ("sums = {}; sums[Kind.«NET¦VAT»] = 5", "sums[Kind.«NET¦VAT»]"),
        ("SUMS[QTY] = 5", "SUMS[QTY]"),
        ("SUMS[«0¦1»] += 5", "SUMS[«0¦1»]"),
        ("all = [[], []]; all[«0¦1»].append(5)", "all[«0¦1»]"),
        ("row = («3, 1990¦1990, 3»)", "row[«0¦1»]"),
        ("rows = [(«qty, cents¦cents, qty»)]", "[a for «a, b¦b, a» in rows]"),
        ("row = [«¦'kg', »qty, cents]", "row[«0¦1»], row[«1¦2»]"),
    ] {
        let main = format!("qty, cents = 3, 1990; {before}; sleep(0); return {after}");
        let top = "import enum\nSUMS, QTY, Kind = [0, 0], «0¦1», enum.Enum('Kind', 'NET VAT')";
        refuses("may have run", &program(top, &main));
    }
    for main in [
        "it = [3, 3]; row = «it[0], it[1]¦it[1], it[0]»; sleep(0); return max(row)",
        "row = qty, 9; sleep(0); return row[«1¦0»]",
        "all = [1, 2]; sleep(0); row = «qty, 9¦9, qty»; return row[«0¦1»]",
    ] {
        gives("3", &program("qty = 3", main));
    }
}

#[test]
fn a_line_that_follows_the_wait_has_not_run_in_a_loops_first_round() {
    let main = |head: &str, wait: &str| {
        program("", &format!("a, b = [], []; {head}:;   {wait};   «a¦b».append(n); return «a¦b»"))
    };
    for head in [
        "for n in 0, 1",
        "for n in range(2)",
        "for _, n in enumerate([0, 1])",
        "for n, _ in {0: 0, 1: 0}.items()",
    ] {
        gives("[0,1]", &main(head, "sleep(0)"));
        refuses("may have run", &main(head, "if n: sleep(0)"));
    }
    refuses("may have run", &main("for n in range(-1, 2)", "if not n: sleep(0)"));
    for outer in ["for m in 0, 1", "m = -1; while (m := m + 1) < 2"] {
        refuses("may have run", &main(&format!("{outer}:;  for n in 0, 1"), "if m: sleep(0)"));
    }
}

#[test]
fn one_branch_may_store_elsewhere_if_another_still_stores_under_the_name() {
    let main = "found, missing = [], []; for n in 1, 0:;   n or sleep(0);   if n: found.append(n);   else: «found.append('a' + n)¦missing.append(n)»; return";
    gives("[[1],[0]]", &program("", &format!("{main} found, missing")));
    refuses("may have run", &program("", &format!("{main} «found¦missing»")));
}

#[test]
fn a_function_that_reads_a_qualified_name_is_checked_as_any_other() {
    let main = "print(main.__qualname__); «A¦B».append(5); sleep(0); return «A¦B»";
    refuses("may have run", &program("A, B = [], []", main));
}

#[test]
fn a_renaming_is_found_although_the_old_name_is_still_stored_alike_and_read() {
    let main = "«¦B.extend([5]); »A.append(«5¦1»); sleep(0); return «A¦B + A[:0]»";
    refuses("may have run", &program("A, B = [], []", main));
}
