"""`items` gives what `scan` gives, also across hops, and a row's numbers keep their digits."""

from datetime import date, datetime, timedelta, timezone
from decimal import Decimal

from waypoint import go, rebind, resource


def main() -> None:
    stock = rebind("inventory", decimals=True)
    for number in range(12):
        stock.put(f"page-a{number:02}", {"qty": number, "price": Decimal(number) / 8})
    odd = [Decimal(text) for text in ("1E+3", "-0.0", "1.50E-20", "0." + "123456789" * 5)]
    for key, value in ("page-b1", 7), ("page-b2", "8"), ("page-b3", odd), ("page-b4", {"é": "a\n"}):
        stock.put(key, value)
    print(list(stock.items()) == stock.scan(), list(stock.items("page-a", after="page-a09")))
    print(stock.scan("page-b"), rebind("inventory").scan("page-b3"), sep="\n")

    noon = datetime(2026, 3, 14, 12, tzinfo=timezone(timedelta(hours=1)))
    worth = {date(2026, 3, 14): Decimal(0), noon: Decimal(0)}
    first = resource("inventory", decimals=True)
    for key, row in first.items("page-a"):
        worth[noon.date() if row["qty"] % 2 else noon] += row["qty"] * row["price"]
        if key == "page-a04":
            print(go("depot-1"))
    print(worth)
    for key, _ in first.items("page-"):
        first.delete(key)
