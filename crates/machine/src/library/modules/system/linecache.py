"""`linecache`, for the program's own files."""

cache = {}


def _source(filename):
    if not (source := _source_of(filename)) and _is_called_by_own_code() and not filename.startswith("<"):
        _unsupported(f"reading {filename!r} with `linecache`, which needs the host,")
    return source


def getlines(filename, module_globals=None):
    return [f"{line}\n" for line in source.removesuffix("\n").split("\n")] if (source := _source(filename)) else []


def getline(filename, lineno, module_globals=None):
    lines = _source(filename).split("\n", max(lineno, 0))
    return lines[lineno - 1] + "\n" if 1 <= lineno <= len(lines) and any(lines[lineno - 1:]) else ""


def checkcache(filename=None):
    pass


def lazycache(filename, module_globals):
    pass


def clearcache():
    pass
