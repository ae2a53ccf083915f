# Leads from the tester of the fixes to nodes

An independent tester (a model) read these from the code. None has been shown on real nodes yet.

| lead | where |
|---|---|
| A stint of 96 steps, or a series of 64, is allowed the unmetered time of one step, and none for linking. If each links its program again, the backstop may restart the node. | `owners_work` in `place/src/host/long.rs` |
| A turn may link 64 programs on the place's thread, and no fuel counts that. So may launches, outside the backstop. | `place/src/common/programs.rs`, `leader/launch.rs` |
| Before `finalize`, a node takes more versions than one of release 0.4 can link. | `has_room_for_code` |
| A program that stays linked now counts its modules too, so fewer may fit than in 0.4. | `held_bytes` in `node/src/code/mod.rs` |
| A place does not go back to a large host whose node has the smaller share, so a restart may fail a valid agent. | `node/src/replica/host_size.rs` |
| A large node of 0.4 gives the place straight back, so a long step may never end. | the same |
| Sources behind a slow link queue again after each turn, so every large hop to that place waits for all of them. | `place/src/leader/invitations.rs` |
| An answer stays owed after its offer has been refused or has arrived. Its turn then lasts 2 s for nothing. | the same |
| Searches for dead nodes use up the ration of new links, so a node that needs one may wait long. | `node/src/net/overlay/thrift.rs` |
| While slow readers overlap, some snapshot is always held, so no purge rewrites any base. | `refresh` in `server/src/store/bases.rs` |
| The API's page still says that a change to the tokens is `unavailable` while only a part of the metadata group has it. | `docs/api.md` |
