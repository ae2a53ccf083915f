//! A C extension counts as not installed wherever the program is ready for that.

use waypoint_compiler::{BuildError, Sources, build};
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
