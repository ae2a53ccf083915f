# CC1. Giving up a place deletes the saved rows of another.

**How it showed.** `leeds.new` was declared lost, and each node saved its 100 rows under `lost/leeds.new/`. Then `leeds` was declared lost, and that folder was gone from all three nodes, with no message.
The files were the only copy, and the guide says that they stay until the operator deletes them. A place's name cannot be used again, so such a suffix is a natural name for a replacement.

**Found by** an independent tester (a model).

**Cause.** `write_if_it_fits` in `crates/server/src/set_aside.rs` writes its draft to the place's folder with `.new` added, and first deletes whatever has that name. `file_name` lets a place's name end in `.new`. By the code, `dropped/` and `abandoned/` have the same fault.

**Fix.** The draft's name begins with a dot, as no place's folder does.

**Test.** `no_places_folder_is_the_draft_of_another` in that file, and `operator_tools:saved-rows-outlast-another-loss`.

**Cost.** A draft that release 0.4 left after a crash is no longer deleted.
