import csv
import io
import logging
import sys
import uuid
from contextlib import redirect_stdout

rows = list(csv.DictReader(io.StringIO('sku,note\r\n1,"a, ""b""\nc"\n2,\n')))
out = io.StringIO()
csv.writer(out, quoting=csv.QUOTE_NONNUMERIC).writerows([[1.5, "x"], rows[0].values()])
print(rows, repr(out.getvalue()))

logging.basicConfig(stream=sys.stdout, level=logging.INFO, format="%(levelname)s %(name)s %(funcName)s:%(lineno)d %(message)s")


def weigh(sku):
    logging.getLogger("depot.scale").info("weighed %s", sku)
    logging.debug("not shown")


weigh("A-1")
with redirect_stdout(io.StringIO()) as captured:
    print("kept", 1, sep="-")
print(repr(captured.getvalue()), uuid.UUID("12345678-1234-4678-9234-567812345678").version)
