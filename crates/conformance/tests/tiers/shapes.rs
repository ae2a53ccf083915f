//! Random classes, whose members have every shape of signature and descriptor, and random uses of them.

use std::fmt::Write;

use fastrand::Rng;

const CLASSES: usize = 8;
const BASES: [&str; 19] = [
    "",
    "",
    "",
    "",
    "dict",
    "list",
    "str",
    "int",
    "tuple",
    "Exception",
    "float",
    "set",
    "Slotted",
    "Record",
    "Pair",
    "collections.defaultdict",
    "collections.deque",
    "metaclass=Meta",
    "metaclass=Calling",
];
/// `?` stands for the function.
const DESCRIPTORS: [&str; 19] = [
    "wrapped(?)",
    "wrapped(?)",
    "staticmethod(?)",
    "classmethod(?)",
    "Static(?)",
    "Callable(?)",
    "Callable(?).__call__",
    "Binding(?)",
    "Data(?)",
    "property(lambda _, f=?: f)",
    "Property(lambda _, f=?: f)",
    "functools.partial(?, 7)",
    "functools.partialmethod(?, 7)",
    "functools.wraps(?)(wrapped(?))",
    "classmethod(Callable(?))",
    "os.fspath",
    "None",
    "sorted",
    "operator.is_",
];

/// A member's name, how many arguments it usually gets, what it returns, and the statements that use it. In those, `C` is the class,
/// `it` and `other` are instances, `holder` has `it` in its class, and `…` stands for random arguments.
const MEMBERS: [(&str, usize, &str, &[&str]); 38] = [
    ("__init__", 2, "None", &["return C(…)", "return C(…)", "return it.__init__(…)"]),
    ("__init__", 1, "None", &["return C(…)", "return C()"]),
    ("__new__", 2, "blank(C)", &["return C(…)"]),
    ("__call__", 2, "1", &["return it(…)", "return list(map(it, [1, 2]))"]),
    (
        "method",
        2,
        "2",
        &[
            "return it.method(…)",
            "return C.method(…)",
            "f = it.method; return f(…)",
            "return super(C, it).method(…)",
            "it.method = 3; return it.method",
        ],
    ),
    (
        "a_method_with_a_long_name",
        1,
        "2",
        &["return it.a_method_with_a_long_name(…)", "return C.a_method_with_a_long_name(…)"],
    ),
    ("__getitem__", 2, "3", &["return it[1]", "return it[1:2, 'a']"]),
    ("__setitem__", 3, "None", &["it[0] = 1"]),
    (
        "__add__",
        2,
        "4",
        &["return it + 1", "return it + it", "return it + other", "x = it; x += 1; return x"],
    ),
    ("__radd__", 2, "5", &["return 1 + it", "return other + it"]),
    ("__iadd__", 2, "NotImplemented", &["x = it; x += it; return x"]),
    (
        "__lt__",
        2,
        "6",
        &["return it < it", "return 1 > it", "return other > it", "return 1 if it < 2 else 0"],
    ),
    ("__neg__", 1, "7", &["return -it"]),
    ("__len__", 1, "0", &["return len(it)", "return not it"]),
    ("__bool__", 1, "False", &["return 1 if it else 0"]),
    ("__contains__", 2, "8", &["return 1 in it"]),
    (
        "__next__",
        1,
        "9",
        &[
            "return next(it)",
            "return next(it, 0)",
            "for x in type('Each', (), {'__iter__': lambda _: it})(): return x",
        ],
    ),
    (
        "__getattr__",
        2,
        "10",
        &["return it.absent", "return it.method", "return hasattr(it, 'absent')"],
    ),
    ("__str__", 1, "Text('text')", &["return str(it)", "return f'{it}'", "return '%s' % [it][0]"]),
    ("__format__", 2, "Text('text')", &["return f'{it:a}'", "return '{}'.format(it)"]),
    ("__get__", 3, "11", &["return holder.field", "return type(holder).field"]),
    ("__set__", 3, "None", &["holder.field = 1; return holder.field"]),
    ("__delete__", 2, "None", &["del holder.field"]),
    ("__setattr__", 3, "None", &["it.x = 1; return it.x", "setattr(it, Text('x'), 1)"]),
    ("__delattr__", 2, "None", &["del it.x"]),
    (
        "__getattribute__",
        2,
        "12",
        &["return it.x", "return it.method(…)", "return getattr(it, 'x', 0)"],
    ),
    ("__delitem__", 2, "None", &["del it[0]"]),
    ("__missing__", 2, "13", &["return it['a']"]),
    (
        "__eq__",
        2,
        "14",
        &["return it == 1", "return 1 != it", "return it == other", "return it in [1, other]"],
    ),
    ("__hash__", 1, "15", &["return hash(it)", "return len({it: 1})"]),
    (
        "__iter__",
        1,
        "iter([1, 2])",
        &["return [x for x in it]", "x, y = it; return y", "return sum(it)", "return [*it]"],
    ),
    ("__index__", 1, "1", &["return [4, 5][it]", "return list(range(it))", "return int(it)"]),
    ("__mul__", 2, "NotImplemented", &["return it * 2", "return it * other"]),
    ("__rmul__", 2, "16", &["return 2 * it", "return [1] * it", "return other * it"]),
    ("__repr__", 1, "Text('shown')", &["return repr([it])", "return f'{it!r}'"]),
    (
        "__enter__",
        1,
        "17",
        &["with type('With', (C,), {'__exit__': note}).__new__(C) as x: return x"],
    ),
    ("__class_getitem__", 2, "18", &["return C[1]"]),
    (
        "field",
        1,
        "19",
        &[
            "it.__dict__[Text('field')] = 1; return it.field",
            "it.__dict__.update(**{Text('field'): len}); return it.field('a')",
            "setattr(it, Text('field'), 1); it.field += 1; return vars(it)",
        ],
    ),
];

pub fn program(seed: u64) -> String {
    let (random, mut text) = (&mut Rng::with_seed(seed), include_str!("shapes.py").to_owned());
    let mut uses_of: Vec<Vec<&str>> = Vec::new();
    for number in 0..CLASSES {
        let (class, parent) = (format!("K{number}"), random.usize(..2 * number + 1));
        let (base, mut uses) = match uses_of.get(parent) {
            Some(uses) => (format!("K{parent}"), uses.clone()),
            None => (pick(random, &BASES).to_owned(), Vec::new()),
        };
        _ = writeln!(text, "class {class}({base}):");
        for _ in 0..random.usize(2..6) {
            let (name, count, result, statements) = pick(random, &MEMBERS);
            text += &member(random, name, count, &result.replace("(C)", &format!("({class})")));
            uses.extend(statements);
        }
        for statement in &uses {
            let statement = statement.replace('…', &arguments(random));
            let (other, line) = (random.usize(..=number), text.lines().count());
            _ = writeln!(
                text,
                "def use():\n    C, it, other = {class}, blank({class}), blank(K{other})\n    \
                holder = {}\n    {statement}\nattempt({line}, use)",
                if statement.contains("holder") {
                    "type('Holder', (), {'field': it})()"
                } else {
                    "0"
                }
            );
        }
        uses_of.push(uses);
    }
    text
}

fn pick<T: Copy>(random: &mut Rng, all: &[T]) -> T {
    all[random.usize(..all.len())]
}

/// It prints all of its parameters.
fn member(random: &mut Rng, name: &str, usual: usize, result: &str) -> String {
    let count = if random.bool() { usual } else { random.usize(..=3) };
    let mut names = ["a", "b", "c"][..count].to_vec();
    let required = if random.bool() { count } else { random.usize(..=count) };
    let with_default = |(at, name): (usize, &&str)| {
        if at < required { name.to_string() } else { format!("{name}={at}") }
    };
    let mut parameters = Vec::from_iter(names.iter().enumerate().map(with_default));
    if count > 0 && random.u8(..4) == 0 {
        parameters.insert(random.usize(1..=count), "/".into());
    }
    let has_star = random.u8(..3) == 0 || count < usual && random.bool();
    if has_star {
        parameters.push("*args".into());
        names.push("args");
    }
    if random.u8(..3) == 0 {
        parameters.extend((!has_star).then(|| "*".into()));
        parameters.push(pick(random, &["k=8", "k=8", "k"]).into());
        names.push("k");
    }
    if random.u8(..3) == 0 {
        parameters.push("**named".into());
        names.push("named");
    }
    let note = format!("note('{name}', {})", names.join(", "));
    let body = match random.u8(..8) {
        0 => format!("(lambda: {note})()"),
        1 => format!("{note}; __class__"),
        2 => format!("{note}; raise AttributeError"),
        3 if name.starts_with(['m', 'a']) => format!("{note}; yield"),
        _ => note,
    };
    let descriptor = if random.bool() { "?" } else { pick(random, &DESCRIPTORS) };
    let (parameters, member) = (parameters.join(", "), descriptor.replace('?', name));
    format!("    def {name}({parameters}): {body}; return {result}\n    {name} = {member}\n")
}

fn arguments(random: &mut Rng) -> String {
    let mut all = Vec::from_iter(
        (0..random.usize(..3)).map(|_| pick(random, &["1", "1", "it", "*[2, 3]", "*()"])),
    );
    let keywords =
        ["a=4", "b=5", "k=6", "a_long_unknown_keyword=7", "**{}", "**{'c': 8}", "**{Text('z'): 9}"];
    all.extend(keywords.into_iter().filter(|_| random.u8(..8) == 0));
    all.join(", ")
}
