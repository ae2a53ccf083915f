//! Corrections in which a name or a position is kept, but may no longer mean the same thing.

use crate::examples::{gives, refuses};

#[test]
fn equal_buckets_keep_their_positions_only_if_all_else_does() {
    let program = |top: &str, net: &str| {
        format!(
            "{top}\nALL = [[], []«¦, []»]\ndef main():\n    ALL[{net}].append(100)\n    sleep(0)\n    return ALL[{net}]"
        )
    };
    gives("[100]", &program("KINDS = ['net', 'vat'«¦, 'duty'»]", "KINDS.index('net')"));
    for (top, net) in [
        ("KINDS = [«¦'duty', »'net', 'vat']", "KINDS.index('net')"),
        ("KINDS = ('vat', «¦'duty', »'net')", "KINDS.index('net')"),
        ("AT = {'net': «0¦1»}", "AT['net']"),
        ("NET = «0¦1»", "NET"),
        ("class At: NET = «0¦1»", "At.NET"),
        ("", "«0¦1»"),
        ("", "[«¦'duty', »'net', 'vat'].index('net')"),
    ] {
        refuses("a part of `ALL`", &program(top, net));
    }
}

#[test]
fn an_instance_must_have_the_fields_that_its_updated_package_needs() {
    let program = |class: &str, fields: &str| {
        format!(
            "from installed import Box\nclass Crate(Box): pass
def main():\n    box = {class}()\n    sleep(0)\n    return box.size()
# installed.py\nclass Box:\n    def size(self): return «1¦2»\n    def __init__(self):\n        {fields}"
        )
    };
    for class in ["Box", "Crate"] {
        refuses("fields differ", &program(class, "self.«_items__¦_children__» = []"));
        refuses("(`_unit`)", &program(class, "self._items = «¦self._unit = »1"));
        gives("2", &program(class, "self._items = «1¦self._unit = 1\n    _unit = 1»"));
        gives("2", &program(class, "self._items = 1"));
    }
}

#[test]
fn a_call_under_way_must_still_lead_to_its_function() {
    let program = |other: &str, running: &str| {
        format!(
            "def vat(f): return lambda: f() + 20\ndef rebate(f): return lambda: f() - 10
{other}\ndef handling(): return 10\n{running}\ndef freight():\n    sleep(0)\n    return 100
def main(): return [freight(), handling()]"
        )
    };
    for change in ["«@vat¦»", "«¦@vat»", "@«vat¦rebate»", "@vat«¦\n@rebate»", "@vat«\n@vat¦»"]
    {
        refuses("other decorators", &program("@vat", change));
    }
    gives("[120,10]", &program("«@vat¦»", "@vat"));
    let versions = "def one(): return sleep(0) or 1\ndef two(): return 2
handler = «one¦two»\nBY_KIND = {'a': handler}\ndef main(): return ";
    refuses("another function", &format!("{versions}handler()"));
    refuses("another function", &format!("{versions}BY_KIND['a']()"));
    gives("[1,2]", &format!("{versions}[one(), handler()]"));
}

#[test]
fn a_running_method_may_be_overridden_only_for_other_classes() {
    let classes = "class Job:\n    def run(self): return sleep(0) or 100
class Taxed(Job):\n    «pass¦def run(self): return super().run() + 20»\ndef main(): return ";
    refuses("overrides this method in `Taxed`", &format!("{classes}Taxed().run()"));
    gives("100", &format!("{classes}Job().run()"));
}

#[test]
fn state_is_not_left_under_a_name_that_is_used_again() {
    refuses(
        "may have run",
        "TOTALS = {}\n«¦BY_ITEM = {}»
def main():\n    «TOTALS¦BY_ITEM»['bolts'] = 500\n    sleep(0)\n    return «TOTALS¦BY_ITEM»",
    );
    refuses(
        "may have run",
        "A, B = {}, {}\ndef main():\n    «A¦B»['in'] = 1\n    sleep(0)\n    return «A¦B»",
    );
    refuses(
        "may have run",
        "A, B = [], []\ndef main():\n    «A.append(5)¦B.extend([5])»\n    sleep(0)\n    return «A¦B»",
    );
    refuses(
        "may have run",
        "def main():\n    «a, b¦b, a» = 100, 7\n    sleep(0)\n    return «a - b¦b - a»",
    );
    refuses(
        "may have run",
        "class Tally:\n    def __init__(self):\n        self.«count¦total» = 5\n        «¦self.count = 0»
def main():\n    tally = Tally()\n    sleep(0)\n    return tally.«count¦total»",
    );
}

#[test]
fn a_use_of_the_wrong_variable_can_be_corrected() {
    gives("-93", "def main():\n    a, b = 100, 7\n    sleep(0)\n    return «a - b¦b - a»");
    gives(
        "[2]",
        "A, B = [], []\ndef main():\n    A.append(1)\n    B.append(2)\n    sleep(0)\n    return «A¦B»",
    );
}

#[test]
fn a_closure_does_not_keep_a_default_that_is_corrected() {
    for parameters in ["net, vat=«2¦20»", "net, *, vat=«2¦20»", "net, vat«¦=20»"] {
        let gross = format!("    def gross({parameters}): return net + vat\n");
        refuses(
            "whose defaults",
            &format!("def main():\n{gross}    sleep(0)\n    return gross(100)"),
        );
        gives("120", &format!("def main():\n    sleep(0)\n{gross}    return gross(100)"));
    }
}
