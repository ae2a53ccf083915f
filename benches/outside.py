#!/usr/bin/env python3
"""Times one depot's transactions, HTTP calls and messages from outside, on three nodes.

    PYTHONPATH=python WAYPOINT_BINARY=target/quick/waypoint benches/outside.py

`pgbench` sends the same statements over as many connections, with no Waypoint in between.
"""

import argparse
import asyncio
import contextlib
import os
import re
import shutil
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from waypoint.testing import Cluster

AGENTS = 256
ROWS = 10_000
PORT = 23_432
PLAIN = f"""\\set sku random(1, {ROWS})
begin;
select qty from stock where sku = :sku for update \\gset
update stock set qty = :qty + 1 where sku = :sku;
insert into ledger values (:sku, :qty);
commit;
"""
PROGRAM = """
from waypoint import now, random, rebind, receive, spawn
db, web = rebind("db"), rebind("web")

def repeat(until, what, rows):
    count = 0
    while now() < until:
        count += 1
        if not rows:
            getattr(web, what)("/")
            continue
        sku = 1 + int(random() * rows)
        with db.transaction(what):
            [row] = db.query("select qty from stock where sku = $1 for update", sku)
            db.execute("update stock set qty = $2 where sku = $1", sku, row["qty"] + 1)
            db.execute("insert into ledger values ($1, $2)", sku, row["qty"])
    return count

def main(agents, seconds, what, rows):
    while not agents:
        receive()
    began = now()
    children = [spawn(repeat, began + seconds, what, rows) for _ in range(agents)]
    return sum(child.join() for child in children) / (now() - began)
"""


@contextlib.contextmanager
def postgres() -> Iterator[Callable[..., str]]:
    """Starts a server, and gives a function that runs one of its programs."""
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
    user = "nobody" if os.geteuid() == 0 else None
    env = {"PGDATA": "data", "PGHOST": "127.0.0.1", "PGPORT": str(PORT), "PGUSER": "postgres"}
    with tempfile.TemporaryDirectory() as directory:

        def run(program: str, *words: str, input: str = "") -> str:
            command = [f"{programs}/{program}", *words]
            return subprocess.check_output(
                command, input=input, text=True, cwd=directory, user=user, env=env
            )

        shutil.chown(directory, user or os.geteuid())
        run("initdb", "-Upostgres", "-Atrust", "--no-sync")
        run("pg_ctl", "start", "-llog", "-o", "--unix_socket_directories=")
        try:
            yield run
        finally:
            run("pg_ctl", "stop", "-mimmediate")


async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(EOFError, OSError), contextlib.closing(writer):
        while await reader.readuntil(b"\r\n\r\n"):
            writer.write(b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\n{}")


async def serve(listener: socket.socket) -> None:
    await (await asyncio.start_server(answer, sock=listener)).serve_forever()


def measure(cluster: Cluster, run: Callable[..., str], program: Path, seconds: int) -> None:
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=asyncio.run, args=[serve(listener)], daemon=True).start()
    cluster.client.bind("web", "depot-0", http=f"http://127.0.0.1:{listener.getsockname()[1]}")
    cluster.client.bind("db", "depot-0", postgres=f"postgresql://postgres@127.0.0.1:{PORT}")
    tables = f"""create table stock (sku int primary key, qty int); create table ledger (like stock);
        insert into stock select generate_series(1, {ROWS}), 0; analyze"""
    run("psql", "-c", tables)
    plain = run("pgbench", "-n", "-c16", "-j8", "-Mprepared", f"-T{seconds}", "-f-", input=PLAIN)
    print("pgbench:", *re.findall(r"tps = (\d+)", plain), "/s")
    levels = [(level, rows) for rows in (ROWS, 1) for level in ("read committed", "serializable")]
    for what, rows in [*levels, ("get", 0), ("post", 0)]:
        rate = cluster.run(program, AGENTS, seconds, what, rows)
        alone_ms = 1000 / cluster.run(program, 1, 0.5, what, rows)
        print(f"{what}, {rows} rows: {rate:.0f} /s, and {alone_ms:.1f} ms alone", flush=True)
    receiver, began = cluster.start(program, 0, 0, "", 0), time.monotonic()
    for number in range(200):
        receiver.send(number)
    print(f"send: {(time.monotonic() - began) * 5:.1f} ms")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=3)
    seconds = parser.parse_args().seconds
    with (
        postgres() as run,
        Cluster(1, nodes=3, timeout=seconds + 60) as cluster,
        tempfile.TemporaryDirectory() as directory,
    ):
        program = Path(directory, "job.py")
        program.write_text(PROGRAM)
        measure(cluster, run, program, seconds)
