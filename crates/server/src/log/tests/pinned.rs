//! A change to the frames would look like damage to the next binary, which would set the log aside.

use bytes::Bytes;
use waypoint_formats::Format;
use waypoint_machine::ProgramHash;
use waypoint_node::{BlobKey, Entry, GroupId, NodeId, Write};

use crate::data_directory::FORMAT;
use crate::log::deduplicate::Recipe;
use crate::log::frame::{self, Change, Draft, Header, Sequence};
use crate::log::item::draft_of;
use crate::log::segment::Segment;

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
    let format = (Format::default().with::<Change>().with::<Recipe>())
        .with_fact("data format", FORMAT)
        .with_fact("a frame", blake3::hash(&frame_with_every_kind_of_value()))
        .with_fact("a segment", Segment::new(1, 2, 0).name);
    format.assert_reads_released("f37bc3b1/log");
    format.assert_pinned("log");
}
