# Y22c. `metadata.version`, `linecache` and `dateutil` still got false answers about the host

**How it showed.** In a program that mentions `find_spec`, an agent was told that an installed distribution had no metadata. `linecache.getline` of a data file gave an empty line.
`dateutil` guessed the century of a two-digit year as if it were always 2027.

Who found it was not recorded.

**The cause.** The list of installed modules was also asked about the modules that the build makes up. `linecache` knew only the program's source. `dateutil` notes the year when it is imported.

**The fix.** The first is `Unsupported` again, as it was before Y22's fix, and so is the second in the program's own files. The year that `dateutil` notes now follows the agent's clock.

**The tests.** Two rows of `a_question_about_the_host_gets_the_true_answer_or_none`, and `dateutil_guesses_a_century_by_the_agents_clock`.

**What it cost.** A program that asks `linecache` for a file that does not exist now stops.
