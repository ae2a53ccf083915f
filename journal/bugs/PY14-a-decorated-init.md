# PY14. A decorated `__init__` got the instance in place of its arguments

**How it showed.** Any decorator whose wrapper takes `*args` made a call of the class raise `TypeError`. With a keyword-only parameter, that parameter became the instance.

**Found by** an independent tester (a model).

**The cause.** The fast tier makes the frame first, with `None` for the receiver, and then writes the new instance over the frame's first variable. It had not checked that this is a positional parameter.

**The fix.** It declines if there is none. A seeded test now makes random classes, with every shape of signature, descriptor, base and call, and compares the two tiers on them. In 400 programs they did not differ.

The same programs were run once against CPython, which showed two faults that both tiers had. A builtin that we write in Python, such as `operator.is_`, was given the instance when it served as a special method. So was a `__set__` or a `__delete__` that is no plain function. Both are fixed.
Twelve programs still differed. In those that were read, CPython calls an overridden `__len__` only for a hint, refuses a keyword that one of our builtins takes, or orders `__add__` and `__radd__` otherwise when one of those is a descriptor. They were left.

**The test.** `both_tiers_agree_on_every_shape_of_signature_call_descriptor_and_subclass` in `conformance/tests/tiers/`.

**What it cost.** One more test of a flag in each call of a method. With all of this round's fixes to the language, cachegrind counted these instructions in the debug profile, less those of an empty program:
`calls` −0.21%, `classes` +0.05%, `formatting` +0.19% and `special_methods` +0.26%. An empty build went from 165 to 179 million, for the prelude has grown. The release profile was not counted.
