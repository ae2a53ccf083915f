//! What becomes of a value that an agent stores or returns.

use waypoint_compiler::Sources;
use waypoint_conformance::Mode;
use waypoint_machine::Answer;

const TOP_LEVEL: &str = "import copy, json, math, pickle
from waypoint import agent, me, rebind, receive, resource, send, spawn, travel
stock = rebind('inventory')
";
const FLOATS: &str = "[19.90,1234567890123.4567,100.00,-0.0,-0.000,0.00001,1E3,1e+16,2.50e-7,0.1,\
                      0.10000000000000001,9007199254740993.0,1e-999,0.30000000000000004,7.0]";

/// The JSON that `main` returns, if these are its lines.
fn result_of(top_level: &str, lines: &[&str]) -> String {
    let source = format!("{TOP_LEVEL}{top_level}\ndef main():\n    {}\n", lines.join("\n    "));
    let [plain, restored] = Mode::ALL.map(|mode| {
        let world = crate::run(&Sources::single("test.py", &source), mode);
        match world.outcomes.into_values().next() {
            Some(Answer::Json(result)) => result,
            _ => panic!("{:?}", Vec::from_iter(world.failures.iter().map(|it| &it.traceback))),
        }
    });
    assert_eq!(plain, restored);
    plain
}

#[test]
fn a_float_keeps_its_digits_wherever_it_is_carried() {
    let top_level = format!("TEXT = '{FLOATS}'\nBUILT = json.loads(TEXT)");
    for carried in [
        "json.loads(TEXT)",
        "BUILT",
        "json.loads(TEXT, object_hook=dict)",
        "copy.deepcopy(json.loads(TEXT))",
        "send(me(), json.loads(TEXT)) or receive()",
        "spawn(tuple, json.loads(TEXT)).join()",
        "agent(lambda: travel('depot-2') or BUILT).join()",
    ] {
        let lines = [
            &format!("row = {{'prices': {carried}, 'qty': 1}}"),
            "travel('depot-1'); stock.put('a', row)",
            "row = stock.get('a'); row['qty'] += 1; stock.put('a', row)",
            "return stock.scan()[0][1]",
        ];
        assert_eq!(result_of(&top_level, &lines), format!(r#"{{"prices":{FLOATS},"qty":2}}"#));
    }
}

#[test]
fn a_float_keeps_any_number_of_digits() {
    for text in [format!("1.5{}", "0".repeat(300)), format!("0.{}", "123456789".repeat(1000))] {
        assert_eq!(result_of("", &[&format!("return json.loads('{text}')")]), text);
    }
}

#[test]
fn arithmetic_drops_the_digits() {
    let lines = [
        "results = lambda x: [x + 0, x * 1, +x, --x, abs(x), round(x, 2), round(x, 400), sum([x])]",
        "return [*map(results, json.loads('[19.90,1.990E1]'))]",
    ];
    let each = format!("[{}]", ["19.9"; 8].join(","));
    assert_eq!(result_of("", &lines), format!("[{each},{each}]"));
}

#[test]
fn a_program_cannot_see_the_digits() {
    let top_level = "def seen(x, y):
    shown = repr(x), str(x), f'{x}', '%s' % x, json.dumps([x, {x: 1}]), pickle.dumps(x), x.hex()
    compared = x == y, x <= y, [x] == [y], {x: 1}.get(y), {(x,): 1}.get((y,)), len({x, y}), x in [y]
    used = hash(x), type(x), bool(x), int(x), math.floor(x), sorted([1, x, y]), max(x, 1), x // 7
    return repr((shown, compared, used, list({x, 3, 0.5})))";
    let lines = [
        &format!("pairs = [(x, float(repr(x))) for x in json.loads('{FLOATS}')]"),
        "return [[seen(x, y) for x, y in pairs if seen(x, y) != seen(y, y)], {pairs[0][0]: 1}]",
    ];
    assert_eq!(result_of(top_level, &lines), r#"[[],{"19.9":1}]"#);
}

#[test]
fn keys_that_are_written_alike_become_one() {
    let top_level = "import collections, enum
Code = enum.IntEnum('Code', {'A': 7})
class Name(str): __hash__, __eq__ = object.__hash__, object.__eq__";
    for (value, expected) in [
        ("{7: 'old', 'x': 1, '7': 'new'}", r#"{"7":"new","x":1}"#),
        ("[{'null': 1, None: 2, True: 3, 'true': 4}]", r#"[{"null":2,"true":4}]"#),
        ("{'a': {1.5: 1, '1.5': json.loads('2.50')}}", r#"{"a":{"1.5":2.50}}"#),
        ("collections.OrderedDict({Code.A: 1, '7': 2})", r#"{"7":2}"#),
        ("{Name('a'): 1, Name('a'): 2}", r#"{"a":2}"#),
        ("{10**20: 1, str(10**20): 2}", r#"{"100000000000000000000":2}"#),
    ] {
        assert_eq!(result_of(top_level, &[&format!("return {value}")]), expected);
    }
}

#[test]
fn a_table_with_decimals_reads_stores_and_adds_exactly() {
    for table in ["rebind('inventory', decimals=True)", "resource('inventory', decimals=True)"] {
        let lines = [
            &format!("money = {table}"),
            "money.put('a', {'due': [D('1234567890123.4567'), D('19.90'), D('1E+3'), D(5), 0.5]})",
            "sums = [money.add('b', it) for it in (D('0.10'), D('0.2'), -1, D('1E+20'), 0.7)]",
            "return [stock.get('a'), repr(money.scan('a')), repr(money.get('b')), money.get('c', 0.0), sums]",
        ];
        let expected = [
            r#"[{"due":[1234567890123.4567,19.90,1E+3,5,0.5]}"#,
            "\"[('a', {'due': [Decimal('1234567890123.4567'), Decimal('19.90'), Decimal('1E+3'), 5, Decimal('0.5')]})]\"",
            r#""Decimal('100000000000000000000.00')",0.0"#,
            "[0.10,0.30,-0.70,99999999999999999999.30,100000000000000000000.00]]",
        ];
        assert_eq!(result_of("from decimal import Decimal as D", &lines), expected.join(","));
    }
}

#[test]
fn storing_a_decimal_in_a_plain_table_names_the_option() {
    let main = "import decimal\ndef main(): stock.put('a', [decimal.Decimal(1)])";
    let failures = crate::run_text(&format!("{TOP_LEVEL}{main}")).failures;
    assert_eq!(failures[0].kind, "TypeError");
    assert!(format!("{:?}", failures[0]).contains("decimals=True"), "{failures:?}");
}

#[test]
fn main_may_return_money_dates_records_and_members() {
    let top_level = "import dataclasses, datetime, decimal, enum
State = enum.Enum('State', {'OPEN': 'open'})
@dataclasses.dataclass
class Invoice:
    total: object
    states: tuple
DAY = datetime.date(2027, 1, 5)";
    let line = "return {DAY: Invoice(decimal.Decimal('889.00'), (State.OPEN,)), \
                State.OPEN: [datetime.time(8), datetime.datetime(2027, 1, 5, tzinfo=datetime.UTC)]}";
    let expected = r#"{"2027-01-05":{"total":889.00,"states":["open"]},"open":["08:00:00","2027-01-05T00:00:00+00:00"]}"#;
    assert_eq!(result_of(top_level, &[line]), expected);
}

#[test]
fn a_report_shows_money_and_dates_as_their_repr_does() {
    let top_level = "from datetime import *
import decimal, enum, fractions, uuid, zoneinfo
State, BERLIN = enum.Enum('State', {'OPEN': 'open'}), zoneinfo.ZoneInfo('Europe/Berlin')";
    for values in [
        "map(decimal.Decimal, ['889.02', '-0.001', '5', '1E+3', '1.5E-9', '0E-8'])",
        "map(decimal.Decimal, ['-Infinity', 'NaN', 'sNaN7'])",
        "date(2027, 1, 5), datetime(2027, 1, 5, 0, 0, 0, 1), time(0), timedelta(0), timedelta(-1.5)",
        "datetime(2027, 1, 5, fold=1, tzinfo=BERLIN), time(8, 0, 1, fold=1, tzinfo=UTC)",
        "timezone(timedelta(hours=1)), timezone(timedelta(0), 'Z')",
        "State.OPEN, fractions.Fraction(1, 3), uuid.UUID(int=7), uuid.UUID(int=2**127)",
    ] {
        let main =
            format!("def main():\n    held = list(({values}))\n    print(held, end='')\n    1 / 0");
        let world = crate::run_text(&format!("{top_level}\n{main}"));
        let report = format!("{:?}", world.failures[0].frames);
        assert!(report.contains(&world.output), "{} in {report}", world.output);
    }
}
