#!/usr/bin/env python3
"""The store: power cuts while it works, damage, and more data than memory. Arguments name the cases to run.

They need root, as those of disks.py do.
"""

import hashlib
import itertools
import os
import shutil
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from disks import COURIER, MB, Mains, Site, SmallDisks, deletes, peak_mb, run, stock
from harness import (
    Background,
    main,
    random_route,
    require,
    require_all_done,
    seeded,
    to_lines,
    wait_until,
)
from stage import run_cases

Rows = dict[tuple[str, str], str]


def store_files(site: Site, node: str) -> set[Path]:
    return set((site._data(node) / "store" / "tables").iterdir())


def stored_mb(site: Site) -> int:
    return sum(it.stat().st_size for it in store_files(site, "n0") if it.exists()) // MB


def value_of(key: str, size: int = 20_000) -> str:
    return hashlib.shake_128(key.encode()).hexdigest(size // 2)


def add_rows(site: Site, rows: Rows) -> None:
    """Loads 3 MB at each place, and waits until every node has flushed."""
    before = {node: store_files(site, node) for node in site.nodes}
    new = {(place, f"k{len(rows) + it}") for place in site.places for it in range(150)}
    site.load("inventory", [(place, key, value_of(key)) for place, key in new])
    rows |= {(place, key): value_of(key) for place, key in new}
    wait_until(lambda: all(store_files(site, it) - before[it] for it in site.nodes), "the nodes flush")


def power_cuts(rounds: int = 8) -> str:
    """Rows pour in. The power of every node is cut just as one of them begins its first, second or third new file,
    and so during a flush or a compaction. Every confirmed row must be there, and no node may find damage."""
    with Mains(3, 3) as site:
        confirmed: set[tuple[str, str]] = set()

        def write(stop: threading.Event) -> None:
            for number in itertools.takewhile(lambda _: not stop.wait(0.04), itertools.count()):
                place, keys = site.places[number % 3], [f"{it}/{number}" for it in range(20)]
                operations = [{"put": {"key": key, "value": value_of(key)}} for key in keys]
                if site.transact(site.nodes[number % 3], place, operations, 1)[0] == 200:
                    confirmed.update((place, key) for key in keys)

        with Background(write):
            for round in range(rounds):
                node, deadline = site.rng.choice(site.nodes), time.monotonic() + 60
                old: set[Path] = store_files(site, node)
                new: set[Path] = set()
                while len(new) <= round % 3:
                    require(time.monotonic() < deadline, f"{node} does not flush")
                    time.sleep(0.001)
                    new |= store_files(site, node) - old
                time.sleep(site.rng.choice([0, 0.01, 0.05]))
                site.cut_power(node, *set(site.nodes) - {node})
                site.heal()
                site.require_sound()
        rows = site.dump("inventory", timeout_s=120)
        require(confirmed and confirmed <= rows.keys(), f"{len(confirmed - rows.keys())} confirmed rows are lost")
        require(all(value == value_of(key) for (_, key), value in rows.items()), "a row has a wrong value")
        return f"{len(confirmed)} rows outlasted {rounds} cuts"


def damage_while_running() -> str:
    """A byte changes in each file of a running node. It finds that by itself, and catches up. No answer is wrong."""
    with Site(3, 3) as site:
        rows: Rows = {}
        add_rows(site, rows)
        for path in store_files(site, "n0"):
            with open(path, "r+b") as file:
                middle = path.stat().st_size // 2
                os.pwrite(file.fileno(), bytes(it ^ 1 for it in os.pread(file.fileno(), 1, middle)), middle)
        require(site.dump("inventory") == rows, "the rows are wrong beside the damage")
        wait_until((site._data("n0") / "damaged-1" / "store").exists, "n0 sets its store aside", 60)
        require(site.is_healthy_within(60), "n0 does not catch up")
        site.kill("n1")
        require(site.dump("inventory") == rows, "the rows are wrong after the repair")
        return "n0 repaired itself"


def deleted_while_running() -> str:
    """The store of a running node is deleted. The node finds that at its next flush, and catches up by itself."""
    with Site(3, 3) as site:
        rows: Rows = {}
        # Until a flush has ended the log has every row, and n0 would rightly set nothing aside.
        add_rows(site, rows)
        add_rows(site, rows)
        shutil.rmtree(site._data("n0") / "store", ignore_errors=True)
        later = {(place, f"later{it}"): value_of(f"later{it}") for place in site.places for it in range(150)}
        site.load("inventory", [(*at, value) for at, value in later.items()])
        set_aside = site._data("n0") / "damaged-1"
        wait_until(lambda: set_aside.exists() or site.has_exited("n0"), "n0 notices", 60)
        require(not site.has_exited("n0"), "n0 has exited")
        require(site.is_healthy_within(60), "n0 does not catch up")
        site.kill("n1")
        require(site.dump("inventory") == rows | later, "the rows are wrong after the repair")
        return "n0 repaired itself"


def hung_reads() -> str:
    """A leader's reads of its store hang. Another takes over, and `status` blames the disk."""
    with Site(3, 1) as site:
        rows: Rows = {}
        add_rows(site, rows)
        shim, switch = site.folder / "reads.so", site.folder / "reads-hang"
        run("cc", "-shared", "-fPIC", "-o", shim, COURIER.with_name("reads.c"))
        site.environment["n0"] = {"LD_PRELOAD": str(shim), "READS_HANG_WHILE": str(switch), "WAYPOINT_CORES": "1"}
        site.kill("n0")  # That empties its cache too.
        site.heal()
        wait_until(lambda: site.status()["places"][0]["leader"] == "n0", "n0 leads", 90)
        for path in (site._data("n0") / "store").rglob("*"):  # Only reads that miss the page cache can hang.
            if path.is_file():
                with open(path, "rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        switch.touch()
        try:
            require(site.dump("inventory", timeout_s=60) == rows, "the rows are wrong")
            wait_until(lambda: site.status()["nodes"][0].get("disk_hung"), "status calls the disk of n0 hung", 10)
        finally:
            switch.unlink()
        return "status names the disk"


def one_half_is_old() -> str:
    """Only the log of a node, or only its store, is removed or restored from a copy. It catches up each time."""
    with Site(3, 1) as site:
        rows: Rows = {}
        add_rows(site, rows)
        ways = itertools.product(["log", "store"], [True, False])
        for node, (half, is_restored) in zip(itertools.cycle(site.nodes), ways):
            path, copy = site._data(node) / half, site.folder / f"{node}-{half}-{is_restored}"
            site.spoil(node, lambda _: None)
            shutil.copytree(path, copy)
            site.heal()
            add_rows(site, rows)
            site.spoil(node, lambda _: None)
            shutil.rmtree(path)
            if is_restored:
                copy.rename(path)
            site.heal()
            require(site.dump("inventory") == rows, f"the rows are wrong after {node} lost its {half}")
        return f"{len(rows)} rows"


def another_nodes_store() -> str:
    """A node's store is replaced by a copy of another's, with the same checkpoints. It sets that aside."""
    with Site(3, 1) as site:
        rows: Rows = {}
        add_rows(site, rows)
        site.kill(*site.nodes)
        shutil.rmtree(site._data("n0") / "store")
        shutil.copytree(site._data("n1") / "store", site._data("n0") / "store")
        site.heal()
        require((site._data("n0") / "damaged-1" / "store").exists(), "n0 has accepted the store of n1")
        require(site.dump("inventory") == rows, "the rows are wrong")
        return "n0 caught up"


def dropped_table() -> str:
    """A table of half a million rows is dropped and made again. None comes back in a restart, but their space does."""
    with Site(3, 1) as site:
        site.load("inventory", [("depot-0", f"k{it}", value_of(str(it), 60)) for it in range(500_000)])
        wait_until(lambda: stored_mb(site) > 10, "the rows are flushed")
        site.command("table", "drop", "inventory", "--force")
        site.command("table", "create", "inventory")
        site.load("inventory", [("depot-0", "k7", "new")])
        wait_until(lambda: stored_mb(site) < 2, "the store shrinks", 60)
        site.kill(*site.nodes)
        site.heal()
        require(site.dump("inventory") == {("depot-0", "k7"): "new"}, "the new table has other rows")
        return "all are gone"


def space_returns() -> str:
    """Rows are deleted on a disk that has plenty of room. Most of their space comes back."""
    with Site(1, 1) as site:
        require(stock(site, "b", "depot-0", 100, is_random=True), "the rows were not written")
        wait_until(lambda: stored_mb(site) > 50, "the rows are flushed")
        keys = [f"s{shelf}/{row}" for shelf in range(2) for row in range(45)]
        require(site.transact("n0", "depot-0", deletes(keys), 30)[0] == 200, "the rows cannot be deleted")
        wait_until(lambda: stored_mb(site) < 15, "the store shrinks", 60)
        return f"{stored_mb(site)} MB are left"


def pretend_hosts_of(site: Site, host_mb: int) -> None:
    """Restarts the nodes with so much memory, as far as they can tell."""
    (meminfo := site.folder / "meminfo").write_text(f"MemTotal: {host_mb * MB // 1024} kB\n")
    run("mount", "--bind", meminfo, "/proc/meminfo")
    site.kill(*site.nodes)
    site.heal()


def require_peak_under(site: Site, host_mb: int) -> str:
    peak = max(peak_mb(site, node) for node in site.nodes)
    require(peak < host_mb, f"a node took {peak} MB")
    return f"the largest node took {peak} MB"


def carry(site: Site, agents: int, size: int) -> None:
    rng = seeded("routes")
    starts = [rng.choice(site.places) for _ in range(agents)]
    launches = [
        {"id": f"a{it}", "place": start, "args": [f"a{it}", random_route(rng, site.places, start, 4), size, False]}
        for it, start in enumerate(starts)
    ]
    site.command("launch", COURIER, "--batch", "b", stdin=to_lines(launches), timeout_s=60 + agents)
    outcomes = site.results("b", timeout_s=60 + agents)
    require_all_done(outcomes, [it["id"] for it in launches])
    require(all(it["result"][1] for it in outcomes.values()), "a cargo has changed")


def rows_beyond_memory() -> str:
    """A place takes 1,200 MB of rows on hosts of 1,000 MB, and serves them after every node has restarted."""
    with Site(3, 1) as site:
        pretend_hosts_of(site, 1000)
        require(stock(site, "b", "depot-0", 1200, timeout_s=240), "the rows were not written")
        story = require_peak_under(site, 1000)
        site.kill(*site.nodes)
        site.heal()
        status, text = site.ask("n0", "GET", "places/depot-0/tables/inventory/s3%2F7")
        require((status, text.strip()) == (200, f'"{"x" * MB}"'), "a row is wrong")
        return f"{story}, and after a restart {require_peak_under(site, 1000)}"


def agents_beyond_memory() -> str:
    """Agents of 4 MB, more than fit together, all finish on hosts of 1,000 MB. AGENTS sets their number."""
    with Site(3, 12) as site:
        pretend_hosts_of(site, 1000)
        carry(site, int(os.environ.get("AGENTS", "250")), 4 * MB)
        return require_peak_under(site, 1000)


def agents_beyond_the_disks() -> str:
    """The same if the disks are too small for them."""
    with SmallDisks(3, 6, 250) as site:
        carry(site, 150, 2 * MB)
        return f"the disks hold {site.used_mb()} MB"


def gather(site: Site, routes: list[list[str]], size: int, returns_text: bool) -> list[object]:
    launches = [{"id": f"a{it}", "place": route[0], "args": [route, size, returns_text]} for it, route in enumerate(routes)]
    site.command("launch", COURIER.with_name("gatherer.py"), "--batch", "b", stdin=to_lines(launches), timeout_s=120)
    outcomes = site.results("b", timeout_s=240)
    require_all_done(outcomes, [it["id"] for it in launches])
    return [outcomes[it["id"]]["result"] for it in launches]


def agents_that_outgrow_memory() -> str:
    """Small agents fill the memory as they grow, long before any has its 8 MB. They all finish."""
    with Site(3, 6) as site:
        pretend_hosts_of(site, 1000)
        routes = [[site.places[it % 6]] * 7 + [site.places[(it + 1) % 6]] for it in range(90)]
        require(gather(site, routes, 8 * MB, False) == [8 * MB] * len(routes), "a cargo has another size")
        return require_peak_under(site, 1000)


def handover_beyond_memory() -> str:
    """A place with 400 MB of results retires, on hosts of 1,000 MB."""
    with Site(3, 3) as site:
        results = gather(site, [["depot-2"]] * 400, MB, True)
        pretend_hosts_of(site, 1000)
        site.command("place", "retire", "depot-2", timeout_s=180)
        story = require_peak_under(site, 1000)
        outcomes = site.results("b", timeout_s=120)
        require([outcomes[f"a{it}"]["result"] for it in range(400)] == results, "a result has changed")
        return story


def repair_beyond_the_disks() -> str:
    """Four nodes lose one for good, and the other three have too little room for its replicas. Work goes on."""
    with SmallDisks(4, 12, 400) as site:
        site.environment |= {node: {"WAYPOINT_REPLACE_AFTER": "3s"} for node in site.nodes}
        pretend_hosts_of(site, 1000)
        for part in range(13):
            site.load("inventory", [(place, f"k{part}", value_of(f"{place}{part}", MB)) for place in site.places])
        site.kill("n3")
        time.sleep(20)
        carry(site, 24, 10_000)
        site.load("inventory", [(place, "later", "x" * 100_000) for place in site.places])
        return f"the disks hold {site.used_mb()} MB"


def small_requests() -> str:
    """A stream of polls and of small writes to one row stops adding to the nodes' memory."""
    with Site(3, 24) as site:

        def peak_after(rounds: int) -> int:
            for number in range(rounds):
                put = [{"put": {"key": "k", "value": number}}]
                answers = site.ask("n0", "GET", "batches", timeout_s=20), site.transact("n0", "depot-0", put, 20)
                require([status for status, _ in answers] == [200, 200], f"the answers are {answers}")
            return max(peak_mb(site, node) for node in site.nodes)

        before, after = peak_after(300), peak_after(1500)
        require(after < before + 30, f"a node grew from {before} to {after} MB")
        return f"the largest node grew from {before} to {after} MB"


CASES: dict[str, Callable[[], str]] = {
    "power-cuts": power_cuts,
    "damage-while-running": damage_while_running,
    "deleted-while-running": deleted_while_running,
    "hung-reads": hung_reads,
    "one-half-is-old": one_half_is_old,
    "another-nodes-store": another_nodes_store,
    "dropped-table": dropped_table,
    "space-returns": space_returns,
    "rows-beyond-memory": rows_beyond_memory,
    "agents-beyond-memory": agents_beyond_memory,
    "agents-beyond-the-disks": agents_beyond_the_disks,
    "agents-that-outgrow-memory": agents_that_outgrow_memory,
    "handover-beyond-memory": handover_beyond_memory,
    "repair-beyond-the-disks": repair_beyond_the_disks,
    "small-requests": small_requests,
}

if __name__ == "__main__":
    if "DISKS_UNSHARED" not in os.environ:
        os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"DISKS_UNSHARED": "1"})
    main(lambda: run_cases(CASES))
