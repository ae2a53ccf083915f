# Each function and class that stands for one in C has CPython's signature, and takes the keywords which that has.

import array, binascii, bisect, cmath, collections, contextvars, csv, datetime, functools, hashlib, heapq, inspect, io
import itertools, json, linecache, math, operator, struct, unicodedata, zlib

NAMES = {
    array: "array",
    binascii: "a2b_base64 a2b_hex b2a_base64 crc32 crc_hqx unhexlify",
    bisect: "bisect_left bisect_right insort_left insort_right",
    cmath: "exp isclose log phase polar rect sqrt",
    collections: "OrderedDict defaultdict deque",
    contextvars: "Context ContextVar copy_context",
    csv: "get_dialect list_dialects reader register_dialect writer",
    datetime: "date datetime time timedelta timezone",
    functools: "cmp_to_key partial reduce",
    hashlib: "blake2b blake2s md5 new pbkdf2_hmac sha1 sha256 sha3_256 sha512",
    heapq: "heapify heappop heappush heappushpop heapreplace",
    io: "BytesIO StringIO TextIOWrapper",
    itertools: " ".join(it for it in dir(itertools) if it[0] != "_"),
    json: "dump dumps load loads JSONDecoder JSONEncoder",
    linecache: "checkcache clearcache getline getlines lazycache",
    math: " ".join(it for it in dir(math) if it[0] != "_" and callable(getattr(math, it))),
    operator: "add attrgetter getitem index itemgetter methodcaller",
    struct: "Struct calcsize iter_unpack pack unpack unpack_from",
    unicodedata: "category east_asian_width lookup normalize",
    zlib: "adler32 compress decompress decompressobj",
}


def signature(it):
    try:
        return inspect.signature(it)
    except ValueError:
        return None


def keywords_refused(it):
    """By the code that really runs, if there is any."""
    for function in (it.__new__, it.__init__) if isinstance(it, type) else (it,):
        if type(function) is type(signature) and signature(it) and not (code := function.__code__).co_flags & 8:
            taken = code.co_varnames[code.co_posonlyargcount : code.co_argcount + code.co_kwonlyargcount]
            named = [each for each in signature(it).parameters.values() if each.kind in (1, 3, 4)]
            return [each.name for each in named if each.name not in taken]
    return []


for module, names in NAMES.items():
    for name in names.split():
        it = getattr(module, name)
        print(module.__name__, name, signature(it), keywords_refused(it))


print([signature(it) for it in (map, filter, range, zip, slice, dict, int, str, enumerate, float, list, object)])
print(signature(datetime.date.fromisoformat))
