"""Plain Python that calls `hop` in awkward places. The judge runs it in CPython, where `hop` moves nothing."""

import contextlib
import csv
import io
import random
import tempfile
import weakref
import zipfile
from decimal import Decimal
from xml.etree import ElementTree


def depth(hop):
    seen = []

    def descend(levels):
        return [*descend(levels - 1), levels] if levels else [hop()]

    @contextlib.contextmanager
    def visit():
        seen.append(hop())
        try:
            yield
        finally:
            seen.append(hop())

    with visit():
        seen.append(descend(30))
        seen.extend(hop() for _ in range(2))
        seen.append(sorted(range(3), key=lambda number: (hop(), number)))
    return seen


def library(hop):
    draws, packed, sheet = random.Random(7), io.BytesIO(), io.StringIO()
    order = ElementTree.fromstring('<order id="7" note="a &amp; b"><line qty="3"/></order>')
    attributes = order.items()
    with zipfile.ZipFile(packed, "w") as archive, tempfile.NamedTemporaryFile() as temporary:
        path = temporary.name
        open(path, "w").write(hop())  # noqa: SIM115 (dropping the file must flush it)
        order.set("at", hop())
        csv.writer(sheet).writerow([draws.random(), hop(), Decimal("19.90") * 3, 'a "b", c'])
        archive.writestr("order.xml", ElementTree.tostring(order))
        with open(path) as file:
            note = file.read(3) + hop() + file.read()
    text = zipfile.ZipFile(packed).read("order.xml").decode()
    return [list(attributes), note, text, sheet.getvalue(), draws.randrange(10**9)]


class Crate:
    pass


def lifetimes(hop):
    seen = []

    def rows():
        try:
            yield hop()
            yield hop()
        finally:
            seen.append("closed")

    for row in rows():
        seen.append(row)
        break
    crate = Crate()
    weak = weakref.ref(crate)
    seen.extend([hop(), weak() is crate])
    del crate
    return [*seen, weak() is None, hop()]


LESSONS = {"depth": depth, "library": library, "lifetimes": lifetimes}
