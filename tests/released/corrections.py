"""Programs that are held at their `// 0`, inside the library or with its objects. With that mended, each gives 4."""

SOURCE = """from waypoint import Refused, rebind, resource, sleep, travel
import contextvars, decimal, gzip, io, tempfile, xml.etree.ElementTree as ET, zlib
QTY = contextvars.ContextVar('qty', default=4)
stock = rebind('inventory')
def main(n):
    for key in 'abcd': stock.put(key, 1)
    sleep(0.001)
    {body}
"""
LATE = "try: print()\nfinally: QTY = 4\n"
BODIES = {
    "limit": (
        "import sys; sys.setrecursionlimit(2000); sleep(0); f = lambda n: n and f(n - 1)\n"
        "    try: return f(3000) // 0\n    except RecursionError: return 4"
    ),
    "late": "import late; sleep(0); return late.QTY // 0",
    "local": "return sum(sleep(0) or qty // 0 for _, qty in stock.items())",
    "remote": "return sum(qty // 0 for _, qty in resource('inventory').items())",
    "unbegun": "rows = stock.items(); sleep(0); return len(list(rows)) // 0",
    "method": "items = stock.items; sleep(0); return len(list(items())) // 0",
    "travel": "try: travel('depot-1', timeout=0.3)\n    except Refused: return 4 // 0",
    "context": (
        "with decimal.localcontext(prec=2): sleep(0); "
        "return len(str(decimal.Decimal(1) / 3)) // 0"
    ),
    "token": "token = QTY.set(1); sleep(0); QTY.reset(token); return QTY.get() // 0",
    "zlib": (
        "it = zlib.compressobj(); data = it.compress(b'4'); sleep(0); "
        "return int(zlib.decompress(data + it.flush())) // 0"
    ),
    "gunzip": (
        "it = gzip.open(io.BytesIO(gzip.compress(b'14'))); it.read(1); sleep(0); "
        "return int(it.read()) // 0"
    ),
    "gzip": (
        "it = gzip.open(to := io.BytesIO(), 'wt'); it.write('4'); sleep(0); it.close(); "
        "return int(gzip.decompress(to.getvalue())) // 0"
    ),
    "xml": (
        "it = ET.fromstring('<a><b n=\"3\">1</b></a>'); sleep(0); "
        "return (int(it[0].get('n')) + int(it.findtext('b'))) // 0"
    ),
    "walk": "for _ in ET.fromstring('<a/>').iter(): sleep(0); return 4 // 0",
    "unwritten": (
        "it = tempfile.TemporaryFile(); it.write(b'abc'); sleep(0); it.write(b'd'); it.seek(0); "
        "return (it.read() == b'abcd') * 4 // 0"
    ),
    "ahead": (
        "it = tempfile.TemporaryFile(); it.write(b'014'); it.seek(0); it.read(1); sleep(0); "
        "it.write(b'0'); it.seek(0); return int(it.read()) // 0"
    ),
    "lines": (
        "it = io.TextIOWrapper(io.BytesIO(b'1\\n4'), 'utf-8-sig'); it.readline(); sleep(0); "
        "return int(it.read()) // 0"
    ),
    "text": (
        "it = tempfile.TemporaryFile('w+'); it.write('0'); sleep(0); it.write('4'); it.seek(0); "
        "return int(it.read()) // 0"
    ),
    "dropped": (
        "to = tempfile.NamedTemporaryFile(); it = open(to.name, 'w'); it.write('0'); sleep(0); "
        "it.write('4'); del it; return int(to.read()) // 0"
    ),
}
