//! Keeping launches' labels and starts through the loss of their homes.
//!
//! A claim has both, and gives them to the record that a stand-in rebuilds. If the registrar is lost too, any replica of
//! either place has them. It sends them as it does the states that agents have left, so they come before the launch is
//! judged, and wait on disk. All of this needs version 16.

use waypoint_machine::{Encoding, SavedState};

use super::State;
use super::salvage_rounds::Parts;
use crate::agent::labels::Labels;
use crate::agent::launch::KnownLaunch;
use crate::agent::particulars::{attach_start, detach_start};
use crate::common::directory::{Directory, Standing};
use crate::common::sizes;
use crate::common::version::VERSION_16;
use crate::ids::{AgentId, LaunchKey, PlaceId, Timestamp};

/// No agent has this id. Its state is what is attached to the launch's arguments.
const ATTACHMENTS: AgentId = AgentId(u128::MAX - 2);

impl State {
    /// Visits are timed in whole milliseconds, and a launch's first begins when it is accepted.
    pub(super) fn time_of_start(&self) -> Timestamp {
        Timestamp(self.time_of_day().0 / 1000 * 1000)
    }

    pub(super) fn start_for_claims(&self) -> Option<Timestamp> {
        (self.version >= VERSION_16).then(|| self.time_of_start())
    }

    /// At a replica of a lost place: the labels and starts that no claim may have kept.
    pub(super) fn salvage_particulars(&self, parts: &mut Parts<'_>, directory: &Directory) {
        if self.version < VERSION_16 {
            return;
        }
        let is_lost = |place| matches!(directory.standing(place), Standing::Lost { .. });
        let is_orphan =
            |it: &KnownLaunch| is_lost(it.home) && is_lost(directory.registrar_of(&it.key));
        let with_arguments = self.known_launches().filter(|it| !it.arguments.is_empty());
        for KnownLaunch { key, home, arguments, .. } in with_arguments.filter(is_orphan) {
            let (claimed_start, labelled) = detach_start(&arguments);
            let mut bytes = Labels::attached_to(&labelled).attach_to(Default::default());
            if let Some(start) = self.start_of(home, &key).or(claimed_start) {
                bytes = attach_start(start, &bytes);
            }
            let size = sizes::LEFT_STATE + bytes.len();
            if !bytes.is_empty()
                && let Some(part) = parts.with_room(home, &key.batch, None, size)
            {
                let (program, encoding) = (Default::default(), Encoding::Arguments);
                part.left.push((key.id, ATTACHMENTS, SavedState { program, encoding, bytes }));
            }
        }
    }

    /// At a stand-in: gives a launch's record what such replicas have sent.
    pub(super) fn restore_particulars(&mut self, at: PlaceId, key: &LaunchKey) {
        if self.version < VERSION_16 || !self.loss_recovery.is_lost(at) {
            return;
        }
        if let Some(home) = self.homes.get_mut(&at)
            && let Some(saved) = home.left_state(key, ATTACHMENTS)
        {
            home.update_record(key, |launch| launch.take_attachments(&saved.bytes));
        }
        self.note_restored_start(at, key);
    }

    /// A stand-in has begun its batches only at the loss.
    pub(super) fn note_restored_start(&mut self, at: PlaceId, key: &LaunchKey) {
        let start = self.start_of(at, key).filter(|_| self.version >= VERSION_16);
        if let Some((start, home)) = start.zip(self.homes.get_mut(&at)) {
            let began = &mut home.batch_mut(&key.batch).began;
            *began = Some(began.map_or(start, |it| it.min(start)));
        }
    }

    fn start_of(&self, at: PlaceId, key: &LaunchKey) -> Option<Timestamp> {
        let (_, home) = self.homes_held().find(|(id, _)| **id == at)?;
        home.launch(key)?.particulars()?.started_at
    }
}
