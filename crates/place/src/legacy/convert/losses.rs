//! A loss recovery that is under way, and what has been salvaged for it.

use super::Convert;
use crate::agent::post::LiveAgent;
use crate::command::{Found, Phase, Trust};
use crate::home::loss_check::LossCheck;
use crate::home::{Loss, Remains};
use crate::ids::Era;
use crate::state::loss_recovery::LossRecovery;
use waypoint_place_v10 as v10;

impl Convert for v10::state::loss_recovery::LossRecovery {
    type New = LossRecovery;

    fn convert(self) -> LossRecovery {
        LossRecovery {
            lost: self.lost,
            era: self.era,
            reached: self.reached.convert(),
            marks: self.marks,
            seen: self.seen.convert(),
            sightings: Default::default(),
            parting: self.parting,
            batches: self.batches.into(),
            doubtful: self.doubtful.into(),
            has_list_of_doubts: self.has_list_of_doubts,
        }
    }
}

impl Convert for v10::command::Phase {
    type New = Phase;

    fn convert(self) -> Phase {
        match self {
            Self::Fence => Phase::Fence,
            Self::Watch => Phase::Watch,
            Self::List => Phase::List,
            Self::Part => Phase::Part,
            Self::Report => Phase::Report,
            Self::Judge => Phase::Judge,
        }
    }
}

impl Convert for v10::agent::post::LiveAgent {
    type New = LiveAgent;

    fn convert(self) -> LiveAgent {
        LiveAgent {
            agents: self.agents,
            letters_sent: self.letters_sent,
            limits: self.limits.convert(),
        }
    }
}

impl Convert for v10::home::loss_check::LossCheck {
    type New = LossCheck;

    fn convert(self) -> LossCheck {
        LossCheck {
            unseen: self.unseen,
            seen: self.seen,
            letters_sent: self.letters_sent,
            stranded: self.stranded.convert(),
        }
    }
}

impl Convert for v10::home::Loss {
    type New = Loss;

    fn convert(self) -> Loss {
        match self {
            Self::None => Loss::None,
            Self::Uncounted => Loss::Uncounted,
            Self::Of(it) => Loss::Of(it),
        }
    }
}

impl Convert for v10::home::Remains {
    type New = Remains;

    fn convert(self) -> Remains {
        Remains { agents: self.agents.convert(), printed: self.printed.convert() }
    }
}

impl Convert for v10::command::Found {
    type New = Found;

    fn convert(self) -> Found {
        Found { outcome: self.outcome.convert(), trust: self.evidence.trust.convert() }
    }
}

impl Convert for v10::command::Trust {
    type New = Trust;

    fn convert(self) -> Trust {
        match self {
            Self::Unknown | Self::Doubtful => Trust::Doubtful,
            Self::Logged(term) => Trust::Logged { era: Era(0), term },
            Self::Continued(term) => Trust::Logged { era: Era(1), term },
        }
    }
}
