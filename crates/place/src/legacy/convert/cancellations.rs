//! Cancellations. In version 10 every one of them kills.

use super::Convert;
use crate::agent::cancellation::{Cancellation, Cancellations, Target};
use waypoint_place_v10 as v10;

impl Convert for v10::agent::cancellation::Cancellations {
    type New = Cancellations;

    fn convert(self) -> Cancellations {
        Cancellations {
            killed_batches: self.cancelled_batches.clone().into(),
            cancelled_batches: self.cancelled_batches.into(),
            issued: self.issued.convert(),
            version: self.version,
            announced: self.announced,
            heard_versions: self.heard_versions,
            heard: self.heard.convert(),
        }
    }
}

impl Convert for v10::agent::cancellation::Target {
    type New = Target;

    fn convert(self) -> Target {
        Target { launch: self.launch, agent: self.agent }
    }
}

impl Convert for v10::agent::cancellation::Cancellation {
    type New = Cancellation;

    fn convert(self) -> Cancellation {
        match self {
            Self::Requested => Cancellation::Killed,
            Self::MainFailed => Cancellation::KilledWithMain,
            Self::LaunchEnded => Cancellation::LaunchEnded,
            Self::PlaceLost => Cancellation::PlaceLost,
            Self::TooManyAgents => Cancellation::TooManyAgents,
            Self::TooMuchOutput => Cancellation::TooMuchOutput,
            Self::MailboxFull => Cancellation::MailboxFull,
            Self::TooMuchKept => Cancellation::TooMuchKept,
            Self::OutOfRoom => Cancellation::OutOfRoom,
            Self::LettersLost => Cancellation::LettersLost,
            Self::WaitsForLostAgent => Cancellation::WaitsForLostAgent,
            Self::HomeLost => Cancellation::HomeLost,
            Self::EndedWithFailures => Cancellation::EndedWithFailures,
        }
    }
}
