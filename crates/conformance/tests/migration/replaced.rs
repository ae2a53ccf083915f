//! An agent never runs on in code, or with a default, that the correction has replaced.

use crate::examples::{gives, program, refuses};

const CARRIERS: &str = "def road(): return sleep(0) or 10\ndef rail(): return sleep(0) or 20
class Road:\n    def charge(self): return sleep(0) or 10
class Rail:\n    def charge(self): return sleep(0) or 20";

#[test]
fn what_a_name_or_a_key_led_to_is_not_used_once_it_leads_elsewhere() {
    for (top, main) in [
        ("IT = «Road¦Rail»()", "IT.charge()"),
        ("class Cold(«Road¦Rail»): pass", "Cold().charge()"),
        ("ALL = {'rail': «Road¦Rail»}", "ALL['rail']().charge()"),
        ("ALL = {'rail': «Road¦Rail»}", "it = ALL['rail'](); sleep(0); it.charge()"),
        ("ALL = [«road¦rail»]", "ALL[0]()"),
        ("ALL = {'road': road«¦, 'rail': rail»}", "ALL.get('rail', road)()"),
        ("ALL = {'road': road«¦, 'rail': rail»}", "(ALL.get('rail') or ALL['road'])()"),
        ("ALL = {«'rail': road¦»}", "ALL.get('rail', rail)()"),
        ("usual = «road¦rail»", "it = [usual]; sleep(0); it[0]()"),
        ("«¦@lambda f: rail»\ndef price(): return 1", "it = price; sleep(0); it()"),
        ("«¦@lambda f: lambda: [2]»\ndef prices(): yield 1", "for _ in prices(): sleep(0)"),
        ("import parts, installed\ntariff = «parts¦installed»", "tariff.charge()"),
    ] {
        let files = "\n# parts.py\ndef charge(): sleep(0)\n# installed.py\ndef charge(): sleep(0)";
        refuses("", &(program(&format!("{CARRIERS}\n{top}"), main) + files));
    }
}

#[test]
fn a_name_or_a_key_that_the_agent_has_not_used_may_lead_elsewhere() {
    for (top, main) in [
        ("IT = «Road¦Rail»()", "print(IT); return Road().charge()"),
        ("Usual = «Road¦Rail»", "return Road().charge()"),
        ("usual = «road¦rail»", "it = road; sleep(0); return it()"),
        ("ALL = {'road': road«¦, 'rail': rail»}", "return ALL['road']()"),
        ("ALL = [road«¦, rail»]", "return ALL[0]()"),
    ] {
        gives("10", &program(&format!("{CARRIERS}\n{top}"), main));
    }
}

#[test]
fn a_method_that_has_been_looked_up_does_not_miss_a_new_override() {
    for (method, main) in [
        ("price", "it = Cold().price; sleep(0); it()"),
        ("price", "Cold().price(sleep(0))"),
        ("__exit__", "with Cold(): sleep(0)"),
    ] {
        let top = format!(
            "class Base:\n    def price(*_): pass\n    def __enter__(_): pass\n    def __exit__(*_): pass
class Cold(Base):\n    «pass¦def {method}(*_): return 2»"
        );
        refuses("overrides this method in `Cold`", &program(&top, main));
        gives("null", &program(&top, &main.replace("Cold", "Base")));
    }
}

#[test]
fn a_call_under_way_does_not_keep_a_default_that_is_corrected() {
    let gross = "def gross(net, vat=«2¦20»): return sleep(0) or net + vat";
    let till = "class Till:\n    def gross(self, *, vat=«2¦20»): return sleep(0) or 100 + vat";
    for (top, main) in [
        (gross, "gross(100)"),
        ("", &format!("{gross}; gross(100)")),
        (till, "Till().gross()"),
        ("VAT = «2¦20»\ndef rates(vat=VAT): yield vat", "it = rates(); sleep(0); next(it)"),
    ] {
        refuses("`vat` may have come from the defaults", &program(top, main));
    }
    refuses("from the defaults", "def main(vat=«2¦20»): return sleep(0) or vat");
    for call in ["gross(100, 2)", "gross(100, vat=2)", "gross(*[99, 3])", "Till().gross(vat=2)"] {
        gives("102", &program(&format!("{gross}\n{till}"), &format!("return {call}")));
    }
}

#[test]
fn a_default_counts_however_the_call_has_come_by_it_or_used_it() {
    let base =
        "class Base:\n    def __init__(self, at=0, vat=«2¦20»): at and sleep(0); self.vat = vat
    def gross(self, vat=«2¦20»): return sleep(0) or 100 + vat\nclass Till(Base): pass";
    for body in [
        "vat = str(vat); sleep(0); return vat",
        "vat -= 1; sleep(0); return vat",
        "rate = vat / 100; sleep(0); return rate",
        "def less():;   nonlocal vat;   vat -= 1; less(); sleep(0); return vat",
    ] {
        let top = format!("def gross(vat=«2¦20»):; {body}").replace("; ", "\n    ");
        refuses("`vat` may have come from the defaults", &program(&top, "gross()"));
        gives("null", &program(&top, "gross(2)"));
        gives("null", &program(&top, "[gross][0](2)"));
    }
    for main in [
        "it = Till(); Base.gross(it)",
        "it = Till(); type(it).gross(it)",
        "Base.gross(Till())",
        "for it in [Base]: it.gross(Till())",
        "it = Till(); Base.__init__(it, 1)",
    ] {
        refuses("`vat` may have come from the defaults", &program(base, main));
    }
    for call in [
        "Base.gross(it, 2)",
        "it.gross(+it.vat)",
        "Till().gross(+it.vat)",
        "[it][0].gross(2)",
        "100 + Till(1, 2).vat",
    ] {
        gives("102", &program(base, &format!("it = Till(); return {call}")));
    }
}

#[test]
fn a_call_under_way_does_not_keep_an_argument_of_a_corrected_partial() {
    let top = "from functools import *\ndef gross(vat): return sleep(0) or vat\ndef rates(vat): yield vat
by_name, by_position = partial(gross, vat=«2¦20»), partial(gross, «2¦20»)\nlazy, same = partial(rates, «2¦20»), partial(gross, 2)
class Till:\n    def gross(self, vat): return sleep(0) or vat\n    usual = partialmethod(gross, «2¦20»)";
    for main in ["by_name()", "by_position()", "for _ in lazy(): sleep(0)", "Till().usual()"] {
        refuses("a `partial` that the new code changes", &program(top, main));
    }
    for main in ["return gross(2), by_name()", "return same(), by_name()"] {
        gives("[2,20]", &program(top, main));
    }
}

#[test]
fn an_argument_does_not_stay_in_a_parameter_that_has_moved() {
    let top = "def less(«a, b=1¦b, a=1»): return sleep(0) or a - b
def more(a, «¦c=0, »b=1): return sleep(0) or a + b";
    for call in ["less(9, 2)", "less(*[9, 2])", "more(5, 2)"] {
        refuses("", &program(top, call));
    }
    gives("7", &program(top, "return more(5, b=2)"));
    gives("7", &program(top, "return more(6)"));
}

#[test]
fn a_dataclass_does_not_keep_a_field_that_the_new_class_would_fill_otherwise() {
    let with = |fields: &str, arguments: &str| {
        let top = format!("import dataclasses\n@dataclasses.dataclass\nclass Order: {fields}");
        program(&top, &format!("it = Order({arguments}); sleep(0); return it.qty"))
    };
    let (default, order) = ("qty: int = «1¦2»", "«qty: int; cents: int¦cents: int; qty: int»");
    refuses("by its default", &with(default, ""));
    gives("3", &with(default, "3"));
    for arguments in ["1990, 3", "*[1990, 3]"] {
        refuses("by its position", &with(order, arguments));
    }
    for arguments in ["qty=3, cents=1990", "«3, 1990¦1990, 3»", "**dict(qty=3, cents=1990)"] {
        gives("3", &with(order, arguments));
    }
}
