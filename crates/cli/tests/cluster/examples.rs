//! The examples do what they say. `reconcile.py` and its variant are run by the night.

use std::path::Path;

use crate::harness::{Cluster, text};

const EXAMPLES: [(&str, &str); 6] = [
    ("first_hop", "woke at depot-0\ncalled at depot-1\ncalled at depot-2\n"),
    (
        "stocktake",
        "depot-1: bolts booked as 0, counted as 40
depot-2: nuts booked as 0, counted as 7
depot-1: bolts booked as 40, counted as 38
",
    ),
    (
        "fan_out",
        "depot-0 now has 10 pallets
depot-1 now has 11 pallets
depot-2 now has 12 pallets
and I never left depot-0
",
    ),
    (
        "binding_rules",
        "copy:   ['from the office'] here, and ['from the office', 'added on the road'] there
move:   the parcel has left
ref:    ['delivered a clock to depot-1 (written at depot-0)']
rebind: the van is absent here, and parked there
",
    ),
    (
        "supervisor",
        "depot-0 counted aisles [1, 2, 3]
depot-1 counted aisles [1, 2, 3]
depot-2 counted aisles [1, 2, 3]
",
    ),
    (
        "full_depot",
        "depot-1 is full, so I am still at depot-0
still no room, so I will unload next door
unloaded at depot-2
",
    ),
];

#[test]
fn each_example_prints_what_it_should() {
    let cluster = Cluster::start(1, 3);
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples");
    for (name, expected) in EXAMPLES {
        if name == "full_depot" {
            cluster.set_capacity("depot-1", 0);
        }
        let path = folder.join(name).with_extension("py");
        assert_eq!(cluster.run(&["run", text(&path)], "").succeeds().stdout, expected, "{name}");
    }
}
