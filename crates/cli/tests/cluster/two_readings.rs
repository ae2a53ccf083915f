//! A CSV file that can be read in two ways is refused, with its line and the flag that settles it.

use serde_json::{Value, json};

use crate::harness::{Cluster, Run, run, text, waypoint};

fn load(cluster: &Cluster, flags: &str, file: &str) -> Run {
    let line = format!("table load inventory --csv {flags}");
    cluster.run(&Vec::from_iter(line.split_whitespace()), file)
}

/// Empties the table, and returns each row's key and value.
fn take_rows(cluster: &Cluster) -> Value {
    let rows = cluster.run(&["table", "dump", "inventory"], "").succeeds().lines();
    cluster.run(&["table", "drop", "inventory", "--force"], "").succeeds();
    cluster.run(&["table", "create", "inventory"], "").succeeds();
    rows.iter().map(|it| json!([it["key"], it["value"]])).collect()
}

#[test]
fn only_a_marked_guard_is_removed_unless_the_user_says_otherwise() {
    let cluster = Cluster::start(1, 1);
    let file = "place,key,'=n\ndepot-0,'+44,'tis\ndepot-0,+44,'@a\n";
    load(&cluster, "", file).fails(2, "line 1: column 3 has `'=n`");
    load(&cluster, "", &file.replace("'=n", "n")).fails(2, "line 2").fails(2, "--apostrophes keep");
    load(&cluster, "--apostrophes remove", file).fails(2, "line 2 has the key `+44`");
    load(&cluster, "--apostrophes remove --later-wins", file).succeeds();
    assert_eq!(take_rows(&cluster), json!([["+44", {"=n": "@a"}]]));
    load(&cluster, "--apostrophes keep", file).succeeds();
    let dump = cluster.run(&["table", "dump", "inventory", "--csv"], "").succeeds().stdout;
    let kept = json!([["'+44", {"'=n": "'tis"}], ["+44", {"'=n": "'@a"}]]);
    assert_eq!(take_rows(&cluster), kept);
    for flags in ["", "--apostrophes keep", "--apostrophes remove"] {
        load(&cluster, flags, &dump).succeeds();
        assert_eq!(take_rows(&cluster), kept);
    }
}

#[test]
fn a_guard_that_a_spreadsheet_has_changed_never_becomes_part_of_a_key() {
    let cluster = Cluster::start(1, 1);
    let rows = json!([["+44", {"n": "=1"}]]);
    let file = |guard: &str| format!("place,key,n\ndepot-0,{guard}+44,{guard}=1\n");
    // It has taken the apostrophe for its own sign of text.
    load(&cluster, "", &file("\u{2060}")).succeeds();
    assert_eq!(take_rows(&cluster), rows);
    // It has saved the dump in Windows-1252, or has read it so.
    for guard in ["'?", "'\u{e2}\u{81}\u{a0}"] {
        load(&cluster, "", &file(guard)).fails(2, "line 2").fails(2, "--apostrophes remove");
        load(&cluster, "--apostrophes remove", &file(guard)).succeeds();
        assert_eq!(take_rows(&cluster), rows);
    }
}

#[test]
fn an_empty_key_and_an_empty_field_name_come_back_from_a_dump() {
    let cluster = Cluster::start(1, 1);
    let row = |key| json!({"place": "depot-0", "key": key, "value": {"": 1}}).to_string() + "\n";
    cluster
        .run(&["table", "load", "inventory"], &["", " ", "\u{2060}"].map(row).concat())
        .succeeds();
    let dump = cluster.run(&["table", "dump", "inventory", "--csv"], "").succeeds().stdout;
    let before = take_rows(&cluster);
    load(&cluster, "", &dump).succeeds();
    assert_eq!(take_rows(&cluster), before);
    load(&cluster, "", "place,key\ndepot-0,\n").fails(2, "the key is empty");
}

#[test]
fn a_point_before_three_digits_needs_a_flag_in_a_file_with_semicolons() {
    let cluster = Cluster::start(1, 1);
    let file = "place;key;qty\ndepot-0;a;1.500\n";
    load(&cluster, "--numbers qty", file).fails(2, "line 2").fails(2, "--decimal-point");
    for (flags, file, qty) in [
        ("--numbers qty --decimal-comma", file, json!(1500)),
        ("--numbers qty --decimal-point", file, json!(1.5)),
        ("--numbers qty", &file.replace(';', ","), json!(1.5)),
        ("", file, json!("1.500")),
    ] {
        load(&cluster, flags, file).succeeds();
        assert_eq!(take_rows(&cluster), json!([["a", {"qty": qty}]]));
    }
}

#[test]
fn the_line_of_the_header_says_that_all_above_it_is_a_title() {
    let cluster = Cluster::start(1, 1);
    let file = "depot-0,Monday\nplace,key\ndepot-0,a\n";
    load(&cluster, "", file).fails(2, "line 1").fails(2, "--header-line 2");
    load(&cluster, "--header-line 1", file).fails(2, "no column `place`");
    load(&cluster, "--header-line 9", file).fails(2, "no header on line 9");
    load(&cluster, "--header-line 2", file).succeeds();
    assert_eq!(take_rows(&cluster), json!([["a", {}]]));
}

#[test]
fn a_line_above_the_header_that_could_be_a_place_is_refused() {
    let init = |top: &str, flags: &[&str]| {
        let directory = tempfile::tempdir().unwrap();
        let (file, cluster) = (directory.path().join("depots.csv"), directory.path().join("c"));
        std::fs::write(&file, format!("{top}name,capacity,phone\nLeeds,20,'+44 113\n")).unwrap();
        let line = ["cluster", "init", text(&cluster), "--places-file", text(&file)];
        run(waypoint(&line).args(flags), "")
    };
    for top in ["York\n", "York,,\n", "York,\"20,000\"\n", "\"York\",,\"a\nb\"\n", "York\n---\n"] {
        init(top, &[]).fails(2, "line 1: this row is above").fails(2, "--header-line");
    }
    init("York\n", &["--header-line", "2"]).succeeds();
    for top in ["Depots\n\n", "Depots\nMarch\n,,\n", "Day,Monday\n", "\"Our\ndepots\"\n", "sep=,\n"]
    {
        assert!(init(top, &[]).succeeds().stderr.contains("1 place"));
    }
}
