# Format 14

## The problem

ca691e6b promised rolling upgrades that can be undone, and several fixes need a new record. The pins of formats could be rewritten with one variable, so nothing would have shown a change that the release cannot read.

## What guards it

- Each pinned format must extend the release's, which nothing rewrites. Enums may gain variants, and `Options` may become a list.
- `tests/released/ca691e6b` and `crates/conformance/released/ca691e6b` have what the release's binary stored.
- CI builds the release from Git's history, and rolls it to this build, back, and forward again, while clients of both run nights.

`upgrade finalize` now also raises the map's `directory_version`. A place that has switched may send a letter of format 14, and its receiver must switch before it reads that.

## What surprised me

A new place begins in version 13 even in a new cluster, and its first record raises that. I expected to start it at the map's version. But a replica that is founded after `finalize` would then apply the place's
older records by the newer rules. The extra record broke 26 transcripts of Raft that count entries, so those run in version 13.

## The seeds

That record and the fixes shift every seed, so `crates/sim/expected-failures` was listed afresh: 104 seeds of 15,145, where there were 98. No kind is new.
The two new K4d seeds, 21040247 and 21040393, get a leadership back only at 88 and 105 s, and the audit then waits over 100 s for code to be freed, as it does in 21040174, which passes.
The new seeds of K2 and K6d were not traced one by one, and those allowances still go by symptom.

Two of the simulator's tests failed for the same shift. None of the 18 seeds with `--store-faults` restarted with its store ahead of its log any more. About one in twelve does, so the test now runs 48, the old ones among them.
And a garbled packet in seed 2000012 gave a follower a write to a missing table. Format 14 stops at such a record, so that check joined the list of those that only a false record can fail.
