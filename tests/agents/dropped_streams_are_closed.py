"""A stream or an archive that nothing holds is closed, as its `__del__` would close it."""

import fileinput
import gzip
import io
import os
import tarfile
import tempfile
import zipfile

from waypoint import agent, travel


class Loud(io.RawIOBase):
    def close(self):
        print("closed")
        super().close()


class LoudText(io.StringIO):
    def close(self):
        print("closed with", self.getvalue())


def append(path, text, then=int):
    out = open(path, "a")
    out.write(text)
    then()


def files():
    with tempfile.NamedTemporaryFile("r") as report:
        open(report.name, "w").write("a")
        append(report.name, "b", lambda: travel("depot-1"))
        print(report.read())
        try:
            append(report.name, "c", lambda: 1 / 0)
        except ZeroDivisionError:
            print("the traceback holds it", repr(report.read()))
        print(report.read())
        print("d", file=open(report.name, "a"))
        open(report.name, "a").detach().write(b"e")
        print(repr(report.read()), open(report.name).buffer.closed)
        next(fileinput.FileInput(report.name, openhook=lambda *_: LoudText("x\ny")))
    name = tempfile.NamedTemporaryFile().name
    print(os.path.exists(name))
    write = (kept := tempfile.NamedTemporaryFile(delete=False)).write
    name, kept = kept.name, None
    write(b"held by its method")
    del write
    print(open(name).read())
    os.remove(name)


def archives():
    zipfile.ZipFile(packed := io.BytesIO(), "w").writestr(zipfile.ZipInfo("a"), "1")
    with zipfile.ZipFile(packed, "a") as archive:
        archive.open("b", "w").write(b"2")
    print([zipfile.ZipFile(packed).read(name) for name in "ab"])
    gzip.GzipFile(fileobj=(packed := io.BytesIO()), mode="wb").write(b"sku")
    gzip.open(packed, "at").write(",40")
    print(gzip.decompress(packed.getvalue()))
    for mode in "w|gz", "w:gz":
        tarfile.open(fileobj=(packed := io.BytesIO()), mode=mode).addfile(tarfile.TarInfo("a"))
        print(len(gzip.decompress(packed.getvalue())))


def wrappers():
    for wrap in io.TextIOWrapper, io.BufferedReader, io.BufferedWriter, io.BufferedRandom:
        wrap(dropped := io.BytesIO())
        wrap(detached := io.BytesIO()).detach()
        wrap(entered := io.BytesIO()).__enter__()
        print(dropped.closed, detached.closed, entered.closed)
    held = {"raw": Loud(), "text": LoudText("notes")}
    travel("depot-2")
    del held["raw"]
    print("one is left")
    held.clear()
    Loud().close()


def carry():
    held = Loud()
    travel("depot-1")
    print("arrived", held.closed)


def main():
    files()
    archives()
    wrappers()
    agent(carry).join()
