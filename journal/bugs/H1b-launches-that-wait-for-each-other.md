# H1b. Small launches that each needed a little more room waited for each other for ever.

**How it showed.** Fifty launches each grew in two steps and then ended. Their first steps filled their owner's room, no second step fitted, and none was large
enough to be at fault. Nothing ended, although any one of them would have freed room by ending.

Who found it was not recorded.

**Cause.** A step that does not fit waits, and all the agents that could free room were waiting too.

**Fix.** Once a place has been short of memory for 5 s, one waiting launch is favoured until it has left the place. It may take half of the room that its
owner must otherwise leave free, which is about as much as a launch may hold without being at fault.

**Test.** `launches_that_each_need_a_little_more_do_not_wait_for_each_other_for_ever`, in `crates/place/tests/transcripts/room.rs`.

**Cost.** One owner may take twelve thirteenths of the room instead of six sevenths. Launches whose results, or whose waits for other places, keep the room
full still wait until their owner forgets or cancels something.
