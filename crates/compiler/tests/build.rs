//! Programs of several files.

use waypoint_compiler::{BuildError, Built, Sources, build};
use waypoint_machine::Budget;

fn built(files: &[(&str, &str)]) -> Result<Built, BuildError> {
    let owned = files.iter().map(|(name, source)| (name.to_string(), source.to_string()));
    build(&Sources::in_memory(files[0].0, owned), Budget::default())
}

#[test]
fn a_sibling_prints_where_it_is_first_imported() {
    let program = built(&[
        ("main.py", "print(1)\nimport a\nprint(5)\nimport b\nprint(a.b is b)"),
        ("a.py", "print(2)\nimport b\nprint(4)"),
        ("b.py", "print(3, __name__)"),
    ]);
    assert_eq!(program.unwrap().output, "1\n2\n3 b\n4\n5\nTrue\n");
}

#[test]
fn a_star_takes_the_public_names_that_are_bound() {
    let program = built(&[
        (
            "main.py",
            "gone = _own = y = 0\nfrom a import *\nfrom b import *\nprint(x, gone, _own, y, _z)",
        ),
        ("a.py", "x = gone = _own = 1\ndel gone"),
        ("b.py", "__all__ = ['_z']\ny = _z = 2"),
    ]);
    assert_eq!(program.unwrap().output, "1 0 0 0 2\n");
}

#[test]
fn a_module_has_one_hash_in_every_program() {
    let shared = ("shared.py", "import math\nTABLE = {'root': math.sqrt, 'n': [1, 2]}");
    let hashes = |main| {
        let modules = built(&[("main.py", main), shared]).unwrap().modules;
        modules.iter().find(|module| module.name() == "shared").unwrap().hash()
    };
    assert_eq!(hashes("import shared"), hashes("import json\nimport shared\nprint(1)"));
}

#[test]
fn a_failure_keeps_what_was_printed() {
    let Err(BuildError::Failed { output, failure }) = built(&[("main.py", "print(1)\n1 / 0")])
    else {
        panic!("the build should fail");
    };
    assert_eq!((output.as_str(), failure.kind.as_str()), ("1\n", "ZeroDivisionError"));
}

#[test]
fn a_cycle_is_named() {
    let error = built(&[("a.py", "import b"), ("b.py", "import a")]).err().unwrap();
    assert!(error.to_string().contains("Unsupported: a circular import, a -> b -> a"));
}

#[test]
fn a_sibling_fails_where_it_is_first_imported() {
    let Err(BuildError::Failed { output, failure }) = built(&[
        ("main.py", "print(1)\nimport a\nprint('never')"),
        ("a.py", "print(2)\nfrom b import x\nprint('never')"),
        ("b.py", "print(3)\nx = 1 / 0"),
    ]) else {
        panic!("the build should fail");
    };
    assert_eq!((output.as_str(), failure.kind.as_str()), ("1\n2\n3\n", "ZeroDivisionError"));
}

#[test]
fn what_would_differ_from_cpython_is_unsupported() {
    for (main, construct) in [
        ("from typing import ClassVar as Shared", "another name for `ClassVar`"),
        ("import dataclasses\nSeed = dataclasses.InitVar[int]", "another name for `InitVar`"),
        ("TYPE_CHECKING = True\nif TYPE_CHECKING:\n import socket", "`TYPE_CHECKING` that is true"),
        ("import functools\nfunctools.singledispatch", "`functools.singledispatch`"),
        ("[*range(70), None].sort()", "64 or more items"),
        ("{range(10**20)}", "a range beyond 64 bits as a key"),
        ("import json\njson.loads('[NaN]') == json.loads('[NaN]')", "the identity of a NaN"),
        ("class A:\n def __eq__(s, o): a.clear()\na = [A()]\na == [1]", "changing an operand"),
        ("import collections\ndir(collections.deque)", "the library's class"),
        ("type(iter(range(10**20)))", "the class of this"),
        ("def f(): pass\nf.__name__ = 'g'\nvars(f)", "a function with a new `__name__`"),
        ("StopIteration(1).args = ()", "an exception that has fields"),
        ("import json\njson.dumps = None", "changing `json.dumps`"),
        (
            "import collections\ncollections.deque.pop = None",
            "changing `pop` of a class or function",
        ),
        ("import json\njson.dumps.calls = 0", "changing `calls` of a class or function"),
        ("import empty\nempty.limit = 1", "adding the global `empty.limit`"),
    ] {
        let error = built(&[("main.py", main), ("empty.py", "")]).err().expect(main).to_string();
        assert!(error.contains("Unsupported") && error.contains(construct), "{error}");
    }
}

#[test]
fn state_that_could_depend_on_the_order_of_top_levels_is_unsupported() {
    let build = |main| {
        built(&[
            ("main.py", main),
            ("shared.py", "ITEMS, count = [], 0"),
            ("adds.py", "from shared import ITEMS\nITEMS.append(1)"),
            ("counts.py", "import shared\nshared.count += 1"),
            ("reads.py", "import shared\nprint(shared.ITEMS, shared.count)"),
            ("wraps.py", "import adds"),
            ("unrelated.py", ""),
        ])
    };
    for (main, reason) in [
        ("import shared\nprint(shared.ITEMS)\nimport adds", "it is imported after other code"),
        ("def never():\n import wraps", "it is imported after other code"),
        ("import shared\nshared.count = 5\nimport reads", "`reads` is imported after other code"),
        ("from shared import count\nimport counts", "imported earlier with `from`"),
        ("from shared import *\nimport counts", "imported earlier with `from`"),
    ] {
        let error = build(main).err().expect(main).to_string();
        assert!(error.contains("Unsupported") && error.contains(reason), "{error}");
    }
    for (main, output) in [
        ("'A docstring.'\nVERSION = 1\nimport wraps, counts, reads", "[1] 1\n"),
        ("import reads, adds, counts", "[] 0\n"),
        ("import adds\nprint(0)\nimport reads", "0\n[1] 0\n"),
        ("import counts\nfrom shared import count\nprint(count)", "1\n"),
        ("import shared\nshared.count = 5\nimport unrelated", ""),
    ] {
        assert_eq!(build(main).expect(main).output, output);
    }
}

#[test]
fn an_edit_changes_an_importer_only_if_it_changes_the_importers_values() {
    let main = "import rules\nfrom rules import Base, RATES, price\nclass Order(Base): pass\n\
        FEE = price(1)\nPRICES = [price, RATES]";
    let hash = |rules: &str| {
        let modules = built(&[("main.py", main), ("rules.py", rules)]).unwrap().modules;
        modules.last().unwrap().hash()
    };
    let old = "class Base: pass\nRATES = [1, 2]\ndef price(count): return count * 2";
    let new = "def extra(): return (1, 2)\nRATES = {'a': [3]}\ndef price(count): return count + 1\n\
        class Base:\n def total(self): return 0";
    assert_eq!(hash(old), hash(new));
    assert_ne!(hash(old), hash(&old.replace("* 2", "* 3")));
}
