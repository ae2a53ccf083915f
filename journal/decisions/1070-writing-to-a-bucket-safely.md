# 1070. Writing to a bucket without trusting its conditions, its listing or its timing

Decision 925 leaned on `If-None-Match`, and fell back on a plain write. Testers then made two backups share a prefix (BK4), a late write spoil one (BK5), and one destroy another (BK12).
S3's documents allow all three: a store may lack conditions, and a request that was given up may still take effect.

| problem | options | choice |
|---|---|---|
| A late write replaces a newer one | New names for each attempt | No. Releases 0.3 and 0.4 look for `places/0`, and must restore any backup of their format. |
| | `If-Match` on each replacement | No. It does nothing at a store without conditions. |
| | Refuse such stores | No. They are in use, and worked until now. |
| | An upload in parts, which is aborted before the next | Yes. Every store has it, and an upload that is aborted cannot be completed. A first attempt is still one conditional request if the store has been seen to keep conditions. |
| Two commands at one prefix | A claim with a fixed name, read back | No. Each can read its own before the other writes. |
| | A claim with a random name, and then a listing | Yes. If two see each other, the one with the greater name withdraws, so one succeeds. |
| A listing hides objects | Trust it only if it shows the claim, ask for the manifest by name, and touch only objects with the command's mark | All three, since a listing may show new objects and lack old ones. |

The store's kind is learnt by writing the claim twice with the condition. Only a refusal of the second write counts, because some stores ignore the header.
`object_store` 0.14 turns both 412 and 304 into "already exists", and repeats a 409 only within its own retries, which we turn off. So we handle all three.

One guess was wrong. At first, a refused write counted as done if the object had its mark, since an earlier try must then have succeeded. The check before the manifest then failed in the test of an outage.
SeaweedFS 4.18 makes an empty object, with its metadata, of a request that is cut off before the first byte of its body. So such a file is now written again, in parts.

What is left: at a store that lists lazily and also has no conditions, two commands can each miss the other's claim. Each then refuses an object that has the other's mark, and checks all its marks before the manifest, which leaves a narrow race.
