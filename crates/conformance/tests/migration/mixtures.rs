//! Random programs that come to a value in every kind of way, with random edits, held at each of their waits.
//!
//! Whatever is taken without `--keep-values` must give the result of a fresh run of one version. The exception is a loop that
//! only collects the values of one expression: that list may begin with the old ones, if nothing else differs.

use fastrand::Rng;
use waypoint_conformance::setting;
use waypoint_machine::{Answer, Migration};

use crate::examples::version;
use crate::{build, finish, finish_with, launch, step};

/// Top-level code, the section that it is in, and an expression of `X`. `#` stands for a number that tells definitions apart, and
/// `K` for a factor that the correction may change.
const WAYS: [(&str, &str, &str); 36] = [
    ("S# = K", "", "X * S#"),
    ("T# = K\nS# = T# + 1", "", "X * S#"),
    ("S# = {'a': {'b': K}, 'c': 1}", "", "X * S#['a']['b']"),
    ("S# = {'a': K}", "", "X * S#.get('a')"),
    ("S# = [[K]]", "", "X * sum(S#[0])"),
    ("S# = {'a': K}\ndef get#(it): return it['a']", "", "X * get#(S#)"),
    ("S# = K", "", "X * globals()['S#']"),
    ("S# = K\neval('S#')", "", "X * eval('S#')"),
    ("def f#(x): return x * K", "", "f#(X)"),
    ("def g#(x): return x * K\ndef f#(x): return g#(x)", "", "f#(X)"),
    ("def f#(x):\n    wait()\n    return x * K", "", "f#(X)"),
    ("def f#(x, k=K):\n    wait()\n    return x * k", "", "f#(X)"),
    ("S# = K\ndef f#(x, *, k=S#): return x * k", "", "f#(X)"),
    ("def make#(k): return lambda x: x * k\nf# = make#(K)", "", "f#(X)"),
    ("f# = lambda x: x * K", "", "f#(X)"),
    ("def f#(x): return x * K", "", "twice(f#, X)"),
    ("def f#(x): return x * K", "", "sum(map(f#, [X]))"),
    ("def f#(x): yield x * K", "", "next(f#(X))"),
    ("@wrapped\ndef f#(x): return x * K", "", "f#(X)"),
    ("def g#(k, x): return x * k\nf# = functools.partial(g#, K)", "", "f#(X)"),
    ("def g#(x): return x * K\nF# = {'a': g#}", "", "F#[min('ab')](X)"),
    ("class C#: k = K", "", "X * C#().k"),
    ("class C#: k = K", "", "X * getattr(C#, 'ka'[0])"),
    ("class C#:\n    def f#(self, x): return x * K", "", "C#().f#(X)"),
    ("class C#:\n    @property\n    def p#(self): return K", "", "X * C#().p#"),
    ("class C#:\n    def __rmul__(self, x): return x * K", "", "X * C#()"),
    (
        "class C#:\n    def __init__(self, k): self.k = k\n    def f(self, x): return x * self.k\nI# = C#(K)",
        "",
        "I#.f(X)",
    ),
    ("class A#2: k = 2\nclass A#3: k = 3\nclass C#(A#K): pass", "", "X * C#.k"),
    (
        "def g#2(x): return x * 2\ndef g#3(x): return x * 3\nclass C#: f = staticmethod(g#K)",
        "",
        "C#.f(X)",
    ),
    (
        "@dataclasses.dataclass(slots=True)\nclass C#: k: int = K",
        "",
        "X * dataclasses.astuple(C#())[0]",
    ),
    ("P# = K\ndecimal.getcontext().prec = P#", "", "X * len(str(decimal.Decimal(1) / 3))"),
    ("S# = K", "parts", "X * parts.S#"),
    ("S# = K\ndef f#(x): return x * S#", "installed", "installed.f#(X)"),
    ("def f#(x): return x * K", "installed", "installed.f#(X)"),
    ("from by_K import times as f#", "", "f#(X)"),
    (
        "K",
        "factor",
        "X * int(importlib.resources.files('rules').joinpath('factor').read_text()[0])",
    ),
];

/// These go through the library. The seeds from `PLAIN_SEEDS` on draw them too.
const LIBRARY_WAYS: [(&str, &str, &str); 30] = [
    ("class C#: k = K", "", "X * inspect.getattr_static(C#, min('kz'))"),
    ("class C#: k = K", "", "X * operator.attrgetter(min('kz'))(C#)"),
    ("class C#: k = K", "", "X * int('{0.k}'.format(C#))"),
    ("class C#: k = K", "", "X * int(string.Formatter().format('.'.join(['{0', 'k}']), C#))"),
    ("S# = K", "", "X * pickle.loads(f'c{__name__}\\nS#\\n.'.encode())"),
    ("S# = K", "", "X * sys.modules[__name__].S#"),
    ("S# = K", "", "X * wait.__globals__['S#']"),
    ("def f#(k=K): pass", "", "X * f#.__defaults__[0]"),
    ("def f#(k=K): pass", "", "X * inspect.signature(f#).parameters['k'].default"),
    ("def f#(): pass\nf#.k = K", "", "X * f#.k"),
    ("def f#(x: K): pass", "", "X * f#.__annotations__['x']"),
    ("class E#(enum.IntEnum): A = K", "", "X * E#.A"),
    ("class E#(enum.Enum): A = K", "", "X * next(iter(E#)).value"),
    ("N# = collections.namedtuple('N#', 'k', defaults=[K])", "", "X * N#()[0]"),
    ("S# = collections.defaultdict(lambda: K)", "", "X * S#[None]"),
    ("S# = collections.ChainMap({}, {'a': K})", "", "X * S#['a']"),
    ("S# = {K}", "", "X * (2 if 2 in S# else 3)"),
    ("S# = {K: 0}", "", "X * min(S#)"),
    ("S# = re.compile('a{K}')", "", "X * S#.match('aaa').end()"),
    ("S# = itertools.repeat(K)", "", "X * next(S#)"),
    ("S# = contextvars.ContextVar('s', default=K)", "", "X * S#.get()"),
    ("S# = contextvars.ContextVar('s')\nS#.set(K)", "", "X * S#.get()"),
    ("@functools.cache\ndef f#(x): return x * K", "", "f#(X)"),
    ("@functools.singledispatch\ndef f#(x): pass\nf#.register(int, lambda x: x * K)", "", "f#(X)"),
    (
        "@contextlib.contextmanager\ndef g#(): yield K\ndef f#(x):\n    with g#() as k: return x * k",
        "",
        "f#(X)",
    ),
    ("class C#:\n    @functools.cached_property\n    def p#(self): return K", "", "X * C#().p#"),
    ("class C#:\n    def __getattr__(self, name): return K", "", "X * C#().anything"),
    ("csv.register_dialect('d#K')", "", "X * (2 + ('d#3' in csv.list_dialects()))"),
    (
        "numbers.Complex.register([0, 0, set, range][K])",
        "",
        "X * (2 + issubclass(range, numbers.Complex))",
    ),
    ("sys.setrecursionlimit(K000)", "", "X * sys.getrecursionlimit()"),
];
const PLAIN_SEEDS: u64 = 120;

/// A program imports those that it uses.
const MODULES: &str = "collections contextlib contextvars csv enum inspect itertools numbers operator pickle re string sys";
const PREAMBLE: &str =
    "import dataclasses, decimal, functools, importlib.resources, installed, parts
def wait(): sleep(0)
def wrapped(function): return functools.wraps(function)(lambda x: function(x))
def twice(function, x):
    first = function(x)
    wait()
    return first + 7 * function(x)
class Block:
    def __enter__(self): pass
    def __exit__(self, *_): wait()
";
const BLOCKS: [&[&str]; 6] = [
    &["with Block():"],
    &["with Block():"],
    &["if a % 2:", "else:"],
    &["try:", "finally:"],
    &["try:", "except ZeroDivisionError:", "else:"],
    &["for _ in [0]:"],
];

struct Writer {
    random: Rng,
    expressions: Vec<String>,
    main: String,
    loops: usize,
    /// One in so many statements is edited.
    rarity: u8,
}

fn program(seed: u64) -> String {
    let mut random = Rng::with_seed(seed);
    let (mut sections, mut expressions) = ([""; 4].map(String::from), Vec::new());
    let (rarity, changed) =
        [(u8::MAX, 1), (u8::MAX, 1), (12, 0), (5, 0), (12, 2)][random.usize(..5)];
    let ways = [&WAYS[..], if seed < PLAIN_SEEDS { &[] } else { &LIBRARY_WAYS }].concat();
    for number in 0..3 {
        let (top, section, expression) = ways[random.usize(..ways.len())];
        let named = |text: &str| text.replace('#', &number.to_string());
        let at = ["", "parts", "installed", "factor"].iter().position(|it| *it == section).unwrap();
        let top = named(top).replace('K', if number < changed { "«2¦3»" } else { "2" });
        sections[at] += &format!("{top}\n");
        expressions.push(named(expression));
    }
    let mut writer = Writer { random, expressions, main: String::new(), loops: 0, rarity };
    writer.block(1);
    let ([top, parts, installed, factor], main) = (sections, writer.main);
    let is_used = |module: &&str| [&top, &main].iter().any(|it| it.contains(&format!("{module}.")));
    let imports =
        String::from_iter(MODULES.split(' ').filter(is_used).map(|it| format!("import {it}\n")));
    format!(
        "{imports}{PREAMBLE}{top}def main():\n    a, b, log = 1, 2, {{}}\n{main}    return [[a, b], *log.values()]\n\
        # parts.py\n{parts}# installed.py\n{installed}# rules/factor\n{factor}"
    )
}

impl Writer {
    fn line(&mut self, depth: usize, text: &str) {
        self.main += &format!("{:1$}{text}\n", "", 4 * depth);
    }

    fn expression(&mut self, of: &str) -> String {
        self.expressions[self.random.usize(..3)].replace('X', of)
    }

    fn assignment(&mut self, to: &str) -> String {
        let (value, number) = (self.expression(to), self.random.u8(1..));
        format!("{to} = ({value} + b + {number}) % 1009")
    }

    fn block(&mut self, depth: usize) {
        for _ in 0..if depth == 1 { self.random.usize(3..6) } else { self.random.usize(1..3) } {
            self.statement(depth);
        }
    }

    fn statement(&mut self, depth: usize) {
        let to = if self.random.bool() { "a" } else { "b" };
        let (plain, indent) = (self.assignment(to), " ".repeat(4 * depth));
        if self.random.u8(..self.rarity) == 0 {
            let edited = match self.random.u8(..6) {
                0 => format!("pass«¦\n{indent}{plain}»"),
                1 => format!("«{plain}¦pass»"),
                2 => format!("{plain}«¦; {to} += 1»"),
                3 => format!("with Block(): {plain}«¦; {to} += 1»"),
                _ => format!("«{plain}¦{}»", self.assignment(to)),
            };
            return self.line(depth, &edited);
        }
        match self.random.u8(..if depth < 3 { 10 } else { 7 }) {
            0..=1 => self.line(depth, &plain),
            2..=4 => self.line(depth, "wait()"),
            5 => self.line(depth, &format!("{to} += a")),
            6 => {
                self.loops += 1;
                let item = self.expression("n");
                self.line(depth, "for n in 1, 2:");
                self.line(depth + 1, &format!("log.setdefault({}, []).append({item})", self.loops));
                self.line(depth + 1, "wait()");
            }
            _ => {
                for clause in BLOCKS[self.random.usize(..BLOCKS.len())] {
                    self.line(depth, clause);
                    self.block(depth + 1);
                }
            }
        }
    }
}

/// Whether only one of the lists that loops have collected differs between the three, and has an old item and then a new one.
fn is_collected([old, new, got]: [&str; 3]) -> bool {
    let [old, new, got] = [old, new, got].map(|it| Vec::from_iter(it.split("],")));
    let differing = Vec::from_iter(
        (0..got.len()).filter(|at| [&old, &new].iter().any(|it| it.get(*at) != got.get(*at))),
    );
    matches!(differing[..], [at] if at > 0 && old.len() == got.len() && new.len() == got.len()
        && got[at].split(',').next() == old[at].split(',').next()
        && got[at].split(',').nth(1) == new[at].split(',').nth(1))
}

#[test]
fn what_is_taken_without_the_flag_is_never_a_mixture_of_the_two_versions() {
    let (mut as_new, mut as_old, mut collected, mut refused) = (0, 0, 0, 0);
    let first = setting("WAYPOINT_FIRST_MIXTURE", 0);
    for seed in first..first + setting("WAYPOINT_MIXTURES", 180) {
        let both = program(seed);
        let [old, new] = [0, 1].map(|side| build("job.py", &version(&both, side)));
        let [was, is] = [&old, &new].map(|it| finish(launch(it, "[]")));
        let migration = Migration::new(old.clone(), new.clone(), waypoint_compiler::statements);
        let (mut machine, mut waits) = (launch(&old, "[]"), 0);
        assert!(was.starts_with('[') && is.starts_with('['), "seed {seed}: {was}, {is}\n{both}");
        while was != is && step(&mut machine).is_none() {
            waits += 1;
            match finish_with(&machine, &migration, &new) {
                Err(_) => refused += 1,
                Ok(it) if it == is => as_new += 1,
                Ok(it) if it == was => as_old += 1,
                Ok(it) if is_collected([&was, &is, &it]) => collected += 1,
                Ok(it) => panic!("seed {seed}, wait {waits}: {it} for {was} or {is}\n{both}"),
            }
            machine.resume(Answer::Done);
        }
    }
    println!(
        "{as_new} as the new, {as_old} as the old, {collected} with a mixed list, and {refused} refused"
    );
    assert!([as_new, as_old, collected, refused].iter().all(|it| *it > 0));
}
