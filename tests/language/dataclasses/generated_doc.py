import inspect
from dataclasses import dataclass, field


@dataclass
class Line:
    sku: str
    qty: int = 1
    tags: list[str] = field(default_factory=list)


print(Line.__doc__, Line("a").__doc__ == Line.__doc__)
print([name for name, _ in inspect.getmembers(Line) if not name.startswith("_")])
