from waypoint import NoSuchResource, rebind, resource, travel

stock = rebind("inventory")


def main():
    get, first = stock.get, resource("inventory")
    stock.put("a", {"z": 1.0, "n": 10**30, "t": (1, None)})
    print(stock.add("b", 2), stock.add("b", 0.5))
    travel("depot-1")
    print(get("a"), get("a", "nothing here"), first.get("a"))
    first.delete("missing")
    print(first.scan(after="a"), first.scan(limit=0), stock.scan())
    try:
        rebind("absent").get("a")
    except NoSuchResource:
        print("no such table")
    try:
        stock.put("nan", float("nan"))
    except ValueError:
        print("not JSON")
