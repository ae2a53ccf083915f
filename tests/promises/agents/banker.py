"""At each stop it totals two branches of `accounts`, and raises the total of the first by one.

No row is common to all steps, so nothing but the isolation of their scans puts them in an order.
"""

from waypoint import rebind, sleep, travel

accounts = rebind("accounts")


def visit(name, own, other, pick, work):
    rows = accounts.scan(f"{own}/")
    mine = sum(amount for _, amount in rows)
    for _ in range(work):
        pick = (pick * 31 + 7) % 1_000_003
    theirs = sum(amount for _, amount in accounts.scan(f"{other}/"))
    key, amount = rows[pick % len(rows)]
    if pick % 7 < 2:
        accounts.put(f"{own}/{pick}/{name}", 1)
    elif pick % 7 < 4:
        accounts.delete(key)
        accounts.put(f"{own}/{pick}/{name}", amount + 1)
    elif pick % 7 < 6:
        accounts.put(key, amount + 1)
    else:
        accounts.add(key, 1)
    return mine, theirs


def main(name, stops):
    seen = []
    for place, *task in stops:
        travel(place)
        seen.append(visit(f"{name}/{len(seen)}", *task))
        sleep(0)
    return seen
