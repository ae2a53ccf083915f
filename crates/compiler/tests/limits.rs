//! No source, however it is shaped, may overflow the stack or make unbounded code.

use waypoint_compiler::{BuildError, compile};
use waypoint_machine::bytecode::verify;

fn refusal(source: &str) -> String {
    match compile("hostile.py", source) {
        Err(BuildError::Compile(diagnostics)) => {
            assert!(!diagnostics.to_string().is_empty());
            diagnostics.errors[0].message.clone()
        }
        other => panic!("expected a compile error, got {:?}", other.map(drop)),
    }
}

#[test]
fn deep_nesting_is_refused() {
    let nest = |open: &str, close: &str| {
        let count = 250_000 / (open.len() + close.len());
        format!("{}x{}", open.repeat(count), close.repeat(count))
    };
    let shapes = [("[", "]"), ("-", ""), ("", "+x"), ("", ".x"), ("", "()"), ("lambda:", "")];
    for (open, close) in shapes {
        assert!(refusal(&nest(open, close)).contains("nests"), "{open} {close}");
    }
    refusal(&"(".repeat(250_000));
    refusal(&format!("with {}x: pass", "x,".repeat(100_000)));
}

#[test]
fn a_large_file_is_refused() {
    assert!(refusal(&"x = 1\n".repeat(50_000)).contains("256 KiB"));
}

#[test]
fn nested_finally_blocks_cannot_explode() {
    let level = |depth| format!("{0}try: x()\n{0}finally:\n", " ".repeat(depth));
    let source: String = (0..60).map(level).collect();
    assert!(refusal(&format!("{source}{}x()", " ".repeat(60))).contains("instructions"));
}

#[test]
fn long_flat_code_compiles() {
    let sum = format!("x = 1{}", " + 1".repeat(2000));
    let table = format!("x = [{}]", "y,".repeat(100_000));
    let ladder = format!("if x: pass\n{}", "elif x: pass\n".repeat(10_000));
    for source in [sum, table, ladder] {
        verify(&compile("long.py", &source).unwrap()).unwrap();
    }
}

#[test]
fn a_top_level_cannot_print_without_bound_between_its_imports() {
    let source = "
for number in range(10):
    print('x' * 10_000_000)
    try: __import__(f'absent{number}')
    except ImportError: pass
";
    let sources = waypoint_compiler::Sources::single("hostile.py", source);
    let built = waypoint_compiler::build(&sources, waypoint_machine::Budget::default());
    assert!(matches!(built, Err(BuildError::TooLarge(message)) if message.contains("print")));
}

#[test]
fn an_installed_file_is_bounded_by_its_tokens() {
    use waypoint_compiler::{SentDirectory, Sources, build};
    let built = |source: String| {
        let directory = |name: &str, text: String| {
            SentDirectory::new([(name.into(), text.into_bytes())].into(), [].into())
        };
        let own = directory("main.py", "import large".into());
        build(&Sources::sent("main.py", own, &[directory("large.py", source)]), <_>::default())
    };
    assert!(built("name = 'some words of a long table'\n".repeat(20_000)).is_ok());
    let error = built("-".repeat(300_000) + "x").err().unwrap();
    assert!(error.to_string().contains("tokens"), "{error}");
}
