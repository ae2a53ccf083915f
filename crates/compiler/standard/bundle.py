#!/usr/bin/env python3
"""Makes `cpython.tar.gz` from the installation of CPython that runs this script, or with `--check` compares the two."""

import gzip
import io
import sys
import sysconfig
import tarfile
from pathlib import Path

VERSION = (3, 11, 7)
HERE = Path(__file__).resolve().parent
ARCHIVE = HERE / "cpython.tar.gz"
LEFT_OUT = {"test", "tests", "idlelib", "lib2to3", "tkinter", "turtledemo", "__main__"}


def contents():
    """The source of each module by its path. Only the name matters of one that needs the host."""
    library = Path(sysconfig.get_path("stdlib"))
    names, host = [(HERE / file).read_text().split() for file in ("names.txt", "host.txt")]
    files = {"LICENSE.txt": (library / "LICENSE.txt").read_bytes()}
    for path in sorted(library.rglob("*.py")):
        parts = path.relative_to(library).with_suffix("").parts
        if parts[0] in names and LEFT_OUT.isdisjoint(parts):
            needs_host = any(".".join(parts[:length + 1]) in host for length in range(len(parts)))
            needs_host &= "!" + ".".join(parts) not in host
            files[path.relative_to(library).as_posix()] = b"" if needs_host else path.read_bytes()
    return files


def write():
    with gzip.GzipFile(ARCHIVE, "wb", mtime=0) as file, tarfile.open(fileobj=file, mode="w") as archive:
        for name, source in contents().items():
            member = tarfile.TarInfo(name)
            member.size = len(source)
            archive.addfile(member, io.BytesIO(source))


def check():
    with tarfile.open(ARCHIVE) as archive:
        bundled = {member.name: archive.extractfile(member).read() for member in archive}
    if different := sorted({name for name, _ in bundled.items() ^ contents().items()}):
        sys.exit(f"These differ from CPython's: {' '.join(different)}")


if __name__ == "__main__":
    is_checking = sys.argv[1:] == ["--check"]
    if sys.version_info[:3] != VERSION:
        print(f"This needs CPython {'.'.join(map(str, VERSION))}, so it has done nothing.")
        sys.exit(not is_checking)
    check() if is_checking else write()
