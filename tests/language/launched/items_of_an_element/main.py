"""An XML element's `items` are a list, which later changes leave alone."""

import xml.etree.ElementTree as ET


def main():
    line = ET.fromstring('<line qty="4"/>')
    before = line.items()
    line.set("qty", "5")
    return dict(before)


# CPython 3.11 gives: {"qty":"4"}
