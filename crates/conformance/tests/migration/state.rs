//! What becomes of an agent's data when a correction changes the top level, or the classes of that data.

use crate::examples::{gives, refuses};

#[test]
fn a_total_is_never_left_behind_under_its_old_name() {
    let main = "def main():\n    add(100)\n    sleep(0)\n    return add(5)\n";
    let tally = |name: &str| {
        format!("{name} = 0\ndef add(n):\n    global {name}\n    {name} += n\n    return {name}\n")
    };
    let total = tally("total");
    refuses("may have run", &(tally("«total¦net»") + main));
    refuses("may have run", &format!("«¦total = 0»\n{}{main}", tally("«total¦net»")));
    refuses(
        "may have run",
        &format!("«{total}¦from parts import add, total\n»{main}# parts.py\n{total}"),
    );
    refuses("may have run", &format!("«from parts import add\n¦{total}»{main}# parts.py\n{total}"));
    refuses("another first value", &(total.replace("= 0", "= «0¦10»") + main));
    gives("5", &format!("«{total}¦def add(n): return n\n»{main}"));
    refuses(
        "assigned `limit`",
        "import parts\ndef main():\n    parts.limit = 5\n    sleep(0)\n    return parts.limit\n# parts.py\n«¦limit = 0»",
    );
}

#[test]
fn a_first_value_that_the_agent_has_not_replaced_is_corrected() {
    gives(
        "5",
        "total = «'0'¦0»\ndef main():\n    global total\n    sleep(0)\n    total += 5\n    return total",
    );
}

#[test]
fn what_was_added_to_one_object_stays_in_it() {
    let main = "\ndef main():\n    ALL[1].append(100)\n    sleep(0)\n    return [ALL[1], ALL[2]]";
    gives("[[100],[]]", &format!("ALL = {{1: [], 2: []}}\nUSUAL = ALL[«1¦2»]{main}"));
    gives("[[100],[]]", &format!("ALL = {{«1: [], 2: []¦2: [], 1: []»}}{main}"));
    gives("[[100],[]]", &format!("ALL = [[], [], []«¦, []»]{main}"));
    gives("[[100],[]]", &format!("ALL = [«'a'¦'b'», [], []]{main}"));
    refuses("a part of `ALL`", &format!("ALL = [«¦'new', »[], [], []]{main}"));
    refuses("`SAME`", &format!("SAME = []\nALL = {{1: «SAME¦[]», 2: []}}{main}"));
}

#[test]
fn changes_of_both_sides_are_merged_by_key_or_refused() {
    let program = |top: &str, change: &str| {
        format!("IT = {top}\ndef main():\n    {change}\n    sleep(0)\n    return sorted(IT)")
    };
    gives("[1,2,3]", &program("{1«¦, 2»}", "IT.add(3)"));
    gives("[2,3]", &program("{«1¦2»: 0}", "IT[3] = 0"));
    refuses(
        "both it and the new code have changed `a` in `IT`",
        &program("{'a': «1¦2»}", "IT['a'] += 1"),
    );
    refuses("both it and the new code", &program("{1: 0«¦, 2: 0»}", "IT.clear()"));
    refuses("both it and the new code", &program("[1«¦, 2»]", "IT.pop()"));
}

#[test]
fn a_named_tuples_fields_keep_their_values() {
    let program = |fields: &str| {
        format!(
            "import collections\nLine = collections.namedtuple('Line', «'qty cents'¦{fields}»)
def main():\n    line = Line(qty=3, cents=1990)\n    sleep(0)\n    return [line.qty, line]"
        )
    };
    refuses("were (qty, cents), and are now (cents, qty)", &program("'cents qty'"));
    refuses("are now (qty, cents, unit)", &program("'qty cents unit'"));
    gives("[3,[3,1990,1]]", &program("'qty cents unit', defaults=[1]"));
}

#[test]
fn a_class_with_a_counter_takes_the_whole_correction() {
    gives(
        "[120,1]",
        "
class Invoice:
    made, VAT = 0, «17¦20»
    def __init__(self): Invoice.made += 1
    «¦def gross(self): return 100 + self.VAT»
def main():
    invoice = Invoice()
    sleep(0)
    return [invoice.gross(), Invoice.made]
",
    );
}

#[test]
fn a_counter_that_a_subclass_has_taken_over_is_not_left_behind() {
    refuses(
        "may have run",
        "class Freight: «made¦count» = 0\nclass Express(Freight): pass\ndef main():\n    Express.«made¦count» += 1\n    sleep(0)",
    );
}

#[test]
fn one_object_never_becomes_two() {
    let main = "\ndef visit(totals):\n    sleep(0)\n    totals['vat'] += 20\ndef main():\n    visit(TOTALS)\n    return TOTALS";
    gives(r#"{"vat":20}"#, &format!("TOTALS = {{«¦'vat': 0»}}{main}"));
    refuses(
        "another type",
        &format!("import collections\nTOTALS = «{{}}¦collections.Counter()»{main}"),
    );
}

#[test]
fn a_variable_keeps_a_value_that_came_from_a_constant() {
    let program = |constant: &str| {
        format!(
            "import dataclasses, decimal, fractions, pathlib
@dataclasses.dataclass(frozen=True)
class Money: cents: int
IT = {constant}
def main():\n    it, _ = IT, str(IT)\n    sleep(0)\n    return [str(it), str(IT)]"
        )
    };
    for constant in [
        "«1¦2»",
        "decimal.Decimal(«1¦2»)",
        "fractions.Fraction(«1¦2»)",
        "pathlib.PurePath(«'1'¦'2'»)",
    ] {
        gives(r#"["1","2"]"#, &program(constant));
    }
    refuses("immutable record", &program("Money(«1¦2»)"));
}

#[test]
fn instances_that_have_exchanged_their_names_are_refused() {
    refuses(
        "`A`",
        "
class Account:
    def __init__(self, name): self.name, self.balance = name, 0
«A, B¦B, A» = Account('cash'), Account('bank')
def main():
    «A¦B».balance += 1
    sleep(0)
",
    );
}

#[test]
fn keys_are_hashed_as_the_new_code_says() {
    let program = |key: &str| {
        format!(
            "
class Sku:
    def __init__(self, name): self.name = name
    «¦def __eq__(self, other): return hash(self) == hash(other)
    def __hash__(self): return hash({key})»
def main():
    counts = {{Sku('a'): 1, Sku('A'): 2}}
    for sku in counts:
        sleep(0)
        counts[Sku(sku.name)] += 10
    return list(counts.values())"
        )
    };
    gives("[11,12]", &program("self.name"));
    refuses("two of which are equal", &program("self.name.lower()"));
    refuses("cannot hash (AttributeError", &program("self.code"));
    refuses("cannot hash (BudgetExceeded", &program("sum(n for n in range(10**12))"));
    refuses("needs a place", &program("sleep(1)"));
}

#[test]
fn the_librarys_caches_and_registries_hide_no_correction() {
    gives(
        "[true,true,true,true]",
        "
import abc, logging, re, typing
«¦import fractions, ipaddress; re.compile('a', re.I | re.M); typing.Optional[int]»
LOG = logging.getLogger('job')
LOG.setLevel(«'ERROR'¦'INFO'»)
class Shape(abc.ABC): pass
«¦Shape.register(int)»
def ask():
    import decimal
    re.compile('a', re.I | re.M), typing.Optional[int]
    return [LOG.isEnabledFor(20), logging.getLogger('job.part').isEnabledFor(20), isinstance(1, Shape)]
import decimal
def main():
    before = ask()
    sleep(0)
    return [not any(before), *ask()]
",
    );
}

#[test]
fn a_new_setting_of_the_library_takes_effect_or_is_refused() {
    let main = "\ndef main():\n    decimal.Decimal(1) / 3\n    sleep(0)\n    return str(decimal.Decimal(1) / 3)";
    for constant in
        ["decimal.Decimal('0.2')", "decimal.Decimal(1) / 5", "decimal.getcontext().prec"]
    {
        gives(
            &format!("\"0.{}\"", "3".repeat(28)),
            &format!("import decimal\n«¦NEW = {constant}»{main}"),
        );
    }
    gives(r#""0.33""#, &format!("import decimal\ndecimal.getcontext().prec = «5¦2»{main}"));
    refuses(
        "both it and the new code",
        &format!("import decimal\n«¦decimal.getcontext().prec = 2»{main}"),
    );
}

#[test]
fn a_loop_goes_on_among_the_corrected_items() {
    let program = |route: &str| {
        format!(
            "ROUTE = «[1, 2, 3]¦{route}»\ndef main(): return [sleep(0) or stop for stop in ROUTE]"
        )
    };
    gives("[1,5,3,4]", &program("[1, 5, 3, 4]"));
    gives("[1,2,3]", &program("[9, 2, 3]"));
    gives("[1,2,3]", &program("[2, 3]"));
    refuses("in a loop over `ROUTE`", &program("[2, 1, 3]"));
}

#[test]
fn code_may_move_to_another_file() {
    let code = "class Item:\n    def cost(self):\n        sleep(0)\n        return 1\n";
    let fixed = code.replace('1', "2");
    gives(
        "2",
        &format!(
            "«{code}¦from parts import Item\n»def main(): return Item().cost()\n# parts.py\n{fixed}"
        ),
    );
}
