//! A change to the frames would look like damage to the next binary, which would set the log aside.

use bytes::Bytes;
use waypoint_formats::Format;
use waypoint_machine::ProgramHash;
use waypoint_node::arbiter::{Plea, Revocations};
use waypoint_node::exclusion::{Pact, Promises, StoredWarrants};
use waypoint_node::{BlobKey, Entry, GroupId, NodeId, Write};

use crate::data_directory::FORMAT;
use crate::log::deduplicate::Recipe;
use crate::log::frame::{self, Change, Draft, Header, Sequence};
use crate::log::item::draft_of;
use crate::log::segment::Segment;
use crate::log::{Directory, Log, Space};

/// Its header and its values are laid out by hand, so no type describes them.
fn frame_with_every_kind_of_value() -> Vec<u8> {
    let (group, data) = (GroupId(1), || Bytes::from_static(b"data"));
    let entry = Entry { index: 2, term: 3, data: data(), programs: vec![ProgramHash([4; 32])] };
    let draft = draft_of(
        &[
            Write::Entries { group, entries: vec![entry] },
            Write::HardState { group, term: 5, vote: Some(NodeId(6)), commit: 7, led_term: 4 },
            Write::Checkpoint { group, index: 8, term: 9, data: data(), discards_log: false },
            Write::PutBlob { key: BlobKey::Map, data: data() },
        ],
        Draft::put,
    );
    let mut head = frame::head(&[&draft]);
    Header { sequence: Sequence(11), oldest_needed: Sequence(10) }.stamp(&mut head, 12);
    [head, draft.parts().concat()].concat()
}

#[test]
fn the_log_is_as_pinned() {
    let format = (Format::default().with::<Change>().with::<Recipe>().with::<StoredWarrants>())
        .with_fact("data format", FORMAT)
        .with_fact("a frame", blake3::hash(&frame_with_every_kind_of_value()))
        .with_fact("a segment", Segment::new(1, 2, 0).name);
    format.assert_reads_released("f37bc3b1/log");
    format.assert_pinned("log");
}

#[test]
fn an_exclusion_has_its_old_bytes_unless_it_has_warrants() {
    let (group, pact) = (GroupId(1), Pact { ally: NodeId(1), excluded: NodeId(2) });
    let plea = Plea { pact, revoke: None };
    let warrant =
        Revocations::default().rule(NodeId(0), plea, NodeId(3), Default::default()).standing;
    let plain = Promises { pacts: [pact].into(), vouches: true, ..Promises::default() };
    let pledged = [(pact, [warrant].into())].into();
    let warrants = StoredWarrants { pledged, vouched: [warrant].into() };
    for promises in [plain.clone(), Promises { warrants, ..plain.clone() }] {
        let write = Write::Exclusion { group, promises: promises.clone() };
        let bytes = draft_of(std::slice::from_ref(&write), Draft::put).parts().concat();
        assert_eq!(bytes.ends_with(&[1, 1, 2, 1]), promises == plain);

        let (directory, space) = (tempfile::tempdir().unwrap(), || Space::with_budget(1 << 20));
        let open = || Log::open(Directory::open(directory.path()).unwrap(), space(), 0).unwrap();
        open().0.write_and_sync(&[write]).unwrap();
        assert_eq!(open().1.groups[&group].exclusion, promises);
    }
}
