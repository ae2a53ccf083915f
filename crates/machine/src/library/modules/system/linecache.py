"""`linecache`, for the program's own files."""

cache = {}


def getlines(filename, module_globals=None):
    return [f"{line}\n" for line in source.removesuffix("\n").split("\n")] if (source := _source_of(filename)) else []


def getline(filename, lineno, module_globals=None):
    lines = _source_of(filename).split("\n", max(lineno, 0))
    return lines[lineno - 1] + "\n" if 1 <= lineno <= len(lines) and any(lines[lineno - 1:]) else ""


def checkcache(*_):
    pass


clearcache = lazycache = checkcache
