# Y9g. Taking one of thousands of open generators out of its container stopped its agent

**How it showed.** With 10,000 open generators in a list, `del many[5000]` was `Unsupported`. So was emptying the list with `pop`. This was first listed under Y9f.

Who found it was not recorded.

**The cause.** Each check takes time in proportion to the number of loose generators, so all but 256 lose their watch once checking has become dear.

**The fix.** Those are now *crowded*. One becomes loose again when an instruction takes it, or a small object that holds it, out of a container: by `del`, by assigning to an item, or by a built-in `pop`, `remove` or `discard`.
It is still held at that moment, so it is closed exactly where it is dropped.

**The tests.** `one_of_thousands_of_generators_is_closed_when_it_leaves_its_container`, and the case `one-of-thousands-dropped`.

**What it cost.** The fast tier rests while any generator is crowded. Dropping 10,000 one by one took 8 s on a busy machine. An image can name one more kind of watch, so the version of images is now 4.

**What is left.** See [Y9h](Y9h-many-generators-in-ordinary-programs.md).
