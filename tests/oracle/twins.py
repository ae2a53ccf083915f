"""Random agents for `agents.py`, about the modules that are C in CPython and Python here.

Each is a list of steps with hops between them. In a step, `$name` stands for a choice from `PARTS`.
"""

import re

HEAD = r"""
import codecs, collections, copy, dataclasses, datetime, decimal, enum, fractions, gzip, io, pickle
import bisect, hmac, queue, stat, statistics, tempfile, warnings, zlib, zoneinfo
import xml.etree.ElementTree as ET
from waypoint import travel

def outline(it):
    if isinstance(it, ET.Element):
        tag = getattr(it.tag, "__name__", it.tag)
        return type(it).__name__, tag, it.items(), it.text, it.tail, outline(list(it))
    return [outline(each) for each in it] if type(it) in (list, tuple) else it

def show(number, step):
    try:
        text = ascii(outline(step()))
        print(number, text if len(text) < 400 else (len(text), zlib.crc32(text.encode())))
    except Exception as error:
        print(number, type(error).__name__)

class Own(ET.Element):
    def append(self, child):
        print("appended")
    def iter(self, tag=None):
        return iter(())

@dataclasses.dataclass
class Line:
    sku: object

class Slotted:
    __slots__ = ("part",)
    def __init__(self, part):
        self.part = part
    def __repr__(self):
        return f"Slotted({self.part!r})"

class Items(list):
    pass

class Reduces:
    def __init__(self, how):
        self.how = how
    def __reduce__(self):
        return self.how

Pair, Kind = collections.namedtuple("Pair", "left right"), enum.Enum("Kind", "COLD")

def into(method, size):
    return method(room := bytearray(size)), room

def ring(part):
    (items := [part]).append((items,))
    return items

def events(text, cut):
    parser = ET.XMLPullParser(("start", "end", "start-ns", "end-ns", "comment", "pi"))
    return [parser.feed(it) or list(parser.read_events()) for it in (text[:cut], text[cut:])]

def without_memo(value, protocol):
    pickler = pickle.Pickler(file := io.BytesIO(), protocol)
    pickler.fast = True
    return pickler.dump(value) or file.getvalue()

def through_files(value, protocol):
    pickler = pickle.Pickler(file := io.BytesIO(), protocol)
    pickler.dump(value), pickler.dump(value), file.seek(0)
    return (unpickler := pickle.Unpickler(file)).load(), unpickler.load(), file.read()

def warned(action, *arguments):
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter(action)
        for _ in range(2):
            warnings.warn(*arguments)
    return [(it.message, it.category) for it in caught]

def main():
    v = {}
    def let(name, value):
        v[name] = value
"""
PARTS = {
    "n": "0 | 1 | 2 | 3 | 5 | 9 | 20",
    "size": "$n | $n | $n | -1 | None",
    "index": "0 | 0 | 1 | -1 | 4",
    "bytes": r"b'' | b'a' | b'ab\ncd' | b'\r\n' * $n | b'xyz' * $n | bytearray(b'q\n') | b'l' * 5000",
    "text": r"'' | 'a' | 'é\n' | 'ab\r\ncd\r' | '日本\n' * $n | 'xyz' * $n | 'long' * 1500",
    "encoding": "'utf-8' | 'utf-8' | 'utf-8-sig' | 'utf-16' | 'UTF16' | 'utf-32' | 'utf-16-be' | "
    "'utf_32_le' | 'latin-1' | 'cp1252' | 'ascii' | 'shift_jis' | 'euc_jp' | 'gbk' | 'big5' | 'cp949'",
    "errors": "'strict' | 'strict' | 'replace' | 'ignore' | 'backslashreplace'",
    "newline": r"None | None | '' | '\n' | '\r' | '\r\n'",
    "mode": "'r' | 'w' | 'a' | 'r+' | 'w+' | 'a+'",
    "buffered": "io.BufferedReader | io.BufferedWriter | io.BufferedRandom | io.BufferedRandom",
    "binary": "v['under'] | $buffered(v['under'], 1 + $n) | $buffered(v['under'])",
    "binary_stream": "$binary | open(v['file'].name, $mode + 'b', 4096)",
    "text_stream": "io.StringIO($text, $newline) | "
    "io.TextIOWrapper($binary, $encoding, $errors, $newline, $n > 5, $n > 5) | "
    "open(v['file'].name, $mode, 4096, $encoding, $errors, $newline)",
    "use": "read($size) | read($n) | readline() | readline($size) | readlines($size) | __next__() | "
    "tell() | tell() | seek(0) | seek(0) | seek(0, 2) | seek(v['s'].tell()) | truncate() | "
    "truncate($n) | flush() | $rare_use",
    "rare_use": "readable() | writable() | seekable() | isatty() | closed | seek(-1) | write(5) | "
    "close() | detach() and 0",
    "binary_use": "$use | $use | write($bytes) | write($bytes) | $other_binary_use",
    "other_binary_use": "seek($n) | seek($index, 1) | seek(-$n, 2) | read1($n) | read1() | peek() | "
    "writelines([$bytes, $bytes])",
    "text_use": "$use | $use | $use | write($text) | write($text) | writelines([$text]) | newlines",
    "byte": "0 | 10 | 65 | 0x80 | 0x8e | 0x8f | 0xa4 | 0xbb | 0xbf | 0xc3 | 0xd8 | 0xdc | 0xe6 | "
    "0xef | 0xf0 | 0xfe | 0xff",
    "encoded": "bytes([$byte]) | bytes([$byte, $byte, $byte]) | "
    "($text).encode(v['name'], 'replace')[:$size] | ($text).encode(v['name'], 'replace')[$n:]",
    "tag": "'a' | 'a' | 'b' | '{u}c' | 'x:y'",
    "key": "'sku' | 'qty' | 'tag' | '{u}k'",
    "attributes": "{} | {$key: '1'} | sku='2' | parent='3', tag='4' | attrib={$key: '5'} | "
    "{$key: '6'}, attrib='7' | self='8' | None",
    "new": "ET.Element($tag) | ET.Element($tag, $attributes) | Own($tag) | ET.Comment('note') | "
    "ET.PI('p', 'q') | ET.fromstring($document) | 5",
    "document": r"""'<a sku="1" qty="2">x<b>y</b>z<a/></a>' | '<a><b qty="2"/><b><a>t</a></b></a>' | """
    r"""'<a xmlns:p="u" p:k="&amp;">x<!--c-->y<p:c/><?p q?>z<![CDATA[<]]></a>'""",
    "any_document": "$document | $document | '<a><b></a>'",
    "path": "$tag | $tag | '*' | './/a' | 'b/a' | '*[@qty]' | '{*}c' | 'b[1]' | '' | 'a b'",
    "e": "v['e'] | v['e'] | v['f'] | v['e'][0]",
    "change": "$e.set($key, '9') | $e.append($new) | $e.insert($index, $new) | $e.remove($e[0]) | "
    "$e.extend(iter([$new, $new])) | $e.__setitem__($index, $new) | $e.__delitem__($index) | "
    "$e.__setitem__(slice($index, None), iter([$new])) | ET.SubElement($e, $tag, $attributes) | "
    "setattr($e, 'text', 'T') | setattr($e, 'tail', '') | setattr($e, 'own', 1) | $e.clear() | "
    "setattr($e, 'attrib', {$key: '0'}) | [v['e'].attrib.pop(it) for it in v['e'].keys()] | "
    "ET.indent($e) | let('f', $copy) | let('e', ET.fromstring($document))",
    "copy": "copy.copy($e) | copy.deepcopy($e) | pickle.loads(pickle.dumps($e)) | Own($tag) | "
    "$e.makeelement($tag, $e.attrib)",
    "look": "$e.find($path) | $e.findall($path) | $e.findtext($path, 'none') | $e.get($key) | "
    "list($e.iterfind($path)) | list($e.iter($path)) | list($e.itertext()) | bool($e) | $e[$n:] | "
    "ET.tostring($e, $encoding) | ET.tostring($e, 'unicode', 'html') | ET.tostringlist($e) | "
    "let('kept', [$e.keys(), $e.items(), $e.attrib]) | v['kept'] | v['f'] | events($any_document, $n) | "
    "ET.canonicalize($document) | ET.fromstring($document, ET.XMLParser(target=$builder))",
    "builder": "ET.TreeBuilder() | ET.TreeBuilder(insert_comments=True, insert_pis=True)",
    "build": "start($tag, {}) | end($tag) | data('d') | comment('c') | close()",
    "leaf": "None | True | $n | -2 ** ($n * 7) | $n / 7 | 'é' * $n | 'word' | bytes($n) | 2j | "
    "bytearray($n) | range($n) | {$n, 2} | frozenset([$n]) | decimal.Decimal('1.10') | Kind.COLD | "
    "fractions.Fraction($n, 3) | datetime.date(2026, 1, 2) | datetime.timedelta($n) | Line | len | "
    "datetime.datetime(2026, 1, 2, tzinfo=datetime.timezone.utc) | ... | int | slice($n)",
    "value": "$leaf | $leaf | $leaf | $holder | $holder",
    "holder": "[$value, $value] | ($value,) | {'k': $value} | {1: $value, 2: $value} | [$value] | "
    "[$value] * 2 | Line($value) | Slotted($value) | Items([$value]) | Pair($value, 1) | "
    "KeyError($value) | collections.OrderedDict(k=$value) | collections.deque([$value], 5) | "
    "collections.defaultdict(list, k=$value) | collections.Counter('aab') | $long",
    "long": "list(range(1000 + $n)) | dict.fromkeys(range(1000 + $n)) | set(range(1000 + $n)) | "
    "[bytes(40_000 + $n), bytes(70_000), 1]",
    "bad": "(lambda: 0) | (it for it in ()) | let | type('Lost', (), {})() | Reduces(5) | "
    "Reduces((5, ())) | Reduces((list, 5)) | Reduces((list, (), None, [1])) | {}.keys() | io",
    "any": "$n | $n | $index | None | 1.5 | 'a' | b'a' | True | 2 ** 70",
    "sorted": "[1, 2, 2, 5] | [] | (1, 3) | ['a', 'b']",
    "search": "bisect_left | bisect | insort | insort_left",
    "bounds": "lo=0 | $any | $index, $any | hi=$any | key=abs | key=$any",
    "queue_use": "put($n) | put($n, False, $any) | put_nowait(1) | get_nowait() | get(False, $any) | "
    "get(True, -1) | qsize() | empty()",
    "mode_test": "filemode | S_IMODE | S_IFMT | S_ISDIR | S_ISREG | S_ISLNK",
    "file_mode": "0o100644 | 0o41777 | 0o126000 | 0o644 | $any",
    "action": "'always' | 'default' | 'module' | 'error' | 'ignore'",
    "warning": "'w' | 'w', FutureWarning | UserWarning(1), FutureWarning | 'w', KeyError | $any",
    "zone": "zoneinfo.ZoneInfo('Europe/Berlin') | zoneinfo.ZoneInfo('Australia/Lord_Howe')",
    "day": "2021, 3, 28 | 2021, 10, 31 | 2021, 4, 4 | 2021, 10, 3 | 1850, 1, 1 | 2100, 10, 31",
    "moment": "datetime.datetime($day, $n, 45, tzinfo=$zone, fold=$n % 2)",
    "protocol": "0 | 1 | 2 | 3 | 4 | 5 | None | -1",
}


def kind(*sections):
    """Each section is a step, or a count and the choices for so many steps."""

    def files(chance):
        def expand(choices):
            chosen = chance.choice(choices.split(" | "))
            return re.sub(r"\$(\w+)", lambda found: expand(PARTS[found[1]]), chosen)

        lines = []
        for section in sections * 8:
            count, choices = (1, section) if isinstance(section, str) else section
            for _ in range(count):
                lines.append(f"show({len(lines)}, lambda: {expand(choices)})")
                lines += ["travel('depot-1')"] * (chance.random() < 0.1)
        return {"main.py": HEAD + "\n".join("    " + it for it in lines)}

    return files


UNDER = "v['under'].getvalue() | open(v['file'].name, 'rb').read()"
FRESH = (
    "let('file', tempfile.NamedTemporaryFile())",
    r"open(v['file'].name, 'wb').write(b'one\ntwo\r\n' * $n)",
    r"let('under', io.BytesIO(b'one\ntwo\r\n' * $n))",
)
INTO = "into(v['s'].readinto, $n) | into(v['s'].readinto1, $n)"
KINDS = {
    "streams": kind(
        *FRESH,
        "let('s', $binary_stream)",
        (12, "v['s'].$binary_use | " * 14 + f"{INTO} | {UNDER}"),
        "let('s', None)",
        *UNDER.split(" | "),
        *FRESH,
        "let('s', $text_stream)",
        (12, "v['s'].$text_use | " * 12 + UNDER),
        "let('s', None)",
        *UNDER.split(" | "),
    ),
    "coders": kind(
        "let('name', $encoding)",
        "codecs.lookup(v['name']).name",
        "let('d', codecs.getincrementaldecoder(v['name'])($errors))",
        (10, "v['d'].decode($encoded, $n > 5) | " * 6 + "v['d'].reset() | v['d'].getstate()"),
        "let('e', codecs.getincrementalencoder(v['name'])($errors))",
        (4, "v['e'].encode($text) | v['e'].encode($text) | v['e'].reset() | v['e'].setstate(0)"),
        "codecs.getreader(v['name'])(io.BytesIO($encoded + $encoded), $errors).readlines()",
        "io.TextIOWrapper(io.BytesIO($encoded + $encoded), v['name'], $errors).read($size)",
        "(codecs.getwriter(v['name'])(it := io.BytesIO()).writelines([$text]), it.getvalue())",
    ),
    "elements": kind(
        "let('e', ET.fromstring($document))",
        "let('f', $copy)",
        (24, "$change | $look"),
        "v['e']",
        "let('b', $builder)",
        (8, "v['b'].$build"),
    ),
    "pickles": kind(
        (4, "pickle.loads(pickle.dumps($value, $protocol))"),
        # With a memo, the bytes show which equal strings are one object. Python leaves that open.
        (4, "without_memo($value, $protocol)"),
        "pickle.dumps($long, $protocol)",
        "repr(pickle.loads(pickle.dumps(ring($value), $protocol)))",
        "through_files($value, $protocol)",
        "pickle.dumps([$bad], $protocol)",
        "pickle.loads(pickle.dumps($value, $protocol)[:-1 - $n])",
    ),
    "helpers": kind(
        (4, "(bisect.$search(it := $sorted, $any, $bounds), it)"),
        "let('q', queue.SimpleQueue())",
        (4, "v['q'].$queue_use"),
        (2, "stat.$mode_test($file_mode)"),
        "hmac.new($bytes, $bytes, 'sha256').hexdigest() | hmac.digest($bytes, $bytes, 'md5')",
        "hmac.compare_digest($any, $any) | hmac.compare_digest($text, $text)",
        "round(statistics.NormalDist($n, 2).inv_cdf($n / 20), 9)",
        "warned($action, $warning)",
        "(lambda it: (it.isoformat(), it.dst(), it.tzname()))($moment)",
        "$moment.astimezone($zone) | $zone.utcoffset(None) | $zone.fromutc($moment)",
    ),
    "compressors": kind(
        "let('c', [zlib.compressobj($n % 10), b''])",
        (8, "v['c'].append(v['c'][0].compress($bytes)) | v['c'].append(v['c'][0].flush($n % 4))"),
        "b''.join(v['c'][1:]) + v['c'][0].copy().flush()",
        "let('under', io.BytesIO())",
        "let('s', io.TextIOWrapper(gzip.GzipFile('', 'wb', 9, v['under'], 0), 'utf-8'))",
        (4, "v['s'].write($text) | v['s'].flush()"),
        "let('s', None) | v['s'].close()",
        "v['under'].getvalue()",
    ),
}
