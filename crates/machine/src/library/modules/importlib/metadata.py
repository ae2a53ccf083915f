"""`importlib.metadata`: only the version of an installed distribution."""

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
