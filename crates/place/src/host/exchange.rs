//! What a leader asks its host to do outside the cluster.

use std::sync::Arc;
use std::time::Duration;

use waypoint_machine::HttpRequest;

use super::baseline::Baseline;
use super::consent::Consent;
use crate::command::{Command, OutsideCommand};
use crate::common::version::VERSION_16;
use crate::ids::{Name, PlaceId};
use crate::outside::{Attempt, AttemptResult, Binding, ResponseHead, Slot, status_of};
use crate::step::Script;

/// One attempt to reach a resource. The host must not repeat it. It must send the place [`Exchange::report`] until
/// that is not rejected as busy, whoever leads the place by then.
#[derive(Debug)]
pub struct Exchange {
    pub place: PlaceId,
    pub resource: Name,
    pub binding: Arc<Binding>,
    pub task: Task,
    /// Whether a later leader may wait for its result. If so, the host should report
    /// [`AttemptResult::UnderWay`] at each [`Exchange::REPORT_INTERVAL`].
    pub is_marked: bool,
    /// The host must claim it before it sends a request or a commit, and must pass on its wish for a mark. It reports an attempt that is withdrawn as
    /// [`AttemptResult::withdrawn`].
    pub consent: Arc<Consent>,
    pub(crate) attempt: Attempt,
    /// That of the place's state.
    pub(crate) version: u8,
}

#[derive(Debug)]
pub enum Task {
    /// Only connect.
    Probe,
    Http {
        request: HttpRequest,
        idempotency_key: u128,
    },
    /// Ends any transaction that uses one of these slots, raises their epochs, and reads them. `identity` tells the
    /// place's slots from those of others. Unless it `may_create` those that are missing, it then writes nothing, and
    /// reports them with the epoch 0.
    Fence {
        identity: u128,
        slots: Vec<Slot>,
        may_create: bool,
        /// The operator has accepted the database as it is, so no dump is awaited. Only then may its schema be created.
        is_resumed: bool,
        baseline: Arc<Baseline>,
    },
    /// Runs the script. A transaction that writes may commit only with the slot, and only if that is as given. None may
    /// begin unless the database meets the baseline. It must share no session with another `owner`.
    Transact {
        identity: u128,
        slot: Slot,
        baseline: Arc<Baseline>,
        script: Script,
        owner: Name,
    },
}

impl Exchange {
    pub const REPORT_INTERVAL: Duration = Duration::from_secs(1);

    /// Whether its call is already marked, because the leader expects an idle connection. A host that has none must not
    /// wait for a new one, but report [`AttemptResult::Reachable`].
    pub fn expects_connection(&self) -> bool {
        self.is_marked && !self.consent.lacks_mark() && self.version >= VERSION_16
    }

    pub fn report(&self, result: AttemptResult) -> Command {
        let is_in_transit = self.consent.is_in_transit() && self.version >= VERSION_16;
        let result = match result {
            AttemptResult::UnderWay if is_in_transit => AttemptResult::InTransit,
            result => self.refusal_in(&result).map_or(result, AttemptResult::Declined),
        };
        OutsideCommand::Report(self.attempt, result).into()
    }

    /// The name may have been bound to another service by now, so the leader could not tell.
    fn refusal_in(&self, result: &AttemptResult) -> Option<ResponseHead> {
        let AttemptResult::Answered(answer) = result else { return None };
        self.binding
            .manners
            .retry_on
            .contains(&status_of(answer)?)
            .then(|| ResponseHead::of(answer))?
    }
}
