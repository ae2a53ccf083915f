//! A nap: neither its sleep nor its timeout ended early.
//!
//! The two together are timed by the harness's own clock, and the timeout also by its place's.

use waypoint_client::api::Outcome;

use super::launches::{Finding, require};
use super::{Promise, Report, Span, Violation};
use crate::plan::{Nap, Napped};

/// An agent's reading may be a little ahead of its place, whose two clocks agree only to 2 ms.
const READING_ERROR_US: u64 = 5000;

/// Returns the variant that ran, unless it was cancelled.
pub fn check(
    nap: &Nap,
    life: Span,
    outcome: &Outcome,
    report: &mut Report,
) -> Finding<Option<u32>> {
    if outcome.error.is_some() {
        return Ok(None);
    }
    let napped = outcome.result.as_ref().and_then(|json| json.decode::<Napped>().ok());
    let detail = || format!("{nap:?} during {life:?} gave {:?}", outcome.result);
    let napped = napped.ok_or_else(|| Violation { promise: Promise::Meaning, detail: detail() })?;
    report.count("naps", 1);

    let [sleep_us, timeout_us] = [nap.sleep_ms, nap.timeout_ms].map(|it| it * 1000);
    let has_waited = life.to_us >= life.from_us + sleep_us + timeout_us
        && napped.timed_out_us + READING_ERROR_US >= napped.woke_us + timeout_us;
    require(has_waited, Promise::Clocks, detail)?;
    Ok(Some(napped.variant))
}
