# BK10. After the upgrade, an agent of 0.3 rounded a JSON number

**How it showed.** It copied 1234567890123456.78 as 1234567890123456.8. Under 0.3 that statement had raised.

An independent tester (a model) found it.

**The cause.** Its library sends a float without the digits that it was read with. The new driver took the float for JSON, whichever release had built the program.

**The fix.** The driver takes no bare value for JSON if 0.3 built the program ([decision 1042](../decisions/1042-parameters-across-releases.md)).

**The tests.** `a_program_of_release_0_3_sends_no_bare_value_as_json_wherever_it_is`, in `crates/place/tests/transcripts/databases.rs`.

**What it cost.** Such a statement raises again, as it did under 0.3. A call from another place that an older node has already sent is not recognised.
