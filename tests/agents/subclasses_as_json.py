"""A row passes as `json.dumps` would write it, which asks a subclass of `dict` or `list` for its items."""

from waypoint import rebind

stock = rebind("inventory")


class Sorted(dict):
    def items(self):
        return sorted(super().items())


class Open(list):
    def __iter__(self):
        return (line for line in super().__iter__() if line != "cancelled")


def main():
    stock.put("lines", Sorted(b=Open(["bolts", "cancelled"]), a=2))
    print(stock.get("lines"))
    stock.delete("lines")
    cycle = Open()
    cycle.append(cycle)
    try:
        stock.put("cycle", cycle)
    except ValueError as error:
        print(error)
