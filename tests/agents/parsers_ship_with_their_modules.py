"""These functions import their parser only when they are called, which is after the build."""

import xml.sax
from xml.etree import ElementTree


def main():
    print(ElementTree.fromstring("<!DOCTYPE a [<!ENTITY q '40'>]><a>&q;</a>").text)
    print(xml.sax.parseString(b"<a/>", xml.sax.ContentHandler()))
