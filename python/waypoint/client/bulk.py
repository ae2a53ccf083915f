"""Loading and dumping whole tables. The caller's thread encodes or decodes, and others carry the rows."""

import json
import os
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing
from functools import partial
from gc import is_tracked
from itertools import chain, islice, pairwise, repeat
from json.encoder import encode_basestring
from operator import itemgetter
from tempfile import TemporaryFile
from typing import IO, cast

from .errors import PlaceRetired, Problem, Silent, parse_problem
from .nodes import Nodes, Request, Response
from .route import Route, check_place, refresh_map
from .tables import Operation, Row, Sessions
from .threads import Background, for_each
from .values import check_name, dump_flat, is_flat, parse, path

# Rows are written in rounds of this size, while the next round is read.
ROUND_BYTES = 24 << 20
LOAD_THREADS_MAX = 16
# A write is full at this size. It then has fewer rows than a request may, even if all are empty.
WRITE_BYTES = 384 << 10
# No row of this length is near any limit.
SMALL_ROW_LENGTH = 1 << 16
DUMPS_AT_ONCE = 4
PAGE_START = b'{"rows":['
SLICE_BYTES = 6 << 10
IN_MEMORY_BYTES_MAX = 8 << 20


def _flat_encoder() -> Callable[[object, int], Iterable[str]]:
    """`json` makes a new encoder for each value, which takes longer than encoding a row."""
    if make := getattr(json.encoder, "c_make_encoder", None):
        encoder = make(None, None, encode_basestring, None, ":", ",", False, False, False)
        return cast("Callable[[object, int], Iterable[str]]", encoder)
    return lambda value, _: [json.dumps(value, ensure_ascii=False, allow_nan=False)]


def load(sessions: Sessions, table: str, rows: Iterable[tuple[str, str, object]]) -> int:
    encode_flat, join, abandoned = _flat_encoder(), "".join, threading.Event()
    # Each place's writes, in which each put ends in a comma.
    backlog: dict[str, list[bytearray]] = {}
    writing: Background[None] | None = None

    def start_round() -> Background[None]:
        if writing is not None:
            writing.result()
        return Background(partial(_write_round, sessions, table, backlog, abandoned))

    count = size = 0
    try:
        for count, (place, key, value) in enumerate(rows, 1):
            if (writes := backlog.get(place)) is None:
                writes = backlog[_check_place(sessions.nodes, count, place)] = [bytearray()]
            put = b""
            try:
                # An untracked dict holds no dict, list or spelled float. `join` checks its keys.
                if (type(value) is dict and not is_tracked(value) and join(value)) or is_flat(
                    value
                ):
                    try:
                        text = join(encode_flat(value, 0))
                    except TypeError:
                        # A `Decimal` is not tracked either.
                        text = dump_flat(value)
                else:
                    text = dump_flat(value)
                put = f'{{"put":{{"key":{encode_basestring(key)},"value":{text}}}}},'.encode()
            except (LookupError, TypeError, ValueError):
                pass
            if not 0 < len(put) < SMALL_ROW_LENGTH:
                put = _encode_with_checks(count, key, value) + b","
            puts = writes[-1]
            puts += put
            if len(puts) >= WRITE_BYTES:
                writes.append(bytearray())
            size += len(put)
            if size >= ROUND_BYTES:
                writing, backlog, size = start_round(), {}, 0
    except Exception:
        # Those that came before a bad one stand.
        start_round().result()
        raise
    else:
        start_round().result()
    finally:
        abandoned.set()
    return count


def _check_place(nodes: Nodes, number: int, place: str) -> str:
    if number == 1:
        # An old map would show a retired place as open.
        nodes.adopt(Route(nodes).call(Request("GET", "/v1/map")))
    try:
        if check_place(nodes, place) not in nodes.map_cache.living_places:
            raise PlaceRetired(f"{place} has retired or is lost")
    except Problem as problem:
        raise _in_row(number, problem) from None
    return place


def _encode_with_checks(number: int, key: str, value: object) -> bytes:
    try:
        return Operation.put(key, value)._text
    except Problem as problem:
        raise _in_row(number, problem) from None


def _in_row(number: int, problem: Problem) -> Problem:
    return type(problem)(f"row {number}: {problem.message}", problem.remedy)


def _write_round(
    sessions: Sessions, table: str, backlog: dict[str, list[bytearray]], abandoned: threading.Event
) -> None:
    """A place has one write at a time, which keeps its rows in order."""
    retired: list[PlaceRetired] = []

    def write(place: str) -> None:
        try:
            for puts in backlog[place]:
                if puts and not abandoned.is_set():
                    del puts[-1]
                    sessions.transact(place, table, [Operation(bytes(puts), True)], abandoned)
        except PlaceRetired as problem:
            # It has retired meanwhile. The rows that were read for other places still stand.
            retired.append(problem)

    for_each(backlog, write, LOAD_THREADS_MAX, abandoned)
    if retired:
        raise retired[0]


def dump(nodes: Nodes, table: str, place: str | None) -> Iterator[Row]:
    check_name("a table's name", table)
    if place is not None:
        pages = _fetch(nodes, check_place(nodes, place), table, None)
        yield from _rows(place, pages, nodes.decimals)
        return
    refresh_map(nodes)
    abandoned = threading.Event()
    places = nodes.map_cache.living_places
    fetches = ((it, Background(partial(_fetch, nodes, it, table, abandoned))) for it in places)
    begun = deque(islice(fetches, DUMPS_AT_ONCE))
    try:
        while begun:
            place, fetch = begun.popleft()
            begun.extend(islice(fetches, 1))
            try:
                pages = fetch.result()
            except PlaceRetired:
                continue
            yield from _rows(place, pages, nodes.decimals)
    finally:
        abandoned.set()


def _fetch(
    nodes: Nodes, place: str, table: str, abandoned: threading.Event | None
) -> Iterator[bytes]:
    request = Request("GET", path("places", place, "dumps", table))
    _, pages = Route(nodes, place, abandoned=abandoned).call_somewhere(request, _set_aside)
    return cast("Iterator[bytes]", pages)


class _Spool:
    """Pages in memory, and beyond a limit in a temporary file.

    A forked child shares the file's offset, and would flush or rewind a buffer when it exits. So
    this uses neither.
    """

    def __init__(self) -> None:
        self._first_pages: list[bytes] = []
        self._bytes = 0
        self._file: IO[bytes] | None = None
        self._offsets = [0]

    def append(self, page: bytes) -> None:
        self._bytes += len(page)
        if self._bytes <= IN_MEMORY_BYTES_MAX:
            return self._first_pages.append(page)
        self._file = self._file or TemporaryFile(buffering=0)  # noqa: SIM115
        end = self._offsets[-1] + len(page)
        while page:
            page = page[os.pwrite(self._file.fileno(), page, end - len(page)) :]
        self._offsets.append(end)

    def __iter__(self) -> Iterator[bytes]:
        yield from self._first_pages
        if self._file:
            for start, end in pairwise(self._offsets):
                yield os.pread(self._file.fileno(), end - start, start)

    def close(self) -> None:
        if self._file:
            self._file.close()


def _set_aside(response: Response) -> Iterator[bytes]:
    """No row is given until all have come, since a dump that breaks off begins with a new snapshot."""

    def keep() -> Iterator[bytes]:
        with closing(_Spool()) as pages:
            _copy_pages(response, pages)
            yield b""
            yield from pages

    # A generator that has begun closes its file even if it is never read.
    kept = keep()
    next(kept)
    return kept


def _copy_pages(response: Response, pages: _Spool) -> None:
    last = b""
    for line in filter(None, response.raw_lines()):
        pages.append(line)
        last = line
    # Only the last page can be finished, and so end like this, or have an error.
    if not last.endswith(b'"finished":true}'):
        page = response.decode(last or b"{}")
        if "error" in page:
            raise parse_problem(page["error"])
        if not page.get("finished"):
            raise Silent("a node's response was cut short")


def _rows(place: str, pages: Iterator[bytes], decimals: bool) -> Iterator[Row]:
    def rows_of(pairs: list[list[object]]) -> Iterator[Row]:
        columns = repeat(place), map(itemgetter(0), pairs), map(itemgetter(1), pairs)
        return map(tuple.__new__, repeat(Row), zip(*columns, strict=False))

    return chain.from_iterable(rows_of(it) for page in pages for it in _slices(page, decimals))


def _slices(page: bytes, decimals: bool = False) -> Iterator[list[list[object]]]:
    """A page's pairs, a few at a time, so that they are gone before the garbage collector looks."""
    start = len(PAGE_START)
    while page.startswith(PAGE_START) and (end := page.find(b'],["', start + SLICE_BYTES) + 1):
        try:
            pairs = parse(b"[%s]" % page[start:end], decimals)
        except (ValueError, IndexError):
            # That was inside a value, and not between two pairs.
            break
        yield pairs
        start = end + 1
    yield parse(page[: len(PAGE_START)] + page[start:], decimals)["rows"]
