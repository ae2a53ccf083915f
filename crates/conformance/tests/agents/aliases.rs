//! A copy of a top-level instance that another agent has changed never passes for the original where contents would be lost.

const TOP_LEVEL: &str = "import functools
from waypoint import spawn, travel
class Tally:
    units = 0
    label = functools.cached_property(lambda self: 'north')
    def add(self):
        self.units += 5
        return self
MINE = Tally()
RATES = {MINE: 3}
def main():
    theirs, another = spawn(MINE.add).join(), spawn(MINE.add).join()
    travel('depot-1')
";

#[test]
fn taking_unlike_copies_for_one_object_stops_the_agent() {
    for body in [
        "theirs is MINE",
        "MINE != theirs",
        "theirs == another",
        "theirs in [MINE]",
        "[theirs, another].remove(another)",
        "(1, theirs) == (1, MINE)",
        "theirs.add == MINE.add",
        "object.__eq__(theirs, MINE)",
        "{MINE, theirs}",
        "{theirs} | {MINE}",
        "frozenset([(MINE, 1), (theirs, 1)])",
        "{it for it in (theirs, another)}",
        "seen = {MINE}; seen.add(theirs)",
        "dict.fromkeys([MINE, theirs])",
        "another in {theirs}",
        "{id(it): it for it in (MINE, theirs)}",
        "[it is MINE for it in [MINE] * 5000 + [theirs]]",
    ] {
        let failures = crate::run_text(&format!("{TOP_LEVEL}    {body}")).failures;
        assert!(
            matches!(&failures[..], [it] if it.kind == "Unsupported" && it.message.contains("`Tally` and a copy")),
            "{body}: {failures:?}"
        );
    }
}

#[test]
fn a_copy_passes_for_its_original_where_nothing_is_lost() {
    let bodies = [
        "assert theirs is theirs and theirs is not None and theirs != Tally()",
        "RATES[theirs] += 1; assert RATES == {MINE: 4} and theirs in RATES",
        "MINE.add(); assert theirs is MINE is another and len({theirs, MINE}) == 1",
        "assert spawn(lambda: MINE.label and MINE).join() is MINE",
    ];
    crate::assert_each_succeeds(TOP_LEVEL, &bodies);
}
