"""`items` gives what `scan` gives, also across hops, and a row's numbers keep their digits."""

from datetime import date, datetime, timedelta, timezone
from decimal import Decimal

from waypoint import go, rebind, resource


def main() -> None:
    stock = rebind("inventory", decimals=True)
    for number in range(12):
        stock.put(f"a{number:02}", {"qty": number, "price": Decimal(number) / 8})
    odd = [Decimal(text) for text in ("1E+3", "-0.0", "1.50E-20", "0." + "123456789" * 5)]
    for key, value in ("b1", 7), ("b2", "8"), ("b3", odd), ("b4", {"é": "a\n"}):
        stock.put(key, value)
    print(list(stock.items()) == stock.scan(), list(stock.items("a", after="a09")))
    print(stock.scan("b"), rebind("inventory").scan("b3"), sep="\n")

    noon = datetime(2026, 3, 14, 12, tzinfo=timezone(timedelta(hours=1)))
    worth = {date(2026, 3, 14): Decimal(0), noon: Decimal(0)}
    for key, row in resource("inventory", decimals=True).items("a"):
        worth[noon.date() if row["qty"] % 2 else noon] += row["qty"] * row["price"]
        if key == "a04":
            print(go("depot-1"))
    print(worth)
