# What CPython writes in C takes no instance when a class holds it.

import codecs
import contextvars
import csv
import dataclasses
import decimal
import gc
import hmac
import json.encoder
import math
import os
import pickle
import stat
import threading


class Tools:
    path, is_folder, context, encode = os.fspath, stat.S_ISDIR, decimal.getcontext, codecs.encode
    dialects, dumps, loads, are_equal = csv.list_dialects, pickle.dumps, pickle.loads, hmac.compare_digest
    is_collecting, thread, copy_context = gc.isenabled, threading.get_ident, contextvars.copy_context


for tools in [Tools()] * 3:
    print(tools.path("a"), tools.is_folder(0o40000), tools.context().prec, tools.encode("a"), sorted(tools.dialects()))
    print(tools.loads(tools.dumps([1])), tools.are_equal("a", "a"), tools.is_collecting(), tools.thread() > 0, len(tools.copy_context()) < 9)

print([name for name, it in vars(math).items() if callable(it)][:12])
print([name for name in dir(math) if callable(getattr(math, name))][:3])


@dataclasses.dataclass(order=True, frozen=True)
class Row:
    units: int


print([getattr(Row, name).__code__.co_filename for name in ("__init__", "__eq__", "__lt__", "__setattr__")])


class Text(str):
    in_python, in_c = json.encoder.py_encode_basestring, json.encoder.encode_basestring_ascii


print(Text("a").in_python(), Text("a").in_c("b"))
