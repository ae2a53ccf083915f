//! Where the machine cannot do as CPython does, it says so.

const TOP_LEVEL: &str = "
import array, pickle, struct, sys
from waypoint import sleep
NAN = bytes.fromhex('010000000000f87f')
def swap():
    global swap, other
    for _ in globals():
        other = globals().pop('swap', None)
def main():
";

#[test]
fn what_would_differ_is_unsupported() {
    for (construct, body) in [
        ("packing a NaN", "struct.pack('<d', *struct.unpack('<d', NAN))"),
        (
            "packing a NaN",
            "[it] = struct.unpack('>f', b'\\x7f\\x80\\0\\1'); sleep(0); struct.pack('>f', it + 1)",
        ),
        ("packing a NaN", "array.array('d', [array.array('d', NAN)[0]])"),
        ("packing a NaN", "pickle.dumps(memoryview(NAN).cast('d')[0])"),
        ("a frame that has ended", "(lambda: sys._getframe())().f_lineno"),
        ("replacing one global", "swap()"),
    ] {
        let failures = crate::run_text(&format!("{TOP_LEVEL}    {body}")).failures;
        assert!(
            matches!(&failures[..], [it] if it.kind == "Unsupported" && it.message.contains(construct)),
            "{body}: {failures:?}"
        );
    }
}

#[test]
#[should_panic(expected = "it was packed")]
fn known_issue_another_agent_does_not_drop_the_payload_of_a_nan() {
    let body =
        "import waypoint; struct.pack('<d', *waypoint.spawn(struct.unpack, '<d', NAN).join())";
    assert!(
        !crate::run_text(&format!("{TOP_LEVEL}    {body}")).failures.is_empty(),
        "it was packed"
    );
}
