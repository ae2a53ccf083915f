#!/usr/bin/env python3
"""Files that are moved or put back, and what follows from that. Arguments name the cases to run."""

import json
import os
import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from clients import ask
from disks import MB, SmallDisks, run
from harness import from_lines, main, require, succeeded, to_lines, wait_until, waypoint
from old_disks import Site
from stage import run_cases

LISTENER = """
from waypoint import rebind, receive, sleep

def main():
    stock = rebind("inventory")
    stock.put("got", receive())
    while not stock.get("go"):
        sleep(0.2)
    return stock.get("got")
"""
PAYER = """
from waypoint import go, rebind, sleep, travel

stock = rebind("inventory")

def main():
    travel("depot-3")
    stock.put("came", 1)
    while not stock.get("ready"):
        sleep(0.2)
    if go("depot-2"):
        stock.put("seen", 1)
    travel("depot-0")
    stock.add("paid", 1)
    sleep(600)
"""


class Machines(Site):
    def stop(self, *nodes):
        list(self._pool.map(self.terminate, nodes))

    def reboot(self, *nodes):
        for node in nodes:
            self.forget_bookmark(node)
        self.restart(*nodes)

    def copy_cold(self, *nodes):
        self.stop(*self.nodes)
        for name in self.folders_of(nodes):
            shutil.copytree(self.folder / name, self.folder / "copies" / name)
        self.heal()

    def start_agent(self, source):
        (program := self.folder / "agent.py").write_text(source)
        self.command("launch", program, "--batch", "b", stdin=to_lines([{"id": "a", "place": "depot-0", "args": []}]))

    def await_halt(self, places="depot-0"):
        wait_until(lambda: places in self.attempt("place", "accept-loss").stderr, f"the halt of {places}", 60)


def write_over(site, folders, copies):
    for name in folders:
        for path in (site.folder / name).rglob("*"):
            if path.is_file() and not (copies / path.relative_to(site.folder)).exists():
                path.unlink()
        run("cp", "-aT", copies / name, site.folder / name)


def put_back_in_place(nodes):
    """A copy of running nodes is written over their files, as `cp -a` does, after they have stopped."""
    with Machines(nodes, 1) as site:
        folders, copies = site.folders_of(site.nodes[:2]), site.folder / "copies"
        copies.mkdir()
        site.pause(*site.nodes)
        run("cp", "-a", *(site.folder / name for name in folders), copies)
        site.heal()
        site.kill("n2")
        site.load("inventory", [("depot-0", "late", 1)], timeout_s=60)
        site.stop(*site.nodes)
        write_over(site, folders, copies)
        site.reboot(*site.nodes)
        site.await_halt()
        return "the place halts"


def put_back_behind_the_bookmark():
    """The only node is killed just after a write, so no file shows that a copy was written over its own."""
    with Machines(1, 1) as site:
        folders, copies = site.folders_of(site.nodes), site.folder / "copies"
        copies.mkdir()
        site.load("inventory", [("depot-0", "early", 1)])
        time.sleep(2)
        site.pause("n0")
        run("cp", "-a", *(site.folder / name for name in folders), copies)
        site.resume("n0")
        status, text = ask(site, "n0", "PUT", "/v1/places/depot-0/tables/inventory/late", "1")
        site.kill("n0")
        require(status == 200, f"the write gave {text}")
        write_over(site, folders, copies)
        site.restart("n0")
        site.await_halt()
        site.go_on_from_the_copies()
        require(site.dump("inventory") == {("depot-0", "early"): 1}, "it does not go on from the copy")
        return "the place halts until the loss is accepted"


def cold_copies_beside_a_later_disk():
    with Machines(3, 1) as site:
        site.copy_cold("n0", "n1")
        site.stop("n2")
        site.heal()  # A restart shows that it has caught up.
        site.kill("n2")
        site.load("inventory", [("depot-0", "late", 1)], timeout_s=60)
        site.put_back()
        site.reboot(*site.nodes)
        site.await_halt()
        return "the third disk shows that the copies are old"


def cold_copies_beside_a_moved_disk(moved, *copied):
    """The moved node keeps its bookmark. It has later entries than the copies, which n0 has proposed."""
    with Machines(3, 1) as site:
        site.copy_cold(*copied)
        site.load("inventory", [("depot-0", "late", 1)])
        if moved != "n0":
            site.stop(moved)
            site.heal()  # A restart shows that it has caught up.
            site.stop(moved)
            site.load("inventory", [("depot-0", "latest", 1)], timeout_s=60)
        else:
            site.kill(*copied)
            site.stop(moved)
        site.put_back()
        site.move_in_place(moved)
        site.reboot(*copied)
        site.restart(moved)
        site.await_halt()
        return "the moved disk shows that the copies are old"


def cold_copies_behind_their_bookmarks():
    with Machines(3, 1) as site:
        site.copy_cold(*site.nodes)
        site.put_back()
        site.restart(*site.nodes)
        site.await_halt()
        return "the bookmarks show that the copies are old"


def stopped_cluster_moves(nodes, leaves_watermarks=False):
    with Machines(nodes, 3) as site:
        site.start_agent(LISTENER)
        site.command("send", "b", "a", "7")
        wait_until(lambda: site.dump("inventory"), "the message is received")
        site.stop(*site.nodes)
        for name in site.folders_of(site.nodes):
            if leaves_watermarks and name.endswith(".config"):
                watermark = site.folder / name / name.replace("config", "started")
                wait_until(lambda it=watermark: chown_shows(it), "the change of owner shows")
            else:
                shutil.copytree((site.folder / name).rename(site.folder / f"{name}.old"), site.folder / name)
        site.reboot(*site.nodes)
        if nodes == 1:
            site.go_on_from_the_copies()
        site.heal()
        site.load("inventory", [("depot-0", "go", 1)])
        outcome = site.results("b")["a"]
        require(outcome.get("result") == 7, f"the outcome is {outcome}")
        return "the launch ends as it should"


def without_its_maps_version(bookmark):
    """As release 0.3 wrote it. The version and its checksum are the last 16 bytes before the padding."""
    end = len(bookmark[:96].rstrip(b"\0"))
    return bookmark[: end - 16] + bytes(16) + bookmark[end:]


def stopped_cluster_moves_back(as_left=bytes):
    """Its first machines have not rebooted, and still have the bookmarks from before it left."""
    with Machines(3, 1) as site:
        site.stop(*site.nodes)
        left = {path: path.read_bytes() for node in site.nodes for path in site.bookmarks_of(node)}
        site.move_in_place(*site.nodes)
        site.reboot(*site.nodes)
        site.load("inventory", [("depot-0", "away", 1)], timeout_s=60)
        site.heal()
        site.stop(*site.nodes)
        for path, bookmark in left.items():
            path.write_bytes(as_left(bookmark))
            os.utime(path, (0, 0))
        site.move_in_place(*site.nodes)
        site.heal()
        require(left and site.dump("inventory") == {("depot-0", "away"): 1}, "it does not serve its row")
        return "bookmarks from before the move do not halt it"


def last_to_stop_keeps_its_bookmark():
    """The agent makes the last leader propose an entry that nobody else gets."""
    with Machines(3, 1) as site:
        site.start_agent(LISTENER)
        site.command("send", "b", "a", "7")
        wait_until(lambda: site.dump("inventory"), "the message is received")
        for node in site.nodes:
            site.stop(node)
            time.sleep(1)
        site.move_in_place(*site.nodes)
        site.reboot("n0", "n1")
        site.restart("n2")
        require(site.attempt("status", "--wait-healthy", timeout_s=60).returncode == 0, "the place halts")
        site.load("inventory", [("depot-0", "go", 1)])
        require(site.results("b")["a"].get("result") == 7, "the launch does not end as it should")
        return "the place serves"


def chown_shows(path):
    os.chown(path, os.getuid(), -1)
    return path.stat().st_ctime > path.stat().st_mtime + 1


def two_places_forget_one_agent():
    """It has gone from depot-3 through depot-2 to depot-0. The first two share n3 and n4."""
    with Machines(6, 6) as site:
        site.start_agent(PAYER)
        wait_until(lambda: site.dump("inventory", "depot-3"), "the agent arrives")
        for node in "n2", "n5":
            site.stop(node)
            site.heal()  # A restart shows that it has caught up.
        site.stop("n2", "n5")
        site.load("inventory", [("depot-3", "ready", 1)], timeout_s=60)
        wait_until(lambda: site.dump("inventory", "depot-0"), "the payment")
        site.kill("n3", "n4")
        site.wipe("n3", "n4")
        site.restart(*site.nodes)
        site.await_halt("depot-2, depot-3")
        site.command("place", "accept-loss", "--force", timeout_s=60)
        wait_until(lambda: site.attempt("status").stdout.count("HALTED") >= 2, "both places halt again")
        for loss in [site.begin("place", "declare-lost", it, timeout_s=60) for it in ("depot-2", "depot-3")]:
            succeeded(loss.result())
        outcome = from_lines(site.attempt("results", "b", timeout_s=60).stdout)
        require(site.dump("inventory", "depot-0") == {("depot-0", "paid"): 1}, f"it has paid twice: {outcome}")
        return "the old copy of the agent never runs"


def sound_nodes_return(early_edits, late_edits):
    """The nodes of the map are put back and edit it, while the others are down."""
    with Machines(6, 6) as site:
        old, sound = ["n0", "n2", "n4"], ["n1", "n3", "n5"]
        site.copy_cold(*old)
        site.command("place", "add", "leeds")
        site.load("inventory", [("depot-1", "bolts", 1), ("leeds", "nuts", 1)])
        for number in range(early_edits):
            site.command("token", "create", f"early-{number}")
        site.stop(*site.nodes)
        site.heal()  # Every replica now has the rows.
        site.put_back()
        site.restart(*old)
        wait_until(lambda: site.attempt("place", "accept-loss", "--map").returncode == 1, "the halt")
        site.command("place", "accept-loss", "--map", "--force", timeout_s=60)
        for number in range(late_edits):
            site.command("token", "create", f"late-{number}", timeout_s=60)
        site.restart(*sound)

        def is_healthy():
            site.attempt("place", "accept-loss", "--force")
            return site.attempt("status", "--wait-healthy", timeout_s=5).returncode == 0

        wait_until(is_healthy, "all six nodes serve", 90)
        require(site.dump("inventory") == {("depot-1", "bolts"): 1}, "the row on two sound disks is gone")
        saved = [it.read_text() for it in site.folder.glob("*.data/abandoned/leeds/tables/inventory.jsonl")]
        require(any("nuts" in it for it in saved), "the rows of the added place are not set aside")
        return "the sound nodes rejoin, and set aside the place that the map has lost"


def operator_knows_of_a_later_node():
    with Machines(3, 3) as site:
        site.copy(site.folders_of(site.nodes))
        site.add_node()
        site.heal()
        site.put_back()
        site.nodes, site.named = site.nodes[:3], 3
        for name in site.folders_of(["n3"]):
            shutil.rmtree(site.folder / name)
        site.restart(*site.nodes)
        site.go_on_from_the_copies()
        site.heal()
        site.add_node()
        site.heal()
        return "the cluster is healthy, and takes a new node"


def restart_before_the_founding():
    with Machines(3, 3) as site:
        site.kill(*site.nodes)
        for name in [site._config.name, *site.folders_of(site.nodes)]:
            shutil.rmtree(site.folder / name)
        shape = ["--nodes", 3, "--places", 3, "--base-port", site._base_port]
        succeeded(waypoint("cluster", "init", site._config, *shape))
        (site.folder / "n0.log").unlink()
        site.restart("n0", "n1")
        wait_until(lambda: "awaiting_map" in site.log("n0"), "n0 has started")
        site.stop("n0")
        site.restart("n0")
        site.wait_serving()
        return "two nodes of three serve"


def dropped_tables_do_not_fit():
    with SmallDisks(4, 4, 600) as site:
        for part in range(10):
            rows = [("depot-0", f"{part}-{key}", os.urandom(5000).hex()) for key in range(1000)]
            site.load("inventory", rows, timeout_s=60)
        for node in "n0", "n1", "n2":
            (site.volume(node) / "other").write_bytes(bytes(shutil.disk_usage(site.volume(node)).free - 70 * MB))
        retire = lambda: site.ask("n3", "POST", "places/depot-0/retire", {"drop_tables": True})[1]
        wait_until(lambda: json.dumps("retired") in retire(), "the retirement", 60)
        for node in "n0", "n1", "n2":
            wait_until(lambda it=node: "replica_awaits_space" in site.log(it), f"{node} says what it needs")
        require(not any("No space left" in site.log(it) for it in site.nodes), "a disk was filled")
        (site.volume("n1") / "other").unlink()
        wait_until((site._data("n1") / "dropped" / "depot-0").exists, "n1 sets the rows aside", 60)
        site.remove_node("n0", is_dead=False)
        return "the files wait for space, and hold up no removal"


CASES = {
    "put-back-in-place": lambda: put_back_in_place(3),
    "only-node-put-back-in-place": lambda: put_back_in_place(1),
    "put-back-behind-the-bookmark": put_back_behind_the_bookmark,
    "cold-copies-beside-a-later-disk": cold_copies_beside_a_later_disk,
    "cold-copies-beside-a-moved-follower": lambda: cold_copies_beside_a_moved_disk("n2", "n0", "n1"),
    "cold-copies-beside-a-moved-leader": lambda: cold_copies_beside_a_moved_disk("n0", "n1", "n2"),
    "move-back-to-older-bookmarks": lambda: stopped_cluster_moves_back(without_its_maps_version),
    "cold-copies-behind-their-bookmarks": cold_copies_behind_their_bookmarks,
    "last-to-stop-keeps-its-bookmark": last_to_stop_keeps_its_bookmark,
    "stopped-cluster-moves-back": stopped_cluster_moves_back,
    "stopped-cluster-moves": lambda: stopped_cluster_moves(3),
    "only-node-moves": lambda: stopped_cluster_moves(1),
    "move-and-chown": lambda: stopped_cluster_moves(3, leaves_watermarks=True),
    "two-places-forget-one-agent": two_places_forget_one_agent,
    "sound-nodes-with-a-longer-history": lambda: sound_nodes_return(8, 1),
    "sound-nodes-with-a-shorter-history": lambda: sound_nodes_return(0, 8),
    "operator-knows-of-a-later-node": operator_knows_of_a_later_node,
    "restart-before-the-founding": restart_before_the_founding,
    "dropped-tables-do-not-fit": dropped_tables_do_not_fit,
}

if __name__ == "__main__":
    if os.geteuid() == 0 and "DISKS_UNSHARED" not in os.environ:
        os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"DISKS_UNSHARED": "1"})
    main(lambda: run_cases(CASES))
