# Y18i. Children that seeded from the time drew the same numbers, if their maker had worked and then read the clock

**How it showed.** After a call of `uuid1` in their maker, eight children all got one number from `random.Random(time.time_ns())`.

Who found it was not recorded.

**The cause.** Fuel had put the maker's reading ahead of the times that the place gave to the next steps. A child starts with its maker's last reading, so that time never goes back, and so they all read that one.

**The fix.** Making a child advances the maker's last reading by a microsecond.

**The test.** `children_read_different_times_though_their_maker_is_ahead_of_its_place` among the transcripts of `place`.

**What it cost.** An agent's clock can be further ahead by a microsecond for each child.
