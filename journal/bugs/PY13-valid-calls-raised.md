# PY13. Valid calls of stand-ins raised ordinary errors

**How it showed.** `hashlib.new("blake2b", digest_size=8)` and `multiprocessing.Lock().acquire(block=False)` raised `TypeError`, and `find_spec` said that no module is a package.

**Found by** an independent tester (a model).

**The cause.** Nothing compared the stand-ins' parameters with CPython's.

**The fix.** Those three are mended, and what a spec cannot know is `Unsupported`. A comparison of the public functions and classes of 49 modules found four more that lacked a keyword: `as_file`, `checkcache`, `lazycache` and `readlink`. Methods were not compared.

**The test.** `tests/language/standard/stand_ins_take_valid_calls.py`, and `stand_ins_have_cpythons_signatures.py`, which checks each keyword against the code that runs.

**What it cost.** Nothing.
