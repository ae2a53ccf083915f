# 153. The interpreter stops instead of guessing

## The problem

The caller of `agent(f)` goes on at `f`'s first hop. If `f` has changed a context variable, the decimal context or a stream by then, or has
a seeded `random`, the caller's right value depends on what `f` does later. We read `f`'s bytecode to guess. Each better guess left cases
that were silently wrong (Y10c, Y18c, Y18d), because no rule is right both if a branch is taken and if it is not.

## Options

Two rules were prototyped on the 33 programs of `tests/agents`.

| rule | the four failing cases | the 33 programs |
|---|---|---|
| `f` gets copies, and a derived generator | Two still differ from a plain call. | Eight print other values. |
| The state is lent to `f` | All stop with `Unsupported`. | Five stop, and one finds a lock released. |

We chose lending, because it keeps the promise of CPython's answer or an error. As built, it also lends locks and saved references to the
decimal context, and `join` brings back values that `f` made after its hop. Four of the programs stop. Three now join first, or set their own.
The fourth tested only the guess, and went with three such tests in Rust.

Loans are listed in the frame of the lender's boundary. Our first plan kept them in the module state. Every traveller copies that, so
a caller that sent out N would have shipped N² loans. A test holds the 200th traveller to the size of the third.

The natives that guessed are in `agent/legacy.rs`, because stored programs call them.

## The same rule elsewhere

- **Callbacks (Y23d).** An agent with unwatched callbacks searches its heap before each wait, its end and `gc.collect`, and stops if one is overdue.
  An object that was seen to fall into a cycle is exempt, since CPython waits for a collection too.
- **Views (Y25e).** Every resize searches, and pays. After 8 million units in a step it stops, and says to release the views.
  We first allowed 100 million. The refusal then took 21 s in a debug build, and over a minute on a busy machine. It now takes 1.3 s.
  Exceptions that held real views were tried before, and broke hops. An exception now holds only ids, and releasing the view clears them.
  That matters for `except Incomplete: buffer.extend(more)` around a `with memoryview(buffer)`, which is the advised form.
  Our first version also counted the frames of `pickle`, which has none in CPython. A language test caught that.
- **Dates at a top level (N11).** A log record's time there is an object that refuses every use, so logging without a time still works.
