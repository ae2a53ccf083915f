//! What a place remembers of having gone back to an earlier state, by a restore or by `accept-loss`.

use super::{CallId, History};
use crate::ids::Timestamp;

/// While it lasts, the history that was lost may have made any call that the place is given, under the same key.
///
/// A restored cluster keeps the format of its backup, so every format must hold this. It is therefore stored as the [`History`]
/// of a name that no resource can have, which earlier releases keep and never read.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Lapse {
    /// By the steady clock. It is `None` until agents run again.
    pub until: Option<Timestamp>,
    /// The time of day at which the lost history began, if that is known. It is needed only to set `until`.
    pub lost_from: Option<Timestamp>,
    /// It never ends for the calls before this one, which were waiting when it began.
    pub first_call: CallId,
    /// Whether the operator has accepted a database that had transactions from the lost history.
    pub has_repeats: bool,
}

impl Lapse {
    pub const NAME: &str = "";
}

impl From<Lapse> for History {
    fn from(Lapse { until, lost_from, first_call, has_repeats }: Lapse) -> History {
        let (epoch, in_doubt) = (until.map_or(0, |it| it.0), has_repeats.then(Default::default));
        let identity = lost_from.map_or(0, |it| it.0.into());
        History { identity, epoch, first_call, in_doubt, ..History::default() }
    }
}

impl From<&History> for Lapse {
    fn from(&History { identity, epoch, first_call, ref in_doubt, .. }: &History) -> Lapse {
        Lapse {
            until: (epoch > 0).then_some(Timestamp(epoch)),
            lost_from: (identity > 0).then_some(Timestamp(identity as u64)),
            first_call,
            has_repeats: in_doubt.is_some(),
        }
    }
}
