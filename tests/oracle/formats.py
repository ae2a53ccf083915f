#!/usr/bin/env python3
"""Prints a random program that reads XML in pieces, converts between encodings, and decompresses."""

import random
import sys

HEAD = """
import io, gzip, zlib, pyexpat
from xml.dom import minidom
from xml.etree import ElementTree

def show(operation):
    try:
        print(ascii(operation()))
    except Exception as error:
        print(type(error).__name__, ascii(str(error)))

def events(document, separator, size, handlers):
    parser, seen = pyexpat.ParserCreate(None, separator), []
    for name in handlers:
        setattr(parser, name, lambda *it: seen.append((parser.CurrentLineNumber, parser.CurrentColumnNumber, it)))
    try:
        for at in range(0, len(document), size):
            parser.Parse(document[at : at + size], at + size >= len(document))
    except pyexpat.ExpatError as error:
        seen.append(str(error))
    return seen

def tree(document, size):
    parser = ElementTree.XMLParser()
    for at in range(0, len(document), size):
        parser.feed(document[at : at + size])
    return ElementTree.tostring(parser.close())

def inflated(data, size):
    stream, rest, pieces = zlib.decompressobj(), zlib.compress(data) + b"more", []
    while not stream.eof:
        pieces.append(stream.decompress(rest, size))
        rest = stream.unconsumed_tail
    return [it for it in pieces if it], stream.unused_data, gzip.open(io.BytesIO(gzip.compress(data, mtime=0))).readlines()
"""
ENCODINGS = ["big5", "euc_jp", "gb2312", "gbk", "shift_jis", "greek", "koi8_r", "unicode_escape"]
ENCODINGS += [f"cp{number:03}" for number in (37, 437, 500, 932, 949, 950, 1250, 1252)]
TEXTS = ["bolt", " ", "\n", "\r\n", "\t", "é€", "&amp;", "&lt;", "&#65;", "&#x20ac;", " >", "]", "]]"]
MARKUP = ["<!-- a\nnote -->", "<?sort by name?>", "<![CDATA[<raw>\n&]]>"]
MISTAKES = ["&nbsp;", "& ", "&#0;", "</other>", "<u:bound/>", "<a b='' b=''/>", "\x01"]
HANDLERS = """StartElement EndElement CharacterData Comment ProcessingInstruction StartNamespaceDecl
XmlDecl StartDoctypeDecl EndDoctypeDecl ElementDecl AttlistDecl EntityDecl"""
EXTERNAL_IDS = ["", " SYSTEM 'items.dtd'", ' PUBLIC "-//Harrowgate//DTD  Items//EN"\n"items.dtd" ']
DECLARATIONS = [
    "\n  ",
    "<!-- the [terms] -->",
    "<?check all?>",
    "<!ELEMENT item (a-1, (größe | p:part)*, item?)+>",
    "<!ELEMENT a-1 ( #PCDATA | item )* >",
    "<!ELEMENT größe EMPTY>",
    "<!ATTLIST item id NMTOKENS #IMPLIED unit (kg | t) 'kg'>",
    '<!ATTLIST a-1 id CDATA #REQUIRED\n lot CDATA #FIXED " 7\t">',
]


def doctype(rng: random.Random) -> str:
    declarations = [*rng.sample(DECLARATIONS, 4), '<!ENTITY firm "H &amp;\nF&#xe9;">']
    subset = rng.choice(["", *[f" [{''.join(declarations)}] "] * 3])
    return f"<!DOCTYPE item{rng.choice(EXTERNAL_IDS)}{subset}>\n"


def text(rng: random.Random) -> str:
    return "".join(rng.choices(TEXTS, k=rng.randrange(4)))


def element(rng: random.Random, depth: int) -> str:
    name = rng.choice(["item", "größe", "p:part", "a-1"])
    keys = rng.sample(["id", "p:id", "xml:lang"], rng.randrange(3))
    start = name + "".join(f' {key}="{text(rng)}"' for key in keys)
    start += rng.choice(["", "", " xmlns='urn:d'"]) if depth else "\n xmlns:p = 'urn:p'"
    if depth == 2 or rng.random() < 0.2:
        return f"<{start}/>"
    parts = [text(rng), element(rng, depth + 1), rng.choice(MARKUP * 20 + MISTAKES)]
    return f"<{start}>{''.join(rng.choices(parts, k=3))}</{name}>"


def xml(rng: random.Random) -> str:
    encoding, root = rng.choice(["UTF-8", "ISO-8859-1"]), element(rng, 0)
    if rng.random() < 0.4:
        root = doctype(rng) + root.replace("&nbsp;", "")
    root = root.replace("bolt", "&firm;" if "ENTITY" in root else rng.choice(["bolt", "bölt" * 300]))
    whole = f'<?xml version="1.0" encoding="{encoding}"?>\n{root}'
    document = ascii(rng.choice([root, whole, whole.encode(encoding, "replace")]))
    handlers = [f"{it}Handler" for it in HANDLERS.split()]
    handlers = rng.sample([*handlers, "DefaultHandlerExpand"], 9)
    return rng.choice([
        f"events({document}, {rng.choice([None, '}'])!r}, {rng.choice([7, 30, 9999])}, {handlers})",
        f"tree({document}, {rng.choice([7, 30, 9999])})",
        f"minidom.parseString({document}).toxml()",
    ])


def conversion(rng: random.Random) -> str:
    encoding, errors = rng.choice(ENCODINGS), rng.choice(["strict", "replace", "ignore"])
    words = "".join(rng.choices("a1 \n¥~é€ωж倉庫ｱ한\U0001f4e6", k=4))
    data = words.encode(encoding, "ignore") + bytes(rng.choices(range(128, 256), k=rng.randrange(4)))
    return rng.choice([f"{words!a}.encode", f"{data!a}.decode"]) + f"({encoding!r}, {errors!r})"


def compression(rng: random.Random) -> str:
    return f"inflated({text(rng).encode()!a} * {rng.randrange(30)}, {rng.randrange(20, 90)})"


if __name__ == "__main__":
    chance = random.Random(int(sys.argv[1]))
    count = int(sys.argv[2]) if len(sys.argv) > 2 else 12
    kinds = chance.choices([xml, conversion, compression], [3, 6, 1], k=count)
    print(HEAD, *[f"show(lambda: {kind(chance)})" for kind in kinds], sep="\n")
