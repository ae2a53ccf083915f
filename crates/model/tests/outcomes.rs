//! An outcome that has been shown never changes, and each flaw makes it change.

use clap::ValueEnum;
use waypoint_model::check;
use waypoint_model::outcomes::{Flaw, NEVER_CHANGES, Outcomes};

const TWO_ENDS: Outcomes = Outcomes { places: 4, ends: 2, flaw: None };

#[test]
fn an_outcome_outlasts_any_two_losses_or_retirements_in_turn() {
    let report = check(TWO_ENDS, 2);
    assert!(report.violation.is_none(), "{:#?}", report.violation);
    println!("{} states", report.states);
}

#[test]
fn each_flaw_lets_readers_see_two_outcomes() {
    for &flaw in Flaw::value_variants() {
        let violation = check(Outcomes { flaw: Some(flaw), ..TWO_ENDS }, 1).violation;
        assert_eq!(violation.map(|it| it.property), Some(NEVER_CHANGES), "{flaw:?}");
    }
}
