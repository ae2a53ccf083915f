# TS3 and TS10. Sound nodes were shut out, or deleted a place unsaved

**How it showed.** The map's three nodes were put back, and edited it while three others were down. If those had the higher version, they were refused for ever, and no place served. If not, they deleted a place that only their map had.

**Found by** an independent tester (a model).

**Cause.** A node takes only a map with a higher version, and deletes a replica that the map does not list.

**Fix.** The metadata group raises its version past a refused one, if the refused nodes would keep their replicas of every shared group. It goes one step at a time, because a leap would overwrite a concurrent edit. A node sets aside the places that the histories do not share before it adopts the map. Milestones now count places, since both histories may add one of the same name.

**Test.** `copied_files:sound-nodes-with-a-longer-history` and `sound-nodes-with-a-shorter-history`.

**Cost.** A longer history that added nodes, moved replicas or ended places is still refused. The log now says that such a node may have the only copy of some writes.
