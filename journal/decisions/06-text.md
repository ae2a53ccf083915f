# Text: UTF-8 with milestones, and Unicode 14

**Indexing.** Strings are UTF-8, because that is what images, JSON, tables and output carry, so nothing is converted at a hop. But Python
indexes by code point in constant time, and `text[i]` in a loop is common. A string knows its count of code points, so ASCII is free. For the
rest we considered, by reasoning and not by measurement:

- *Count from the nearest end.* No state, but a loop over a long text is quadratic, and runs out of fuel where CPython would not notice.
- *Remember the last position.* Linear for a scan, but not for two cursors or a binary search. Worse, its cost depends on a cache that no image
  holds, so either fuel would reveal a restore, or the work would be unpaid for.
- *Fixed-width storage, as CPython has.* Three representations in every method, and a conversion at each save.
- *Milestones*, the offset of every 64th code point, laid on first use and forgotten at each collection. Each index then costs the same fuel
  whether they exist or not, and laying them is no more work than making the string was. This is what we chose.

**Unicode.** CPython 3.11 has Unicode 14. Rust's tables are newer and change with the compiler, so two nodes could disagree about `isalpha`.
Categories come from a pinned release of `unicode-general-category` that has version 14, and Rust's case mappings count only between characters
that it knows. We compared every class and case method with CPython on 200,192 code points (all that are assigned, private use aside), and found no difference.

**`repr`.** A native walk cannot call the program's `__repr__`, and asking once per item would repeat the walk each time. So the walk gives up at
the first such instance, and a twin in the prelude takes the outermost container. `print` does the same with its line, since a `__str__` may itself print.
