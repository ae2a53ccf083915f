//! Garbled packets, into the decoder and into running nodes. `waypoint-sim fuzz` runs more seeds.

use bytes::Bytes;
use rand_pcg::Pcg64Mcg;
use rand_pcg::rand_core::{RngCore, SeedableRng};
use waypoint_node::{Encoded, PROTOCOL_VERSION, Packet};
use waypoint_sim::{Detail, Features, is_stop_at_a_false_record, run_with_forgeries};

/// A list reserves up to 1 MiB before it has read anything, and lists nest.
const RESERVED_BYTES_MAX: u64 = 8 << 20;
const MEMORY_PER_BYTE_MAX: u64 = 1024;

fn decode_within_bounds(bytes: Bytes) {
    let allowed = RESERVED_BYTES_MAX + MEMORY_PER_BYTE_MAX * bytes.len() as u64;
    let used = allocation_counter::measure(|| drop(Packet::decode(&bytes))).bytes_max;
    assert!(used <= allowed, "{used} bytes were allocated for {bytes:?}");

    // As a head by itself, and as one that gives its second string a body.
    for head in [bytes.clone(), [&[1, 1], &bytes[..]].concat().into()] {
        let bodies = vec![bytes.clone(); Encoded::bodies_after(&head).unwrap_or(0)];
        let used = allocation_counter::measure(|| drop(Encoded::received(head, bodies).decode()));
        assert!(used.bytes_max <= allowed, "{used:?} for a head with {bytes:?}");
    }
}

#[test]
fn random_bytes_are_decoded_within_bounds() {
    let mut random = Pcg64Mcg::seed_from_u64(0);
    // Small numbers are variants and lengths that get further, and 0xff makes a number huge.
    let mut draw = || match random.next_u32().to_le_bytes() {
        [0..32, ..] => 0xff,
        [32..64, byte, ..] => byte,
        [64..160, byte, ..] => byte % 16,
        [_, byte, ..] => byte % 2,
    };
    for round in 0..300_000 {
        let body = std::iter::repeat_with(&mut draw).take(round % 200);
        decode_within_bounds([PROTOCOL_VERSION].into_iter().chain(body).collect());
    }
}

#[test]
fn garbled_packets_stop_a_node_only_by_putting_a_false_record_in_its_log() {
    let surveys = [(0..40, ""), (1000..1010, "--frenzy"), (2_000_000..2_000_020, "--retirements")];
    for (seed, flags) in
        surveys.into_iter().flat_map(|(seeds, it)| seeds.zip(std::iter::repeat(it)))
    {
        let (run, forgeries) =
            run_with_forgeries(Features::from_flags(flags), seed, Detail::Nothing);
        if let Some(panic) = run.violation {
            assert!(is_stop_at_a_false_record(&panic), "seed {seed} {flags}: {panic}");
        }
        forgeries.into_iter().for_each(decode_within_bounds);
    }
}
