//! Each program in `diagnostics/` has errors or warnings, and the snapshot beside it is what its author is told.

use waypoint_compiler::{BuildError, Sources, check};

#[test]
fn errors_show_their_line_and_a_remedy() {
    insta::glob!("diagnostics/*.py", |path| {
        let diagnostics = match check(&Sources::at(path)) {
            Err(BuildError::Compile(errors)) => errors,
            warnings => warnings.unwrap().remove(0),
        };
        let name = path.file_stem().unwrap().to_str().unwrap();
        let mut settings = insta::Settings::new();
        settings.set_snapshot_path("diagnostics");
        settings.set_prepend_module_to_snapshot(false);
        settings.set_omit_expression(true);
        settings.bind(|| insta::assert_snapshot!(name, diagnostics.to_string()));
    });
}
