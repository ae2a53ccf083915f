//! Whatever the library imports for a feature ships with a program that imports only what CPython would need.

/// On each line are a program's imports, and after ` | ` the body of its `main`.
const PROGRAMS: &str = include_str!("shipping.txt");

#[test]
fn each_feature_works_in_a_program_of_its_own() {
    let failure = |line: &str| {
        let (imports, body) = line.split_once(" | ").unwrap();
        let world = crate::run_text(&format!("{imports}\ndef main(): {body}\n"));
        world.failures.first().map(|it| format!("{line}\n    {}: {}\n", it.kind, it.message))
    };
    let failures = String::from_iter(PROGRAMS.lines().filter_map(failure));
    assert!(failures.is_empty(), "{failures}");
}
