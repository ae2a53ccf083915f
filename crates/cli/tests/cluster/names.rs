//! Names that only look like other names.

use crate::harness::Cluster;

#[test]
fn a_name_from_an_untidy_file_makes_no_second_place_or_table() {
    let cluster = Cluster::start(1, 1);
    for name in ["Leeds", "Zürich"] {
        cluster.run(&["place", "add", name], "").succeeds();
    }
    for (name, cause) in [
        ("Leeds ", "space"),
        ("Leeds\r", "carriage return"),
        ("\u{feff}Leeds", "byte order mark"),
        ("Zu\u{308}rich", "NFC"),
    ] {
        cluster.run(&["place", "add", name], "").fails(2, cause);
        cluster.run(&["table", "create", name], "").fails(2, cause);
    }
    assert_eq!(cluster.status()["places"].as_array().unwrap().len(), 3);
}
