"""The agents of the saved clusters. Most stop at a gate, which only the test opens."""

import time
from contextlib import contextmanager

from waypoint import (
    AgentFailed,
    agent,
    here,
    me,
    now,
    rebind,
    receive,
    ref,
    resource,
    send,
    sleep,
    spawn,
    travel,
)

stock = rebind("inventory")


def gate():
    travel("depot-0")
    stock.add("at the gate", 1)
    while not stock.get("open"):
        sleep(1)
    return "through"


def quick(number):
    print("line", number)
    return number * number


def fail(number):
    findings = "f" * 1000 + "end"
    raise ValueError(f"order {number} has {len(findings)} faults")


def walk(number):
    for hop in range(20):
        travel(f"depot-{(number + hop) % 5}")
        stock.add("visits", 1)
        if hop % 5 == 0:
            print("hop", hop)
    return here()


def call(number):
    travel(f"depot-{number % 5}")
    table = resource("inventory")
    travel(f"depot-{(number + 1) % 5}")
    return [table.add(f"calls of {number}", 1) for _ in range(10)]


def nap(number):
    began = now()
    sleep(5)
    return now() - began >= 5


def time_out(number):
    try:
        return receive(timeout=5)
    except TimeoutError:
        return None


def post(to):
    travel("depot-2")
    for index in range(3):
        send(to, index)
    return "sent"


def mail(number):
    child = spawn(post, me())
    print("before")
    gate()
    print("after")
    return [receive(), receive(), receive(), child.join()]


def post_later(to):
    gate()
    post(to)


def listen(number):
    spawn(post_later, me())
    return [receive(), receive(), receive()]


def join(number):
    failing, waiting = spawn(fail, number), spawn(gate)
    value = waiting.join()
    try:
        failing.join()
    except AgentFailed:
        return value


def serve(number):
    items = ref([])
    items.append(number)
    gate()
    items.append("later")
    return [items.pop(), items.pop()]


def nest(number):
    return agent(gate).join()


def carry(number):
    load = list(range(3000))
    gate()
    return sum(load)


def knock(number):
    travel("depot-5")
    return here()


def idle(number):
    travel(f"depot-{number}")
    receive()


def stay(number):
    travel(f"depot-{number}")
    return spawn(gate).join()


def stumble(number):
    travel("depot-0")
    return stock.get("open") and number or 1 / 0


def undo(number):
    stock.add("reserved", 1)
    try:
        travel("depot-0")
        raise ValueError
    finally:
        travel(f"depot-{number}")
        stock.add("reserved", -1)


def approve(number):
    first = receive()
    gate()
    return [first, receive()]


def appointment(number):
    from waypoint import sleep_until

    sleep_until(4e9)


def order(number):
    travel("depot-2")
    shop = resource("shop")
    travel(f"depot-{number}")
    return shop.post(f"/{number}").text


def pay(number):
    with rebind("ledger").transaction() as ledger:
        ledger.execute("select 1")


@contextmanager
def reservation(number):
    travel(f"depot-{number}")
    stock.add("reserved", 1)
    try:
        yield
    finally:
        gate()
        travel(f"depot-{number}")
        stock.add("reserved", -1)


def unwind(number):
    """It is cancelled before the cluster is saved, and is then in its `__exit__`."""
    with reservation(number):
        stock.add("asleep", 1)
        sleep(1e6)


def tidy(number):
    """It is cancelled after the upgrade, while it sleeps in its `__exit__`."""
    with reservation(number):
        pass
    receive()


def tidy_by_child(number):
    """The same, while it joins in its `finally`."""
    stock.add("reserved", 1)
    child = spawn(gate)
    try:
        sleep(0)
    finally:
        try:
            child.join()
        except AgentFailed:
            pass
        stock.add("reserved", -1)
    receive()


def tidy_late(number):
    """It has yet to enter its `finally`."""
    stock.add("reserved", 1)
    try:
        receive()
    finally:
        sleep(0.1)
        stock.add("reserved", -1)


def poll(number):
    clock = [now, time.time, time.monotonic, time.perf_counter][number]
    gate()
    began = clock()
    while clock() - began < 0.01:
        pass
    return "through"


def stopwatch(number):
    clock = [now, time.time, time.monotonic, time.perf_counter][number]
    began = clock()
    gate()
    return clock() >= began


def copy_json(number):
    """Carries JSON values from one database to another."""
    travel("depot-3")
    [row] = resource("archive").query("""select jsonb '{"a": [1, null]}' as a, jsonb '"7"' as b""")
    gate()
    travel("depot-2")
    with resource("ledger").transaction() as ledger:
        ledger.execute(f"create table copy_{number} (position int, doc jsonb)")
        for position, value in enumerate([*row.values(), None, '{"b": 2}']):
            ledger.execute(f"insert into copy_{number} values ($1, $2)", position, value)
        return [it["doc"] for it in ledger.query(f"select doc::text from copy_{number} order by position")]


def copy_marked_json(number):
    """The same, by the rules of 0.4."""
    from waypoint import Json

    travel("depot-3")
    select = """select jsonb '{"a": [1, null]}' as a, jsonb '"7"' as b, jsonb '0.10000000000000000001' as c"""
    [row] = resource("archive").query(select)
    gate()
    travel("depot-2")
    with resource("ledger").transaction() as ledger:
        ledger.execute(f"create table copy_{number} (position int, doc jsonb)")
        for position, value in enumerate([row["a"], Json(row["b"]), Json(None), [1, 2], Json(row["c"])]):
            ledger.execute(f"insert into copy_{number} values ($1, $2)", position, value)
        return [it["doc"] for it in ledger.query(f"select doc::text from copy_{number} order by position")]


KINDS = [quick, fail, walk, call, nap, time_out, mail, listen, join, serve, nest, carry, knock, idle, stay]
KINDS += [stumble, undo, approve, appointment, order, pay]
KINDS += [unwind, tidy, tidy_by_child, tidy_late, poll, stopwatch, copy_json, copy_marked_json]


def main(kind, number):
    return {each.__name__: each for each in KINDS}[kind](number)
