# Y9f. Dropping a generator of the build's, of `contextmanager`, or beyond the first 256 stopped its agent

**How it showed.** `lease().__enter__()`, `IDS = None` for a top level's generator, and dropping a list of 257 open generators were `Unsupported`, even if the cleanup made no difference.

Who found it was not recorded.

**The cause.** [Y9c](Y9c-watching-loose-generators.md) did not watch these, to keep its cost down.

**The fix.** A context manager's generator is loose unless a `with` statement enters it. The build's unfinished generators are loose too. They are listed again whenever an agent is restored, so no image names them.
Any number may be loose until a step has made 10 million checks. Those that then lose their watch are still closed if they are dropped together with watched ones.

**The tests.** `tests/language/generator/dropped_context_managers.py`, and the rows of `a_generator_is_closed_where_it_is_dropped_or_else_fails_its_agent` that used to expect a refusal. The case is `thousands-dropped-together`.

**What it cost.** The fast tier rests while an `ExitStack` holds such a manager, and while a top level's generator with a cleanup is unfinished. Watching thousands can add some seconds to a step.

**What is left.** See [Y9g](Y9g-crowded-generators.md).
