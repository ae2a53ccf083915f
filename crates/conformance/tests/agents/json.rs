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
