import csv
import enum
import hashlib
import importlib.util
import io
import json
import multiprocessing
import xml.dom


def attempt(work):
    try:
        print(work())
    except (TypeError, ValueError, AssertionError) as error:
        print(type(error).__name__)


attempt(lambda: hashlib.new("blake2b", b"x", digest_size=8, key=b"k").hexdigest())
attempt(lambda: hashlib.new("blake2s", data=b"x", salt=b"s", usedforsecurity=False).hexdigest())
attempt(lambda: hashlib.new("md5", usedforsecurity=False).hexdigest())
attempt(lambda: hashlib.new("md5", digest_size=8))

for lock in multiprocessing.Lock(), multiprocessing.RLock():
    attempt(lambda: (lock.acquire(block=False), lock.release(), lock.acquire(True, None), lock.acquire(timeout=-1)))
    attempt(lambda: (lock.acquire(False, 5), hasattr(lock, "locked")))
    for _ in range(4):
        attempt(lock.release)
    with lock as held:
        print(held)

for name in "xml.dom", "enum":
    spec = importlib.util.find_spec(name)
    print(spec.name, spec.submodule_search_locations is not None, repr(spec.parent), spec.has_location)


class Code(enum.IntEnum):
    TIMED_OUT = 110


class Lazy:
    __class__ = property(lambda self: str)

    def __str__(self):
        return "bolts"


print(type(OSError(Code.TIMED_OUT, "late")).__name__)
csv.writer(file := io.StringIO()).writerow([Lazy()])
print(repr(file.getvalue()))
attempt(lambda: json.dumps([Lazy(), {"a": Lazy()}], default=str))
