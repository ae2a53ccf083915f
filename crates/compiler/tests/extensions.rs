//! A C extension counts as not installed wherever the program is ready for that.

use waypoint_compiler::{BuildError, SentDirectory, Sources, build};
use waypoint_machine::Budget;

fn output(main: &str) -> Result<String, BuildError> {
    let files = [
        ("main.py", main),
        ("quick/__init__.py", ""),
        ("quick/tree.cpython-311-x86_64-linux-gnu.so", ""),
        ("quick/html.py", "def load():\n    from . import tree\nload()"),
        ("alone.abi3.so", ""),
    ];
    let files = files.map(|(name, source)| (name.to_owned(), source.to_owned()));
    build(&Sources::in_memory("main.py", files), Budget::default()).map(|built| built.output)
}

#[test]
fn only_a_try_that_catches_import_error_does_without_it() {
    for import in [
        "import alone",
        "from quick.tree import parse",
        "from quick import tree",
        "import quick.html",
        "__import__('quick.' + 'tree')",
    ] {
        let attempt = |caught| format!("try:\n    {import}\nexcept {caught}:\n    print('no')\n");
        let twice = attempt("ImportError") + &attempt("(KeyError, ModuleNotFoundError)");
        assert_eq!(output(&twice).unwrap(), "no\nno\n", "{import}");
        for main in [import.to_owned(), attempt("KeyError")] {
            let Err(BuildError::Failed { failure, .. }) = output(&main) else { panic!("{main}") };
            assert_eq!(failure.kind, "Unsupported", "{main}");
            assert!(failure.message.contains("the C extension"), "{}", failure.message);
        }
    }
}

#[test]
fn an_installed_package_that_fails_without_it_neither_runs_nor_ships() {
    let explains = "print('started')\ntry:\n    from .core import fast\nexcept ImportError:\n    import os\n    print(os.listdir('/'))";
    let directory = |files: &[(&str, &str)]| {
        let files = files.iter().map(|(name, text)| (name.to_string(), text.as_bytes().to_vec()));
        SentDirectory::new(files.collect(), [].into())
    };
    let installed = [directory(&[
        ("arrays/__init__.py", explains),
        ("arrays/core/__init__.py", ""),
        ("arrays/core/fast.abi3.so", ""),
        (
            "either/__init__.py",
            "try:\n    import either.fast\nexcept ImportError:\n    print('plain')",
        ),
        ("either/fast.abi3.so", ""),
        ("broken/__init__.py", "1 / 0"),
        ("broken/fast.abi3.so", ""),
    ])];
    let output = |main| {
        let sources = Sources::sent("main.py", directory(&[("main.py", main)]), &installed);
        build(&sources, Budget::default()).map_or_else(|it| it.to_string(), |it| it.output)
    };
    assert_eq!(
        output("try:\n    import arrays.core\nexcept ImportError:\n    print('no')"),
        "no\n"
    );
    assert!(output("import arrays").contains("Unsupported: the C extension `arrays`"));
    assert_eq!(output("import either"), "plain\n");
    assert!(output("import broken").contains("ZeroDivisionError"));
}
