//! Every builtin, the library's private ones too, and every operator, called with awkward values.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use fastrand::Rng;
use waypoint_machine::bytecode::Constant;
use waypoint_machine::{Budget, Machine, PRELUDE, Program, Stop};

use crate::guard::{Guard, pick, seeded_cases};
use crate::programs::{LIBRARY, SMALL_BUDGET, compile, lines, start};

const CALLS_OF_EACH: u64 = 150;
const BUILTIN_MARK: &str = "builtin:";

#[rustfmt::skip]
const KEYWORDS: &[&str] = &[
    "key", "reverse", "default", "start", "sep", "end", "base", "maxsplit", "strict", "encoding",
    "errors", "length", "byteorder", "signed", "indent", "sort_keys", "ndigits", "mod", "self", "",
];

/// The names of all natives, and of all functions of the prelude.
pub static BUILTINS: LazyLock<Vec<String>> = LazyLock::new(|| {
    let defined = PRELUDE.lines().filter_map(|line| line.strip_prefix("def ")?.split('(').next());
    waypoint_machine::native_names().chain(defined).map(str::to_owned).collect()
});

/// An expression, and the class whose methods it suits.
struct Animal {
    class: &'static str,
    expression: &'static str,
}

#[test]
fn no_call_of_a_builtin_panics_hangs_or_overspends() {
    let zoo: Vec<Animal> = lines(include_str!("cases/zoo.txt"))
        .map(|line| line.split_once(": ").unwrap())
        .map(|(class, expression)| Animal { class, expression })
        .collect();
    let builtins = BUILTINS.iter().map(|name| format!("'{BUILTIN_MARK}{name}'"));
    let operations = lines(include_str!("cases/operations.txt")).map(str::to_owned);
    let callees: Vec<String> = builtins.chain(operations).collect();
    let program = caller(&callees, &zoo);

    let mut guard = Guard::new(SMALL_BUDGET);
    let mut accepted = vec![Vec::new(); callees.len()];
    let mut endings: BTreeMap<String, u64> = BTreeMap::new();
    for (case, mut rng) in seeded_cases(CALLS_OF_EACH * callees.len() as u64) {
        let callee = case as usize % callees.len();
        let mut arguments = arguments_for(&mut rng, &callees[callee], &zoo);
        if !accepted[callee].is_empty() && rng.u8(..4) != 0 {
            arguments = vary(&mut rng, &accepted[callee], &zoo);
        }
        let keyword = (rng.u8(..8) == 0).then(|| *pick(&mut rng, KEYWORDS));
        let shown: Vec<&str> = arguments.iter().map(|index| zoo[*index].expression).collect();
        let label = format!("{} of ({}), {keyword:?}", callees[callee], shown.join(", "));
        let json = format!("[{callee}, {arguments:?}, {:?}]", keyword.as_slice());
        guard.case(&label, || {
            let machine = Machine::launch(program.clone(), &json, b"main", SMALL_BUDGET);
            let ending = match machine.map_err(|error| format!("{error:?}"))?.run() {
                Stop::Failed(failure) => failure.kind,
                _ => "no error".to_owned(),
            };
            if ending != "TypeError" && ending != "AttributeError" && !arguments.is_empty() {
                accepted[callee].push(arguments);
            }
            *endings.entry(ending).or_default() += 1;
            Ok(())
        });
    }
    guard.finish();
    println!("{endings:#?}");
    assert!(endings["no error"] * 10 > endings.values().sum(), "the calls get nowhere");
}

/// Values that are all wrong get no further than the first check, so most suit the callee's class,
/// or are numbers.
fn arguments_for(rng: &mut Rng, callee: &str, zoo: &[Animal]) -> Vec<usize> {
    let owner = callee.trim_start_matches('\'').trim_start_matches(BUILTIN_MARK);
    let owner = owner.split('.').next().unwrap_or_default();
    let count = match callee.strip_prefix("lambda").and_then(|rest| rest.split_once(':')) {
        Some((parameters, _)) => parameters.split(',').count(),
        None => *pick(rng, &[0, 1, 1, 1, 2, 2, 2, 2, 2, 3, 3, 3, 4, 5]),
    };
    let choose = |position| {
        let class = if position == 0 { owner } else { *pick(rng, &[owner, "int", "str", "any"]) };
        animal_of(rng, class, zoo)
    };
    (0..count).map(choose).collect()
}

/// Changes one argument of a call whose types were accepted, mostly for another of its class.
fn vary(rng: &mut Rng, accepted: &[Vec<usize>], zoo: &[Animal]) -> Vec<usize> {
    let mut arguments = pick(rng, accepted).clone();
    let at = rng.usize(..arguments.len());
    match rng.u8(..4) {
        0 => arguments.push(animal_of(rng, "int", zoo)),
        _ => arguments[at] = animal_of(rng, zoo[arguments[at]].class, zoo),
    }
    arguments
}

/// Now and then it is of another class.
fn animal_of(rng: &mut Rng, class: &str, zoo: &[Animal]) -> usize {
    let suited: Vec<usize> = (0..zoo.len()).filter(|each| zoo[*each].class == class).collect();
    if suited.is_empty() || rng.u8(..8) == 0 { rng.usize(..zoo.len()) } else { *pick(rng, &suited) }
}

/// A program whose `main` makes one call. Source cannot name a private builtin, so a marked string
/// stands in for each, and is replaced in the bytecode.
fn caller(callees: &[String], zoo: &[Animal]) -> Arc<Program> {
    let makers: String = zoo.iter().map(|each| format!("lambda: {},\n", each.expression)).collect();
    let (helpers, main) = (include_str!("cases/helpers.py"), include_str!("cases/caller.py"));
    let callees = callees.join(",\n");
    let mut unit = compile(&format!("{helpers}\nZOO = [{makers}]\nCALLEES = [{callees}]\n{main}"));
    for constant in unit.codes.iter_mut().flat_map(|code| &mut code.constants) {
        if let Constant::Str(text) = constant
            && let Some(name) = text.strip_prefix(BUILTIN_MARK)
        {
            *constant = Constant::Builtin(name.to_owned());
        }
    }
    let mut machine = start(unit, Budget::default());
    let stop = machine.run();
    assert!(matches!(stop, Stop::Built), "{stop:?}");
    let modules = [LIBRARY.as_slice(), &machine.freeze().unwrap()].concat();
    Arc::new(Program::link(&modules).unwrap())
}
