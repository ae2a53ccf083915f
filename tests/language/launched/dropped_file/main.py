"""A file that is dropped without `close` keeps what was written."""

import tempfile


def main():
    with tempfile.NamedTemporaryFile("r") as report:
        open(report.name, "w").write("sku-1,40")
        return report.read()


# CPython 3.11 gives: "sku-1,40"
