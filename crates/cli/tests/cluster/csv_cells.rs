//! Every CSV file is stored as it was written, or refused with its line.

use fastrand::Rng;
use serde_json::{Value, json};

use crate::harness::{Cluster, Run, run, text, waypoint};

const LOAD: [&str; 4] = ["table", "load", "inventory", "--csv"];
const DUMP: [&str; 4] = ["table", "dump", "inventory", "--csv"];

#[test]
fn stray_quotes_and_cut_files_are_refused_with_their_line() {
    let cluster = Cluster::start(1, 2);
    for (rows, saying) in [
        ("depot-0,b,\"fragile\ndepot-0,c,ok\n", "line 3: a quote is never closed"),
        ("depot-0,b,\"cut o", "line 3: a quote is never closed"),
        ("depot-0,b,\"Titan\" hinge\n", "line 3: column 3 has text after its closing quote"),
        ("depot-0,b,\"\ndepot-1,c,\"\n", "line 3: a quote here hides the row `depot-1,c,"),
        ("depot-0,b,\"x\ndepot-1,c,ok\ndepot-1,d,pipe 3\"\n", "line 3: a quote here hides"),
        ("depot-0,b,\"\n\"depot-1\",c,\"\n", "line 3: column 3 has text after its closing quote"),
        ("depot-0,b,\"\n\"\"depot-1\"\",c,\"\n", "line 3: a quote here hides"),
        ("depot-0,b", "line 3: it ends before the column `note`"),
    ] {
        for end in ["\n", "\r\n", "\r"] {
            let file = format!("place,key,note\ndepot-0,a,ok\n{rows}").replace('\n', end);
            cluster.run(&LOAD, &file).fails(2, saying);
        }
    }
    assert_eq!(cluster.run(&DUMP[..3], "").succeeds().lines().len(), 1);
}

#[test]
fn two_stray_quotes_among_quoted_cells_are_a_cell_of_several_lines() {
    let cluster = Cluster::start(1, 2);
    cluster.run(&LOAD, "place,key,note\n\"depot-0\",\"b\",\"\ndepot-1,c,\"\n").succeeds();
    let row = json!({"place": "depot-0", "key": "b", "value": {"note": "\ndepot-1,c,"}});
    assert_eq!(cluster.run(&DUMP[..3], "").succeeds().lines(), [row]);
}

#[test]
fn cells_and_the_names_of_columns_are_kept_as_written() {
    let cluster = Cluster::start(1, 1);
    for (file, key, note) in [
        ("place,key,Qty,note \ndepot-0,  1,5, a \n", "  1", " a "),
        ("place, key, Qty, note\ndepot-0, \"  2\", 5, \" a, b\" \n", "  2", " a, b"),
        ("place,\tkey,\tQty,\tnote\ndepot-0,\t5,\t5,\t\"\ta\"\n", "5", "\ta"),
        ("place\tkey\tnote\tQty\ndepot-0\t 6\t\t5\n", " 6", ""),
        ("place,key,Qty,note\ndepot-0,7,5,\"a;'+44\n'-18 C'\"\n", "7", "a;'+44\n'-18 C'"),
        ("place,key,Qty,note\ndepot-0,3,5,pipe 3\"\n", "3", "pipe 3\""),
        ("\"Best\" stock\nplace,key,Qty,note\ndepot-0,4,5,\"to\na,b,c,d\"\n", "4", "to\na,b,c,d"),
    ] {
        cluster.run(&[&LOAD[..], &["--numbers", "qty"]].concat(), file).succeeds();
        let row = cluster.run(&["table", "get", "inventory", key, "--place", "depot-0"], "");
        assert_eq!(row.succeeds().lines(), [json!({"Qty": 5, "note": note})]);
    }
}

#[test]
fn a_cell_of_several_lines_loads_from_any_column_but_ditto_marks_do_not() {
    let cluster = Cluster::start(1, 2);
    for column in 0..=3 {
        let line = |cells: [&str; 3], note: &str| {
            let mut cells = cells.to_vec();
            cells.insert(column, note);
            cells.join(",") + "\r\n"
        };
        let header = line(["key", "place", "qty"], "note");
        for note in
            ["one\ntwo", "dented\nre-packed, resealed", "a,b\nc,d,e,f\ng,h,i", "\n", "\nx\n"]
        {
            let file = header.clone() + &line(["a", "depot-0", "4"], &format!("\"{note}\""));
            cluster.run(&LOAD, &file).succeeds();
            let rows = cluster.run(&DUMP[..3], "").succeeds().lines();
            assert_eq!(rows[0]["value"], json!({"note": note, "qty": "4"}));
        }
        for (opening, closing) in [("\"", "\""), ("\"new", "pipe 3\"")] {
            let rows = line(["a", "depot-0", "4"], opening) + &line(["b", "depot-1", "5"], closing);
            cluster.run(&LOAD, &(header.clone() + &rows)).fails(2, "line 2: a quote here hides");
        }
    }
}

#[test]
fn other_quoted_cells_do_not_confuse_the_search_for_hidden_rows() {
    let cluster = Cluster::start(1, 1);
    let file = "address,place,key,hours\n\"Unit 4\nQuay\",depot-0,a,\"9-5\nShut on Sundays\"\n";
    cluster.run(&LOAD, file).succeeds();
    for rows in [
        "b,\",\",\",depot-0\nc,,\",depot-0\n",
        "b,\",Washer,depot-0\nc,\",\"Bolt, M8\",depot-0\n",
        "\"b,1\",\",Washer,depot-0\nc,\",Bolt,depot-0\n",
    ] {
        let file = format!("key,supplier,item,place\n{rows}");
        cluster.run(&LOAD, &file).fails(2, "line 2: a quote here hides the row `c,");
    }
    cluster.run(&LOAD, "key,supplier,item,place\nb,\",\",depot-0\n").fails(2, "line 2: two ditto");
}

#[test]
fn no_row_passes_for_a_title_or_for_part_of_the_header() {
    let cluster = Cluster::start(1, 1);
    let rest = "place,key,note\ndepot-0,b,ok\n";
    for (top, saying) in [
        ("place,key,\"note\"s\ndepot-0,a,ok\n\n", "line 1: this header has a stray quote"),
        ("place;key;\"note\"s\ndepot-0;a;ok\n", "line 1: this header has a stray quote"),
        ("depot-0,a,\"two\n\nparagraphs\"\n", "line 1: this row is above the header"),
        ("plcae,key,note\ndepot-0,a,ok\n", "line 2: this row is above the header"),
        ("depot-0,a,ok\n", "line 1: this row is above the header, which is on line 2"),
        ("place,key,\"note\ndepot-0,a,pipe 3\"\n", "line 1: a quote here hides"),
    ] {
        cluster.run(&LOAD, &format!("{top}{rest}")).fails(2, saying);
    }
    cluster.run(&LOAD, "\"bolts, M8\",depot-0,a\nitem,place,key\n").fails(2, "line 1: this row");
    assert!(cluster.run(&DUMP[..3], "").succeeds().lines().is_empty());
    for title in ["depot-0,,\n", "depot-0,Monday\n,,\n", "Place,depot-0\nDay,Monday\n"] {
        cluster.run(&LOAD, &format!("{title}{rest}")).succeeds();
    }
}

fn awkward_text(random: &mut Rng) -> String {
    let pieces = Vec::from_iter(
        "a/é/ /\u{a0}/\"/'/,/;/|/'=/\u{2060}/'\u{2060}/\t/\r/\n/=/-/+/@/7/null/\\/{}/\0/\ndepot-0,k,1,2,3,4,5".split('/'),
    );
    (0..random.usize(..6)).map(|_| *random.choice(&pieces).unwrap()).collect()
}

#[test]
fn awkward_rows_come_back_from_a_dump_in_which_nothing_is_a_formula() {
    let cluster = Cluster::start(1, 1);
    for seed in 0..8 {
        let random = &mut Rng::with_seed(seed);
        let field = awkward_text(random) + "f" + &awkward_text(random);
        let rows = String::from_iter((0..300).map(|_| {
            let key = awkward_text(random) + "k" + &awkward_text(random);
            let text = awkward_text(random);
            let value = match random.u8(..8) {
                0 => json!(text),
                1 => json!([text, -2]),
                2 => random.choice([json!(40), json!(-1e-7), json!(null), json!(true)]).unwrap(),
                3 => json!({"_value": text}),
                _ => json!({&field: text, "value": awkward_text(random)}),
            };
            json!({"place": "depot-0", "key": key, "value": value}).to_string() + "\n"
        }));
        let load_afresh = |command: &[&str], input: &str| {
            cluster.run(&["table", "drop", "inventory", "--force"], "").succeeds();
            cluster.run(&["table", "create", "inventory"], "").succeeds();
            cluster.run(command, input).succeeds();
            cluster.run(&DUMP[..3], "").succeeds().lines()
        };
        let before = load_afresh(&LOAD[..3], &rows);
        let file = cluster.run(&DUMP, "").succeeds().stdout;
        for cell in file.split([';', '\t', '\r', '\n']) {
            assert!(!cell.trim_start_matches([' ', '"']).starts_with(['=', '+', '@']), "{cell}");
        }
        assert_eq!(load_afresh(&LOAD, &file), before, "seed {seed}");
    }
}

#[test]
fn a_file_of_places_is_refused_if_a_cell_would_be_dropped_or_misread() {
    let directory = tempfile::tempdir().unwrap();
    let (file, cluster) = (directory.path().join("depots.csv"), directory.path().join("c"));
    let init = |csv: &str| {
        std::fs::write(&file, csv).unwrap();
        run(&mut waypoint(&["cluster", "init", text(&cluster), "--places-file", text(&file)]), "")
    };
    init("name,capacity\nLeeds,20,000\n").fails(2, "line 2: column 3 has `000`");
    init("name\nLeeds\n---\n").fails(2, "line 3: the `name`, `---`, has no letter");
    init("name,capcity\nLeeds,20\n").fails(2, "call it `capacity`");
    init("name,capacity\nLeeds,20\nYork,5\nTotal,25\n").fails(2, "line 4: `Total` looks like");
    init("name,note\nLeeds,\"new\nYork,old\n").fails(2, "line 2: a quote is never closed");
    init("name,note\nLeeds,\"\nYork,\"\n").fails(2, "line 2: a quote here hides");
    init("Name,Depot list\nname,capacity,cost\nLeeds,20,7\n").succeeds();
    let description = std::fs::read(cluster.join("cluster.json")).unwrap();
    let map = &serde_json::from_slice::<Value>(&description).unwrap()["map"];
    assert_eq!(map["initial_capacities"], json!([20]));
}

fn init(csv: &str) -> Run {
    let directory = tempfile::tempdir().unwrap();
    let (file, cluster) = (directory.path().join("depots.csv"), directory.path().join("c"));
    std::fs::write(&file, csv).unwrap();
    run(&mut waypoint(&["cluster", "init", text(&cluster), "--places-file", text(&file)]), "")
}

/// Two places and two stray quotes are the same bytes.
#[test]
#[should_panic(expected = "a quote here hides the row")]
fn known_issue_an_address_may_have_a_line_that_could_be_a_place() {
    init("name,address\nLeeds,\"Unit 4\nHunslet,LS10\"\n").succeeds();
}

#[test]
fn a_file_of_places_may_have_addresses_but_hides_no_place() {
    for address in
        ["Unit 4\nDock Road, Hunslet, Leeds", "Nave 4\nCalle Mayor, 12, Vigo", "\nQuay\n"]
    {
        init(&format!("name,capacity,address\nLeeds,500,\"{address}\"\n")).succeeds();
        init(&format!("name,address\nLeeds,\"{address}\"\n")).succeeds();
        init(&format!("address,name,capacity\n\"{address}\",Leeds,500\n")).succeeds();
    }
    init("name,\"opening\nhours\",capacity\nLeeds,9 to 5,500\n").succeeds();
    init("address,name,capacity,hours\n\"Unit 4\nQuay\",Leeds,500,\"9-5\nor later\"\n").succeeds();
    init("name,address,hours\nLeeds,\"Unit 4\nQuay\",\"Mon,Tue\nor later\"\n").succeeds();
    init("name,days\nLeeds,\"In: Mon,Wed\nOut: Tue,Thu\"\n").succeeds();
    for rows in [
        "York,400,\",High St\nHull,300,\",\"Unit 4, Quay St\"\n",
        "Bath,300,\"\nDerby,200\nYork,400,\"\n",
        "Bath,300,new,\"\nYork, 400,\"\n",
        "Bath,300,\"new\nDerby\nYork,400,pipe 3\"\n",
    ] {
        init(&format!("name,capacity,notes,phone\n{rows}")).fails(2, "line 2: a quote here hides");
    }
    init("a,b,c,name\n\",\",\",Leeds\n\",\",\",York\n").fails(2, "line 2: a quote here hides");
    init("name,notes,phone,capacity\nBath,\",\",300\n").fails(2, "line 2: two ditto marks");
    init("Leeds,500\nname,capacity\nYork,300\n").fails(2, "line 1: this row is above the header");
    init("York,Cy\nname,manager\nLeeds,Bob\n").fails(2, "line 1: this row is above");
    init("Leeds\nname\nYork\n").fails(2, "line 1: this row is above");
    init("Depots\nname\nLeeds\nYork\n").fails(2, "line 1: this row is above");
    init("Depots\n\nname\nLeeds\nYork\n").succeeds();
    init("name,region\nLeeds,north\nname,region,capacity\nYork,north,3\n")
        .fails(2, "line 1: this header");
    init("name,\"note\"s\nLeeds,new\nname,notes\nYork,old\n").fails(2, "line 1: this header");
}
