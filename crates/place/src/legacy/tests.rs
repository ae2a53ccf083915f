use std::collections::HashSet;
use std::mem::discriminant;

use super::*;
use crate::common::version::BASE_VERSION;

/// A first state, the records after it, and one hash of the states that the release had after each of them.
type Log = (Bytes, Vec<Bytes>, [u8; 32]);

/// The logs that the release's own transcripts wrote. See `tests/released/README.md`.
fn released_logs() -> Vec<Log> {
    let packed = include_bytes!("../../../../tests/released/f37bc3b1/records.zst");
    let bytes = zstd::decode_all(&packed[..]).unwrap();
    let mut reader = postcard::Deserializer::from_bytes(&bytes);
    std::iter::from_fn(|| serde::Deserialize::deserialize(&mut reader).ok()).collect()
}

#[test]
fn every_kind_of_old_change_leaves_the_bytes_that_it_left_in_the_release() {
    let mut kinds = HashSet::new();
    for (first, records, hash) in released_logs() {
        let (mut state, mut hasher) =
            (VersionedState::decode(&first).unwrap(), blake3::Hasher::new());
        for record in &records {
            state.apply_record(record).unwrap();
            hasher.update(&state.encode());
            v10::record::stored::decode(record, |it| _ = kinds.insert(discriminant(&it))).unwrap();
        }
        assert_eq!(hasher.finalize(), hash);
    }
    // The 38th is `Publish`, which only the saved clusters have.
    assert_eq!(kinds.len(), 37, "{kinds:?}");
}

#[test]
fn replicas_convert_to_the_same_state_wherever_their_checkpoints_are() {
    for (first, records, _) in released_logs() {
        let mut state = VersionedState::decode(&first).unwrap();
        for record in &records {
            state.apply_record(record).unwrap();
            let converted = VersionedState::decode(&state.encode()).unwrap().into_current();
            assert!(converted == *state.to_current());
            assert!(converted.programs().is_subset(&state.programs()));
            assert!(State::decode(&converted.encode()).unwrap() == converted);
        }
    }
}

#[test]
fn an_elided_record_keeps_its_version() {
    let mut saved_bytes = 0;
    for record in released_logs().into_iter().flat_map(|(_, records, _)| records) {
        let elided = stored::elide(&record, |_| true).record;
        assert!(is_v10(&elided) && v10::record::stored::decode(&elided, drop).is_ok());
        saved_bytes += record.len() - elided.len();
    }
    assert!(saved_bytes > 0);
}

#[test]
fn an_initial_state_converts_to_a_new_one() {
    let tables = ["stock".into()];
    for place in [PlaceId(0), PlaceId(7)] {
        let converted = VersionedState::initial(place, 10, &tables, Some(3)).into_current();
        assert_eq!(
            State { version: BASE_VERSION, ..converted },
            State::new(place, 10, &tables).in_cluster_of(3)
        );
    }
}

/// The release did not count what a loss recovery adds to the launch records.
#[test]
fn the_conversion_takes_over_none_of_the_releases_counts_of_a_home() {
    let mut miscounts = 0;
    for (first, records, _) in released_logs() {
        let mut state = VersionedState::decode(&first).unwrap();
        for record in &records {
            state.apply_record(record).unwrap();
            let Version::V10(mut old) = state.0.clone() else { panic!("the record is new") };
            let has_losses = !old.loss_recovery.lost.is_empty();
            for batch in old.homes.values_mut().flat_map(|home| home.batches.values_mut()) {
                let running = batch.running.values().map(|it| it.size_bytes());
                let ended = batch.outcomes.with_states_from(0).map(|it| it.stored_bytes());
                let mut empty = v10::home::batch::Batch::default();
                let left =
                    batch.left.iter().map(|((id, agent), it)| empty.keep(id, *agent, it.clone()));
                let salvaged = batch.salvaged.values().map(|(_, it)| it.size_bytes());
                let bytes: usize = running.chain(ended).chain(left).chain(salvaged).sum();
                assert!(bytes == batch.counted_bytes || has_losses);
                miscounts +=
                    usize::from(bytes != std::mem::replace(&mut batch.counted_bytes, bytes));
            }
            assert!(VersionedState(Version::V10(old)).into_current() == *state.to_current());
        }
    }
    assert!(miscounts > 0);
}
