# The compiler: what is an op, and how we know that it reads Python rightly

## The problem

An agent can be captured between any two instructions, so whatever the compiler leaves lying in a
frame travels, and can be seen: a stale reference to an object marked `move` takes that object
away. The compiler must leave exactly what the source says, and still be quick.

## Decisions

These were reasoned, not raced: only the chosen side of each was built.

- **Comprehensions run in the frame around them.** A function, as in CPython 3.11, costs a call and
  turns each outer variable that it reads into a cell. The price of inlining is that its variables
  outlive it, so they are cleared at its end, and by a handler if it raises. The handler sits after
  the loop's backward jump, where no path has to jump over it.
- **`finally` is copied to each way out.** The alternative is a pending action kept as an operand,
  which the verifier could not check without types. Copies grow exponentially with nesting, so a
  file is bounded at 2^20 instructions.
- **Exception tables come from a tag on each op**, not from ranges that are opened and closed. A
  `return` inside three blocks runs each cleanup under the handlers outside it; with tags that is
  one assignment.
- **`match` has no ops.** It is tests, `Unpack` and three helpers in the prelude. Captures wait in
  hidden slots, because a pattern that fails must bind nothing.
- **A builtin that CPython has and we lack is a compile error.** As a `NameError` it could be
  caught, and the program would silently take another path.

## Checks

- 903 files of CPython 3.11's own library (288,000 lines), with imports, `global`, `async` and
  extra bases stripped and builtins renamed: 898 compile and pass the verifier, in 1.2 s in a
  development build. The compiler refuses the rest for their complex literals.
- 12,000 programs of the test suite with one token changed, compared with CPython's `compile` on
  whether they are syntax errors: no panic, and three disagreements, all in Ruff's parser. It
  accepts `yield , x` (twice), and rejects a bare `raise` that a `;` follows.

## A wrong guess

A class body began by storing `__doc__ = None`. But a body without a docstring that reads `__doc__`
gets the module's, so the default belongs to the moment at which the class is made.
