import importlib
import importlib.resources
import sys

from freight import *
import freight.tariffs.sea as sea

print(RATE, tariffs.sea is sea, sea.SEA, sea.__package__, tariffs.registry.names, tariffs.registry.count)
print([name for name in sys.modules if name.startswith("freight")])
print(importlib.import_module("..rates", "freight.tariffs").RATE, __import__("freight.rates").__name__)
for name in "freight.missing", "missing", "freight.rates.inner", "freight.broken", "freight.broken":
    try:
        importlib.import_module(name)
    except ImportError as error:
        print(type(error).__name__, error, error.name)
    except KeyError as error:
        print(repr(error), name in sys.modules)
try:
    from freight import nothing
except ImportError as error:
    print(type(error).__name__, error.name)
try:
    from . import anything
except ImportError as error:
    print(error)

data = importlib.resources.files("freight") / "data"
print([each.name for each in data.iterdir()], (data / "vat.csv").read_bytes(), data.joinpath("vat.csv").read_text())

sea.extra = 1
globals()["len"] = lambda value: "shadowed"
print(vars(sea)["extra"], "extra" in dir(sea), len([]))
del sea.extra, globals()["len"]
print(hasattr(sea, "extra"), len([]))
print([data.joinpath(path).read_text() for path in ("./vat.csv", "../data//vat.csv")])
