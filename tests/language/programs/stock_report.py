from collections import defaultdict
from dataclasses import dataclass


@dataclass
class Line:
    depot: str
    sku: str
    count: int
    price: float

    @classmethod
    def parse(cls, text):
        depot, sku, count, price = map(str.strip, text.split("|"))
        return cls(depot.title(), sku, int(count), float(price))


by_depot = defaultdict(list)
for text in [
    "north | bolt | 1200 | 0.35",
    "south|nut|-4|1.5",
    "north|gear|7|249.99",
    "broken|x",
    "south|pin|many|1",
]:
    try:
        line = Line.parse(text)
    except ValueError:
        print("skipped", repr(text))
    else:
        by_depot[line.depot].append(line)
for depot, lines in sorted(by_depot.items()):
    print(f"{depot:=^30}")
    for line in sorted(lines, key=lambda line: -line.count * line.price):
        print("{0.sku:<8}{0.count:>+8,}{1:>14,.2f}".format(line, line.count * line.price))
