# 800. Pinning release 0.3, and opening format 15

## The problem

b09fd284 was released, and nothing held this tree against what it stores. This release also changes what cleanups, `now()` and JSON parameters mean, and its stored agents must keep the old meanings.

## What is pinned

- `crates/formats/released/b09fd284` has its shapes. Each format is now held against every release that it extends. Checking only the last would do by induction, but not if a pin were ever copied wrongly.
- Its sleeping agent is there too. The one in `pinned/` is overwritten by each repinning, so it alone showed nothing about a release.
- `crates/conformance/released/b09fd284` has its 544 programs, each stopped halfway.
- `tests/released/b09fd284` has the old scenes, and three new ones. Two begin under ca691e6b, because state that was carried through an upgrade differs from state that was made after it ([802](802-converting-at-the-switch.md)).

The test of corrections used to run the old binary. With b09fd284 as the last release, ca691e6b's held agents would have lost their only test. Both releases' are now saved, and need no binary.

## Wrong guesses

- I expected a JSON string such as `"plain"`, and JSON's `true`, to go back into a `jsonb` column. Under b09fd284 itself both are SQL errors. The saved agent's answer was therefore checked by running it to its end under that release.
- The script counted the agents at the gate, and left out one kind that goes there. It once saved an agent before its query, which then waited for a database that no longer existed.
- A restored backup of b09fd284 never made its calls. That is right: it leaves out a binding that has a header, so the test binds it again.
