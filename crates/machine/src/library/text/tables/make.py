#!/usr/bin/env python3
"""Makes `codecs.bin` by asking the CPython that runs this script, or with `--check` compares the two.

`mod.rs` describes the file.
"""

import codecs
import encodings.aliases
import importlib
import pkgutil
import struct
import sys
import zlib
from collections.abc import Iterator
from pathlib import Path

FILE = Path(__file__).with_name("codecs.bin")
MULTIBYTE = "big5 cp932 cp949 cp950 euc_jp gb2312 gbk shift_jis".split()


def names() -> Iterator[str]:
    for found in pkgutil.iter_modules(encodings.__path__):
        if found.name not in ("mbcs", "oem", "bz2_codec", "iso8859_1"):
            module = importlib.import_module(f"encodings.{found.name}")
            if hasattr(module, "decoding_table") or found.name in MULTIBYTE:
                yield found.name


def decodings(name: str, start: bytes) -> Iterator[tuple[bytes, str]]:
    """Each sequence that begins so and is a character, or with an empty string, is part of one."""
    for sequence in (start + bytes([byte]) for byte in range(256)):
        try:
            yield sequence, sequence.decode(name)
        except UnicodeDecodeError as error:
            if error.reason.startswith("incomplete"):
                yield sequence, ""
                yield from decodings(name, sequence)


def table(name: str) -> bytes:
    decoded = dict(decodings(name, b""))
    encoded = {chr(code): chr(code).encode(name, "ignore") for code in range(0x10000)}
    entries = [
        (3 if not text else 0 if encoded[text] == sequence else 1, sequence, text or "\0")
        for sequence, text in decoded.items()
    ]
    entries += [(2, it, text) for text, it in encoded.items() if it and decoded.get(it) != text]
    rows = [struct.pack(">BB3sH", use, len(it), it, ord(text)) for use, it, text in entries]
    return bytes(row[column] for column in range(len(rows[0])) for row in rows)


def contents() -> bytes:
    parts = []
    for name in names():
        aliases = [alias for alias, target in encodings.aliases.aliases.items() if target == name]
        parts.append(" ".join([codecs.lookup(name).name, name, *aliases]).encode())
        parts.append(zlib.compress(table(name), 9))
    return b"".join(len(part).to_bytes(4, "little") + part for part in parts)


if sys.argv[1:] != ["--check"]:
    FILE.write_bytes(contents())
elif FILE.read_bytes() != contents():
    sys.exit("codecs.bin differs from this CPython's tables")
