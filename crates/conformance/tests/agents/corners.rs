//! Where the machine cannot do as CPython does, it says so.

const TOP_LEVEL: &str = "
import array, pickle, struct, sys
from waypoint import agent, me, receive, send, sleep, spawn, travel
NAN = bytes.fromhex('010000000000f87f')
def swap():
    global swap, other
    for _ in globals():
        other = globals().pop('swap', None)
def far():
    travel('depot-1')
    return struct.unpack('<d', NAN)
def tell(listener, make):
    send(listener, make(*struct.unpack('<d', NAN)))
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
        ("packing a NaN", "struct.pack('<d', *spawn(struct.unpack, '<d', NAN).join())"),
        ("packing a NaN", "struct.pack('<d', agent(far).join()[0] + 1)"),
        ("packing a NaN", "spawn(tell, me(), complex); struct.pack('<d', receive().real)"),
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
fn an_agent_that_gets_no_nan_may_pack_its_own() {
    let body = "spawn(tell, me(), repr); receive(); struct.pack('<d', float('nan'))";
    assert!(crate::run_text(&format!("{TOP_LEVEL}    {body}")).failures.is_empty());
}
