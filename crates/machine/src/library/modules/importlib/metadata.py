"""`importlib.metadata`: the versions and the entry points of installed distributions."""

__getattr__ = _stub_getattr(__name__)


class PackageNotFoundError(ModuleNotFoundError):
    def __str__(self):
        return f"No package metadata was found for {self.args[0]}"


def version(distribution_name):
    normalized = distribution_name.lower().replace("-", "_").replace(".", "_")
    try:
        return _import(f"<version of {normalized}>").VERSION
    except ModuleNotFoundError:
        raise PackageNotFoundError(distribution_name) from None


class EntryPoint:
    def __init__(self, name: str, value: str, group: str) -> None:
        self.name, self.value, self.group = name, value, group
        module, _, attribute = value.partition("[")[0].partition(":")
        self.module, self.attr = module.strip(), attribute.strip() or None

    def load(self) -> object:
        found = _import(self.module)
        for name in self.attr.split(".") if self.attr else ():
            found = getattr(found, name)
        return found

    def __repr__(self) -> str:
        return f"EntryPoint(name={self.name!r}, value={self.value!r}, group={self.group!r})"

    dist = extras = property(lambda self: _unsupported("the distribution or the extras of an entry point"))


class EntryPoints(list):
    names = property(lambda self: {each.name for each in self})
    groups = property(lambda self: {each.group for each in self})

    def select(self, **wanted: str) -> "EntryPoints":
        return EntryPoints([each for each in self if all([getattr(each, key) == value for key, value in wanted.items()])])

    def __getitem__(self, name: "str | int") -> EntryPoint:
        if isinstance(name, int):
            return list.__getitem__(self, name)
        for each in self.select(name=name):
            return each
        raise KeyError(name)


class SelectableGroups(dict):
    def select(self, **wanted: str) -> "EntryPoints | SelectableGroups":
        return EntryPoints([each for group in self.values() for each in group]).select(**wanted) if wanted else self


def entry_points(**wanted: str) -> "EntryPoints | SelectableGroups":
    groups = SelectableGroups()
    for contents in _import("<entry points>").FILES.values():
        group = None
        for line in map(str.strip, contents.decode().splitlines()):
            if line.startswith("["):
                group = line.strip("[]")
            elif group and line and not line.startswith("#"):
                name, _, value = line.partition("=")
                groups.setdefault(group, EntryPoints()).append(EntryPoint(name.strip(), value.strip(), group))
    return groups.select(**wanted)
