//! Corrections that move a call to another branch, a statement past the wait, or state to another home.

use crate::examples::{gives, program, refuses};

const BOOKS: &str = "LOG = []\nrefund, qty, kind = False, 5, 'sale'";

#[test]
fn a_frame_never_goes_on_in_a_branch_that_it_did_not_take() {
    for test in [
        "«not refund¦refund»",
        "qty «> 0¦<= 0»",
        "qty «> 0¦< 1»",
        "kind == '«sale¦refund»'",
        "«qty and not refund¦refund or not qty»",
    ] {
        let main = format!(
            "if {test}:;   print();   sleep(0);   print();   return «-5¦5»; else:;   print();   sleep(0);   print();   return «5¦-5»"
        );
        refuses("may have run", &program(BOOKS, &main));
    }
    for main in [
        "if refund: return «None¦sleep(0) or 5»; «sleep(0); return -5¦return charge()\ndef charge():; sleep(0); return -5»",
        "if refund:;   sleep(«1¦0»);   return 5; «sleep(0)¦sleep(0 * qty)»; return -5",
        "«¦if refund:;   sleep(0);   return 5; »«sleep(0); return 5¦sleep(0); return -5»",
    ] {
        refuses("", &program(BOOKS, main));
    }
}

#[test]
fn a_condition_may_be_corrected_if_no_other_branch_could_be_meant() {
    for main in [
        "«¦if not qty: return 0; »sleep(0); return «4¦5»",
        "«¦if not qty: return 0; »sleep(0); «if not qty: return 0; ¦»return 5",
        "«¦if refund:;   sleep(1);   return 0; »sleep(0); return «4¦5»",
        "if «qty¦int(qty)» > 0:;   sleep(0);   return «4¦5»; else:;   sleep(0);   return 0",
        "if refund:;   sleep(0);   print();   return «5¦4»; else:;   sleep(0);   print();   return «4¦5»",
        "«if not refund:;   sleep(0);   return 5¦if refund: return; sleep(0); return 5»",
    ] {
        gives("5", &program(BOOKS, main));
    }
}

#[test]
fn a_statement_does_not_pass_the_wait_by_way_of_another_function() {
    for (top, main) in [
        (
            "def ship(key):\n    sleep(0)\n    «LOG.append(key)¦»",
            "key = 1; «¦LOG.append(key); »ship(key)",
        ),
        (
            "def ship(n):\n    sleep(0)\n    «¦LOG.append(n)»",
            "key = 1; «LOG.append(key); ¦»ship(key)",
        ),
        ("def book(n): LOG.append(n)", "«LOG.append(5); ¦»sleep(0)«¦; book(5)»"),
        (
            "def load(): «LOG.append(5)¦pass»\ndef unload(): «pass¦LOG.append(5)»",
            "load(); sleep(0); unload()",
        ),
        ("def ship():\n    sleep(0)\n    return «LOG.append(5)¦0»", "«¦LOG.append(5); »ship()"),
        (
            "def stops():\n    yield\n    «LOG.append(5)¦»",
            "«¦LOG.append(5); »for _ in stops(): sleep(0)",
        ),
        ("", "«LOG.append(qty); ¦»print(); sleep(0)«¦; LOG.append(int(qty))»"),
        ("", "LOG.append(«-qty¦int(qty)»); sleep(0); LOG.append(«qty¦-int(qty)»)"),
    ] {
        refuses("may have run", &program(&format!("{BOOKS}\n{top}"), main));
    }
}

#[test]
fn one_fix_may_be_made_on_both_sides_of_the_wait() {
    for main in [
        "LOG.append(-«qty¦int(qty)»); sleep(0); LOG.append(«qty¦int(qty)»)",
        "«LOG.append¦book»(-qty); sleep(0); «LOG.append¦book»(qty)",
        "book(-5); print('«leaving¦Leaving»'); sleep(0); print('«arived¦arrived»'); book(5)",
        "first = abs(qty); book(-first); sleep(0); «¦second = abs(qty); book(second)»",
    ] {
        let top = format!("{BOOKS}\ndef book(n): LOG.append(«n¦+n»)");
        gives("[-5,5]", &program(&top, &format!("{main}; return LOG")));
    }
}

#[test]
fn a_new_line_that_resembles_an_old_one_is_no_renaming() {
    for (old, new) in [("origin", "target"), ("Trip.origin", "Trip.target")] {
        let main =
            format!("{old} = len('a'); sleep(0); «¦{new} = len('a'); »return {old}«¦ + {new}»");
        gives("2", &program("class Trip: pass", &main));
    }
}

#[test]
fn a_total_that_moves_to_another_home_is_not_reset() {
    let homes =
        ["own", "total", "trip.total", "Trip.count", "Bill.count", "parts.total", "SUMS['total']"];
    let top = "import parts\ntotal, SUMS = 0, {'total': 0}\nclass Trip: total = count = 0\nclass Bill: count = 0";
    for was in homes {
        for is in homes {
            let first = |home| if home == "own" { "own = 0" } else { "pass" };
            let main = format!(
                "global total; trip = Trip(); «{}¦{}»; «{was}¦{is}» += 5; sleep(0); return «{was}¦{is}»",
                first(was),
                first(is)
            );
            let source = program(top, &main) + "\n# parts.py\ntotal = 0";
            if was == is { gives("5", &source) } else { refuses("", &source) }
        }
    }
}

#[test]
fn an_attribute_is_not_left_behind_by_another_class_or_by_a_property() {
    refuses(
        "",
        &program(
            "class Trip: «cost = 0¦pass»\nclass Bill: «pass¦cost = 0»",
            "both = Trip(), Bill(); both[«0¦1»].cost += 5; sleep(0); return both[«0¦1»].cost",
        ),
    );
    let main = "trip = Trip(); «trip¦Trip».cost += 5; sleep(0); return «trip¦Trip».cost";
    refuses("may have run", &program("class Trip: cost = 0", main));
    let property =
        "_qty = 0; qty = property(lambda it: it._qty, lambda it, to: setattr(it, '_qty', to))";
    refuses(
        "may have run",
        &program(
            &format!("class Line:\n    «¦{property}»\n    def __init__(self): self.qty = 5"),
            "line = Line(); sleep(0); return line.qty",
        ),
    );
}

#[test]
fn a_variable_may_be_dropped_beside_a_store_that_is_yet_to_run() {
    gives("[5]", &program(BOOKS, "«n = qty; ¦»sleep(0); «return [n]¦LOG.append(qty); return LOG»"));
}

#[test]
fn a_loop_over_a_tuple_is_not_confused_by_an_equal_one() {
    for (stops, result) in [("A", "[1,2]"), ("(1, 2)", "[1,2]"), ("B", "[1,2,3]")] {
        let main = format!("return [sleep(0) or it for it in {stops}]");
        gives(result, &program("A = (1, 2)\nB = (1, 2«¦, 3»)", &main));
    }
}

#[test]
fn a_message_may_give_way_to_another_on_the_other_side_of_the_wait() {
    let top =
        "import logging\nLOG, BOOKED = logging.getLogger('job'), []\ndef book(n): BOOKED.append(n)";
    for (say, what) in [
        ("print", "n"),
        ("print", "len(BOOKED), n.real"),
        ("LOG.info", "n"),
        ("logging.debug", "str(n)"),
    ] {
        let main = format!(
            "for n in 1, 2:;   «{say}('to %s', {what})¦»;   sleep(0);   «¦{say}('at %s', {what})»; return 1"
        );
        gives("1", &program(top, &main));
    }
    for (before, after) in
        [("print('to', book(1))", "print('at', book(1))"), ("print(1)", "print(1)")]
    {
        refuses("may have run", &program(top, &format!("«{before}; ¦»sleep(0)«¦; {after}»")));
    }
}
