# DK7. A start on a full and damaged disk exited

**How it showed.** A node found damage at its start while its disk was full. It set its data aside, exited with `No space left on device`, and stayed down.

**Found by** an independent tester (a model).

**Cause.** A start took a lack of room as fatal. Its reserved space had moved to `damaged-N/`.

**Fix.** Any start that lacks room deletes the reserves, wherever they are, waits for room, and starts again. The folder is marked as expendable before anything that needs room.

**Test.** `damage:store-on-a-full-disk` and `damage:identity-on-a-full-disk`.

**Cost.** A first start on a full disk now waits too, and says so, where it used to exit 1.
