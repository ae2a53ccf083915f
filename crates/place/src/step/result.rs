//! The end of `main`, whose value is both the launch's result and the answer to its joiners.

use waypoint_machine::ResultCopy;

use super::Dropped;
use super::run::{Next, Run};
use crate::agent::post::End;

/// The last step of `main` keeps a copy of its value only within so many bytes of effects.
const STEP_WITH_COPY_BYTES_MAX: u64 = 16 << 20;
/// More than the post of an end takes beside its value.
const END_BYTES: usize = 1 << 10;

impl Run<'_> {
    /// Ends `main`, with a copy of its value if another agent may join it and the JSON would give another value.
    pub(super) fn end_main(&mut self, json: String) -> Result<Next, Dropped> {
        self.post_visits()?;
        if self.innermost()?.children == 0 {
            return self.end(End::Json(json));
        }
        // Most copies are never asked for, so one must not put its step over a limit.
        let limit_bytes =
            self.step.resident.terms.limits.memory_bytes.min(STEP_WITH_COPY_BYTES_MAX) as usize;
        let used_bytes =
            self.meters.posted_bytes + self.transaction.written_bytes() + json.len() + END_BYTES;
        let end = match self.machine.copy_of_result(limit_bytes.saturating_sub(used_bytes)) {
            ResultCopy::Needless => End::Json(json),
            ResultCopy::Parcel(copy) => End::JsonAndCopy(json, Some(copy)),
            ResultCopy::TooLarge => End::JsonAndCopy(json, None),
        };
        self.end(end)
    }
}
