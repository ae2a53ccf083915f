# LA2. An XML element's `items()` was a live view

**How it showed.** `before = line.items()` showed a later `line.set`. `SubElement(root, "a", parent="7")` raised `TypeError`.

An independent tester (a model) found it.

**The cause.** CPython replaces `Element`, `SubElement` and `TreeBuilder` with C versions, which act differently. We ran the Python ones.

**The fix.** `xml.etree.ElementTree.patch` imitates the C versions. Random programs showed more differences, in copies and in the builder.

**The tests.** `elements_act_as_those_of_the_c_module`, and the case `items-of-an-element`. The random programs assign to no slice that ends before its start, because CPython 3.11.7 then repeats an element.

**What it cost.** A program can no longer set its own Python attributes on a plain element, which CPython refuses too.
