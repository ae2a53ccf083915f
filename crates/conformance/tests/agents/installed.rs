//! What installed packages do in an agent, with a stand-in that does each package's step in our own words.

use waypoint_compiler::{SentDirectory, Sources};
use waypoint_conformance::Mode;

const PACKAGE: &str = "
import glob, os, pathlib, pickle
from importlib.resources import files

def rule(text):
    names = {}
    exec(compile(f'def rule(n): return {text}', '<rule>', 'exec'), names)
    return names['rule']

def doubled(n, text):
    return rule(text)(n + n)

def rate():
    with open(os.path.join(os.path.dirname(__file__), 'rate.pickle'), 'rb') as file:
        return pickle.load(file).percent

def places():
    folder = files(__name__)
    found = folder.resolve() / 'rate.pickle'
    return isinstance(folder, pathlib.Path), [it.name for it in folder.glob('*.pickle')], os.path.getmtime(found) >= 0
";

/// What the program prints, and then why it failed.
fn outcome(body: &str) -> String {
    let directory = |files: &[(&str, &str)]| {
        let files = files.iter().map(|(name, text)| (name.to_string(), text.as_bytes().to_vec()));
        SentDirectory::new(files.collect(), [].into())
    };
    let main =
        format!("import rules, typing, waypoint\nfrom waypoint import here, travel\n{body}\n");
    let installed = directory(&[
        ("rules/__init__.py", PACKAGE),
        ("rules/kinds.py", "class Rate: percent = 21"),
        ("rules/rate.pickle", "crules.kinds\nRate\n)R."),
    ]);
    let sources = Sources::sent("main.py", directory(&[("main.py", &main)]), &[installed]);
    let world = crate::run(&sources, Mode::Plain);
    world.output + &String::from_iter(world.failures.iter().map(|it| &*it.message))
}

#[test]
fn text_that_a_function_makes_a_package_compile_ships() {
    for (body, expected) in [
        ("def main(): print(rules.rule('n + 1')(2))", "3\n"),
        ("def main(): print(here() != '', rules.rule('n + 1')(2))", "True 3\n"),
        ("def main():\n n = len(here()) * 0 + 4\n print(rules.doubled(n, '-n'))", "-8\n"),
        (
            "def main():\n for text in ['n', '2 * n']:\n  travel('depot-1')\n  waypoint.sleep(0)\n  print(rules.rule(text)(3))",
            "3\n6\n",
        ),
        (
            "def main():\n if here() == '': print(rules.rule('0')(1))\n else: print(rules.rule('7')(1))",
            "7\n",
        ),
        (
            "class A:\n n: 'int'\ndef main(): print(typing.get_type_hints(A))",
            "{'n': <class 'int'>}\n",
        ),
    ] {
        assert_eq!(outcome(body), expected, "{body}");
    }
}

#[test]
fn a_trial_leaves_no_trace() {
    let body = "seen = []\ndef endless():\n while True: pass\ndef main():\n seen.append(1)\n print(seen, rules.rule('n')(2))\n if not here(): endless()";
    assert_eq!(outcome(body), "[1] 2\n");
}

#[test]
fn other_text_is_still_unsupported() {
    for body in [
        "def main(): rules.rule(str(len(here())))",
        "def main(): eval('1 + 1')",
        "def helper(): exec('x = 1')\ndef main(): helper()",
    ] {
        assert!(outcome(body).contains("compiling code in an agent"), "{body}");
    }
}

#[test]
fn a_package_reads_its_own_files() {
    let printed = outcome("def main(): print(rules.rate(), rules.places())");
    assert_eq!(printed, "21 (True, ['rate.pickle'], True)\n");
}
