//! Places and rows from CSV files, and `table list`, `get` and `drop`.

use serde_json::{Value, json};

use crate::harness::{Cluster, run, text, waypoint};

const LOAD: [&str; 10] = [
    "table",
    "load",
    "stock",
    "--csv",
    "--place-column",
    "depot",
    "--key-column",
    "sku",
    "--numbers",
    "price",
];

#[test]
fn a_file_gives_the_same_rows_however_a_spreadsheet_has_saved_it() {
    let cluster = Cluster::start(1, 2);
    let clean = "depot,sku,price,note\ndepot-0,007,19.90,=1+1\ndepot-1,8,-2,\"a \"\"b\"\"\"\n";
    let expected = r#"{"place":"depot-0","key":"007","value":{"price":19.90,"note":"=1+1"}}
{"place":"depot-1","key":"8","value":{"price":-2,"note":"a \"b\""}}
"#;
    let dumped = clean.replace('=', "'\u{2060}=");
    for file in [
        clean.to_owned(),
        dumped.clone(),
        format!("\u{feff}{}", clean.replace(',', ";").replace('\n', "\r\n")),
        format!("Stock, by depot\n\n{}", clean.replace(',', "\t").replace('\n', "\t\n\t\t\n")),
        clean.replace(',', ", ").replace("depot, sku", "Depot, SKU"),
    ] {
        cluster.run(&["table", "create", "stock"], "").succeeds();
        cluster.run(&LOAD, &file).succeeds();
        assert_eq!(
            cluster.run(&["table", "dump", "stock"], "").succeeds().stdout,
            expected,
            "{file}"
        );
        let dump = [&["table", "dump"], &LOAD[2..8]].concat();
        assert_eq!(cluster.run(&dump, "").succeeds().stdout, dumped);
        cluster.run(&["table", "drop", "stock", "--force"], "").succeeds();
    }
}

#[test]
fn a_second_row_with_the_same_place_and_key_is_refused_unless_the_later_may_win() {
    let cluster = Cluster::start(1, 2);
    let load = ["table", "load", "inventory", "--csv", "--numbers", "qty"];
    let file = "place,key,qty\ndepot-0,bolts,40\ndepot-1,bolts,7\n\n depot-0,\"bolts\",2\n";
    let get = ["table", "get", "inventory", "bolts", "--place", "depot-0"];
    cluster.run(&load, file).fails(2, "line 5: line 2 has the key `bolts` at depot-0 too");
    assert_eq!(cluster.run(&get, "").succeeds().lines(), [json!({"qty": 40})]);
    cluster.run(&[&load[..], &["--later-wins"]].concat(), file).succeeds();
    assert_eq!(cluster.run(&get, "").succeeds().lines(), [json!({"qty": 2})]);
}

#[test]
fn bad_input_is_named_with_its_line_and_its_cause() {
    let cluster = Cluster::start(1, 1);
    cluster.run(&["table", "create", "stock"], "").succeeds();
    for (row, saying) in [
        ("depot-0,b,\"1,234\"", "line 6: column `price`: `1,234` is ambiguous"),
        ("depot-0,b,1,234", "line 6: column 4 has `234`"),
        ("depot-0,b", "line 6: it ends before the column `price`"),
        ("moon,b,1", "line 6: there is no place `moon`"),
    ] {
        let file = format!("A title\ndepot,sku,price\ndepot-0,\"a\na\",1\n\n{row}\n");
        cluster.run(&LOAD, &file).fails(2, saying);
        cluster.run(&LOAD, &file.replace('\n', "\r\n")).fails(2, saying);
    }
    cluster.run(&LOAD, "depot;item;price\n").fails(2, "no column `sku`");
    cluster.run(&LOAD[..3], "[{}]").fails(2, "not an array");
    cluster
        .run(&LOAD[..3], r#"{"place": "depot-0", "key": "k", "value": [NaN]}"#)
        .fails(2, "no `NaN`");
    cluster
        .run(&LOAD[..3], "\u{feff}{\"place\": \"depot-0\", \"key\": 17, \"value\": 1}")
        .succeeds();
    let get = |key| cluster.run(&["table", "get", "stock", key, "--place", "depot-0"], "");
    assert_eq!(get("17").succeeds().stdout, "1\n");
    get("18").fails(1, "has no `18`");
}

#[test]
fn the_rows_of_a_dropped_table_never_come_back() {
    let mut cluster = Cluster::start(3, 2);
    let row =
        |n| json!({"place": "depot-1", "key": n, "value": "x".repeat(100)}).to_string() + "\n";
    cluster
        .run(&["table", "load", "inventory"], &String::from_iter((0..100_000).map(row)))
        .succeeds();
    cluster.run(&["table", "drop", "inventory"], "").fails(1, "has 100000 rows");
    cluster.run(&["table", "drop", "inventory", "--force"], "").succeeds();
    cluster.run(&["table", "drop", "inventory"], "").fails(2, "no table");
    cluster.run(&["place", "add", "Leeds"], "").succeeds();
    let listed = cluster.run(&["table", "list", "--json"], "").succeeds().lines();
    assert_eq!(listed, [json!({"name": "manifests", "rows": 0, "bytes": 0})]);
    cluster.run(&["table", "create", "inventory"], "").succeeds();
    cluster.run(&["table", "load", "inventory"], &String::from_iter((0..5000).map(row))).succeeds();
    cluster.cut_power();
    cluster.start_nodes(0..3);
    assert_eq!(cluster.run(&["table", "dump", "inventory"], "").succeeds().lines().len(), 5000);
}

#[test]
fn a_file_of_places_gives_each_its_host_region_and_capacity() {
    let directory = tempfile::tempdir().unwrap();
    let (file, cluster) = (directory.path().join("depots.csv"), directory.path().join("c"));
    let init = |csv: &str| {
        std::fs::write(&file, csv).unwrap();
        run(&mut waypoint(&["cluster", "init", text(&cluster), "--places-file", text(&file)]), "")
    };
    init("name\nLeeds\nYork\nLeeds\n").fails(2, "line 4: `Leeds` is on line 2 too");
    init("Depots\ntown;region\nLeeds;north\n").fails(2, "no column `name`, only `town, region`");
    init("name,capacity\nLeeds,5.000\n").fails(2, "line 2: the `capacity`");
    init("name,region\nLeeds,north\n").fails(2, "`Leeds` needs a node in the region `north`");
    init("Name;Region;Host;Capacity\nLeeds;north;a.test;5.0\nYork;north;b.test\nHull;north;c.test\nRipon;north;b.test;\n").succeeds();
    let description = std::fs::read(cluster.join("cluster.json")).unwrap();
    let map = &serde_json::from_slice::<Value>(&description).unwrap()["map"];
    let ripon = &map["places"][3];
    assert_eq!([&ripon["listing"]["name"], &ripon["region"]], ["Ripon", "north"]);
    assert_eq!(map["nodes"][ripon["replicas"][0].as_u64().unwrap() as usize]["host"], "b.test");
    assert_eq!(map["initial_capacities"], json!([5, 100_000, 100_000, 100_000]));
}
