//! Corrections as people make them. In a source, `«old¦new»` marks what changes. The agent is at its first sleep.

use waypoint_machine::Migration;

use crate::{build, finish_with, launch, step};

/// The old source is side 0.
pub fn version(both: &str, side: usize) -> String {
    both.split(['«', '»']).map(|part| part.split('¦').nth(side).unwrap_or(part)).collect()
}

pub fn corrected(both: &str, keeps_values: bool) -> Result<String, String> {
    let (old, new) = (build("job.py", &version(both, 0)), build("fixed.py", &version(both, 1)));
    let mut machine = launch(&old, "[]");
    assert_eq!(step(&mut machine), None);
    finish_with(
        &machine,
        &Migration::new(old, new.clone(), waypoint_compiler::statements)
            .keeping_values(keeps_values),
        &new,
    )
}

/// `; ` separates the lines of `main`.
pub fn program(top: &str, main: &str) -> String {
    format!("import collections\n{top}\ndef main():\n    {}", main.replace("; ", "\n    "))
}

/// Whether the reason is one that `--keep-values` lifts.
pub fn is_by_the_rule(reason: &str) -> bool {
    reason.contains("--keep-values")
}

#[track_caller]
fn assert_gives(result: &str, both: &str, keeps_values: bool) {
    let outcome = corrected(both, keeps_values).map(|it| it.replace(' ', ""));
    assert_eq!(outcome.as_deref(), Ok(result), "{both}");
}

/// Without `--keep-values`.
#[track_caller]
pub fn accepts(result: &str, both: &str) {
    assert_gives(result, both, false);
}

/// It is refused for this reason, and gives this result with `--keep-values`.
#[track_caller]
pub fn needs_flag(reason: &str, result: &str, both: &str) {
    let outcome = corrected(both, false);
    assert!(
        outcome.as_ref().is_err_and(|it| it.contains(reason) && is_by_the_rule(it)),
        "{outcome:?}\n{both}"
    );
    assert_gives(result, both, true);
}

/// For tests of how state is carried over. It has `--keep-values` only if a refusal asks for that.
#[track_caller]
pub fn gives(result: &str, both: &str) {
    assert_gives(result, both, corrected(both, false).is_err_and(|it| is_by_the_rule(&it)));
}

/// It is refused for this reason, at the latest once it has the `--keep-values` that a refusal asks for.
#[track_caller]
pub fn refuses(reason: &str, both: &str) {
    let outcome = match corrected(both, false) {
        Err(it) if is_by_the_rule(&it) && !it.contains(reason) => corrected(both, true),
        outcome => outcome,
    };
    assert!(outcome.as_ref().is_err_and(|it| it.contains(reason)), "{outcome:?}\n{both}");
}

#[test]
fn a_fix_may_be_in_any_function_on_the_stack() {
    gives(
        "[11,21,0]",
        "
«¦import re
def scale(n): return 10 * n»
def visit(n):
    «¦print('new')»
    sleep(0)
    return «n¦scale(n)»
def main():
    found = []
    for n in (1, 2):
        «found.append(visit(n))¦try:
            found.append(int(visit(n)) + 1)
            extra = 0
        except ValueError as error:
            raise»
    return found«¦ + [extra]»
",
    );
}

#[test]
fn closures_generators_and_instances_get_the_new_code_and_keep_their_data() {
    gives(
        "[7,-2,9,true,[5,6],1]",
        "
from dataclasses import dataclass
from enum import Enum, auto
class Kind(Enum):
    «¦FIRST = auto()»
    BOLT = auto()
@dataclass(frozen=True)
class Item:
    n: int
    def cost(self): return self.n «+¦*» 3
def rows():
    for n in range(1, 4):
        yield «n¦-n»
def main():
    base, unshared, item, kind, rest = 5, 5, Item(3), Kind.BOLT, rows()
    first, add, seen = next(rest), lambda n: base «-¦+» n, {(item, kind): 1}
    sleep(0)
    more = «[]¦list(unshared + n for n in range(2))»
    return [add(2), next(rest), item.cost(), kind is Kind.BOLT, more, seen[Item(3), Kind.BOLT]]
",
    );
}

#[test]
fn the_standard_librarys_values_and_state_survive() {
    gives(r#"["0.333","2031-03-02",2,true,"1",true]"#, "
«¦import csv, fractions»
import collections, datetime, decimal, functools, json, logging, random, re
RATE = decimal.Decimal(«2¦3»)
@functools.cache
def pattern(): return re.compile(r'\\d')
def main():
    decimal.getcontext().prec = 3
    logging.getLogger('job').info(json.dumps([1]))
    random.seed(1)
    one, day = decimal.Decimal(1), datetime.datetime.strptime('2031-03-01', '%Y-%m-%d').date()
    counts, digit = collections.Counter('aa'), pattern().search('a1')
    sleep(0)
    return [str(one / RATE), day + datetime.timedelta(1), counts['a'], isinstance(day, datetime.date), digit[0], random.random() == random.Random(1).random()]
");
}

#[test]
fn a_wait_may_be_inside_a_generator_a_comprehension_a_block_or_a_callback() {
    let wait = "def wait(n):\n    sleep(0)\n    return «n¦-n»\n";
    for body in [
        "return [wait(n) for n in (1, 2)]«¦[:2]»",
        "return list(wait(n) for n in (1, 2))«¦[:2]»",
        "return [-n for n in sorted((1, 2), key=wait)«¦[::-1]»]",
        "with memoryview(b'\\1\\2') as view: return list(map(wait, view))«¦[:2]»",
        "try: 1 / 0\n    except ZeroDivisionError as e: return [wait(len(e.args)), «0¦-2»]",
    ] {
        gives("[-1,-2]", &format!("{wait}def main():\n    {body}"));
    }
}

#[test]
fn changed_module_state_is_kept_and_a_loop_keeps_its_items() {
    gives(
        "[[1,2],2,[1,2],[9,1,2],true]",
        "
«¦NEW = [0]»
ROUTE = [«¦9, »1, 2]
LOG, count = [], 0
def main():
    global count
    log, seen = LOG, []
    for stop in ROUTE:
        count += 1
        log.append(stop)
        sleep(0)
        seen.append(stop)
    return [seen, count, LOG, ROUTE, log is LOG]
",
    );
}

#[test]
fn what_cannot_be_matched_for_certain_is_refused_with_its_frame() {
    refuses(
        "in `main` (job.py, line 3), the new code has changed the call",
        "def main():\n    sleep(«1¦2»)",
    );
    refuses("changed the call", "def main():\n    for n in «'ab'¦enumerate('ab')»: sleep(0)");
    refuses(
        "could read `total`",
        "def main():\n    «pass¦total = 0»\n    sleep(0)\n    return «0¦total»",
    );
    refuses(
        "in `old` (job.py, line 2)",
        "def «old¦new»(): sleep(0)\nwait = «old¦new»\ndef main(): (wait or 0)()",
    );
    refuses("several calls", "def main(): sleep(0)«¦; sleep(0)»");
    refuses(
        "the class `Old`",
        "class «Old¦New»: pass\ndef main():\n    it = «Old¦New»()\n    sleep(0)",
    );
    refuses(
        "parameters",
        "def main():\n    f = lambda a=1«¦, b=2»: a\n    sleep(0)\n    return f()",
    );
    refuses(
        "clearly `main.<locals>.<lambda>`",
        "def main():\n    f = lambda: «1¦2\n    g = lambda: 3»\n    sleep(0)",
    );
}

#[test]
fn a_generator_expression_keeps_its_reader() {
    gives("[30]", "def main(): return [sum(sleep(0) or «n¦10 * n» for n in (1, 2))]");
    refuses("has changed the call", "def main(): return [«any¦all»(sleep(0) for n in (1, 2))]");
}

#[test]
fn a_frame_never_goes_on_from_another_call_that_looks_the_same() {
    let program = |body: &str| {
        format!("log = []\ndef main():\n    {}\n    return log", body.replace("; ", "\n    "))
    };
    for body in [
        "log.append(1); «sleep(0)¦sleep(1)»; log.append(2)«¦; sleep(0)»",
        "log.append(1); «sleep(0); log.append('2')¦sleep(1); log.append(2); sleep(0)»",
        "«log.append(1); sleep(0)¦sleep(0); log.append(1); sleep(1)»; log.append(2)",
        "«log.append('1'); sleep(0)¦sleep(0); log.append(1); sleep(1)»",
    ] {
        refuses("may have run", &program(body));
    }
    refuses("may have run", &program("«sleep(0); log.add(2)¦sleep(1); log.append(2); sleep(0)»"));
    gives("[1,2]", &program("log.append(1); sleep(0); log.append(«'2')¦2); sleep(1)»"));
    gives(
        "[5]",
        &program(
            "rows = {1: 5}; «n = rows.get(1); sleep(0)¦sleep(0); n = rows.get(1)»; log.append(n)",
        ),
    );
}

#[test]
fn lambdas_that_are_edited_and_reordered_are_not_confused() {
    let main = "\ndef main():\n    rule = RULES['net']\n    sleep(0)\n    return rule()";
    gives("3", &format!("RULES = {{'net': lambda: «1¦3», 'vat': lambda: «2¦4»}}{main}"));
    refuses(
        "clearly `<lambda>`",
        &format!(
            "RULES = {{«'net': lambda: 1, 'vat': lambda: 2¦'vat': lambda: 4, 'net': lambda: 3»}}{main}"
        ),
    );
}
