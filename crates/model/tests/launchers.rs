//! A reader's success means what it says, and each part of the protocol is needed for that.

use waypoint_model::check;
use waypoint_model::launchers::{Flaw, Launchers, NOTHING_LATER, SAME_IDS, WHOLE_SHARES};

/// The property that fails, beside a first launcher that sends `x` and `y`.
fn broken(second: &str, flaw: Option<Flaw>) -> Option<&'static str> {
    let report = check(Launchers { first: "xy".to_owned(), second: second.to_owned(), flaw }, 2);
    println!("{second}: {} states, {:#?}", report.states, report.violation);
    report.violation.map(|violation| violation.property)
}

#[test]
fn a_reader_that_succeeds_lacks_nothing() {
    for second in ["xy", "x", "z", "xz"] {
        assert_eq!(broken(second, None), None);
    }
}

#[test]
fn without_the_fence_or_the_wait_a_replaced_launcher_adds_a_launch_too_late() {
    assert_eq!(broken("x", Some(Flaw::NoFence)), Some(NOTHING_LATER));
    assert_eq!(broken("x", Some(Flaw::NoWait)), Some(NOTHING_LATER));
}

#[test]
fn without_tags_or_a_second_look_a_reader_succeeds_with_part_of_an_input() {
    assert_eq!(broken("z", Some(Flaw::NoTags)), Some(WHOLE_SHARES));
    assert_eq!(broken("z", Some(Flaw::NoSecondLook)), Some(WHOLE_SHARES));
}

#[test]
fn a_repeat_that_stands_for_more_than_it_has_compared_hides_another_input() {
    assert_eq!(broken("xz", Some(Flaw::NoLimit)), Some(SAME_IDS));
}
