//! The places that have stopped answering. One task probes each, so that no line or count has to wait there.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use waypoint_place::{Command, PlaceId};

use super::persist;
use crate::http::gateway::Call;

#[derive(Default)]
pub struct Silences(Mutex<BTreeSet<PlaceId>>);

impl Call {
    pub(super) fn silent_places(&self) -> BTreeSet<PlaceId> {
        self.gateway.schedules.silences.0.lock().clone()
    }

    pub(super) fn note_silence(&self, place: PlaceId) {
        if self.gateway.schedules.silences.0.lock().insert(place) {
            let call = super::own_call(self.gateway.clone());
            tokio::spawn(async move {
                let _ = persist(|| call.ask(place, Command::Ping)).await;
                call.gateway.schedules.silences.0.lock().remove(&place);
            });
        }
    }
}
