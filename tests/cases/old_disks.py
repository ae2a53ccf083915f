#!/usr/bin/env python3
"""Machines that are put back to copies, and losses that are accepted. Arguments name the cases to run."""

import json
import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from ci import REGIONS
from harness import from_lines, main, require, succeeded, to_lines, wait_until, waypoint
from replication import whole_first_machine_restored
from stage import Stage, run_cases

VISIT = """
from waypoint import rebind, sleep, travel

def main(key, place, seconds=0):
    travel(place)
    rebind("inventory").add(key, 1)
    if seconds:
        sleep(seconds)
"""


class Site(Stage):
    def log(self, node):
        return (self.folder / f"{node}.log").read_text(errors="replace")

    def folders_of(self, nodes):
        return [f"{node}.{part}" for node in nodes for part in ("data", "config")]

    def copy(self, folders, is_image=False):
        """Nothing shows that an image of a disk was put back. The original files stand for one, while a copy runs on."""
        self.kill(*self.nodes)
        for name in folders:
            shutil.copytree(self.folder / name, self.folder / "copies" / name)
            if is_image and name.endswith(".data"):
                (self.folder / name).rename(self.folder / "original")
                (self.folder / "copies" / name).rename(self.folder / name)
                (self.folder / "original").rename(self.folder / "copies" / name)
        self.heal()

    def put_back(self, is_image=False):
        self.kill(*self.nodes)
        for copy in list((self.folder / "copies").iterdir()):
            shutil.rmtree(self.folder / copy.name)
            (shutil.move if is_image else shutil.copytree)(copy, self.folder / copy.name)
        self.leaving.update(self.nodes)

    def move_in_place(self, *nodes):
        """As when the files go to a larger disk, which is then mounted where the old one was."""
        for name in self.folders_of(nodes):
            shutil.copytree((self.folder / name).rename(self.folder / "moved"), self.folder / name)
            shutil.rmtree(self.folder / "moved")

    def bookmarks_of(self, node):
        cluster = json.loads((self._config / "cluster.json").read_text())["id"]
        return Path("/dev/shm").glob(f"waypoint-*/{cluster}.{node}*")

    def forget_bookmark(self, node):
        """As a reboot does."""
        for bookmark in self.bookmarks_of(node):
            bookmark.unlink()

    def go_on_from_the_copies(self):
        for flags in ["--map"], []:
            wait_until(lambda: self.attempt("place", "accept-loss", *flags).returncode == 1, "the halt")  # noqa: B023
            self.command("place", "accept-loss", *flags, "--force", timeout_s=60)

    def require_row_or_halt(self, key):
        dump = self.attempt("table", "dump", "inventory")
        keys = [row["key"] for row in from_lines(dump.stdout)]
        require(dump.returncode != 0 or key in keys, f"the dump exits 0 without {key!r}")
        return "no confirmed row is lost in silence"

    def visit(self, ids, home, *args):
        """Returns how many launches are acknowledged."""
        (program := self.folder / "visit.py").write_text(VISIT)
        lines = to_lines({"id": it, "place": home, "args": [it, *args]} for it in ids)
        return len(from_lines(self.attempt("launch", program, "--batch", "b", stdin=lines).stdout))

    def make_depot_3_forget(self, work):
        """Does the work while one of its nodes is down, and then empties the other two disks."""
        self.kill("n4")
        time.sleep(4)
        work()
        time.sleep(1)
        self.kill("n3", "n5")
        self.wipe("n3", "n5")
        self.restart("n3", "n4", "n5")
        wait_until(lambda: self.attempt("place", "accept-loss").returncode == 1, "the halt")

    def accept_the_loss(self):
        self.command("place", "accept-loss", "--force")
        self.attempt("status", "--wait-healthy", timeout_s=30)


def two_copies():
    with Site(3, 1) as site:
        site.copy(site.folders_of(["n0", "n1"]))
        site.kill("n2")
        site.load("inventory", [("depot-0", "late", 1)])
        site.put_back()
        site.restart(*site.nodes)
        return site.require_row_or_halt("late")


def copy_of_a_node_that_had_a_peer():
    with Site(1, 2) as site:
        site.command("node", "add", "--no-start")
        site.command("node", "remove", "n1", timeout_s=60)
        site.copy(site.folders_of(["n0"]))
        site.load("inventory", [("depot-0", "late", 1)])
        site.put_back()
        site.restart("n0")
        return site.require_row_or_halt("late")


def left_out_machine():
    """Three machines are put back to copies, and a fourth that was added later starts."""
    with Site(3, 4) as site:
        first = list(site.nodes)
        site.copy([site._config.name, *site.folders_of(first)])
        site.add_node()
        site.heal()
        for number in range(8):
            site.command("token", "create", f"abandoned-{number}")
        site.put_back()
        site.restart(*first)
        if site.attempt("status", "--wait-healthy", timeout_s=40).returncode != 0:
            return "the copies do not serve"
        site.command("place", "add", "annex")
        site.load("inventory", [("annex", "late", 1)])
        site.restart("n3")
        time.sleep(12)
        return site.require_row_or_halt("late")


def later_node_after_a_restore(is_added_again, is_image):
    """Every machine is put back to a time before n3 was added, and n3 still has its data."""
    with Site(3, 4) as site:
        revoked = site.command("token", "create", "eve").strip()
        first = put_back_to_before_n3(site, is_image)
        site.command("token", "revoke", "eve")
        site.command("place", "add", "annex")
        site.load("inventory", [("annex", "bolts", 1)])
        if is_added_again:
            shutil.rmtree(site.folder / "n3.config")
            site.add_node()
            wait_until(lambda: "another history" in site.log("n3"), "n3 refuses its namesake's data")
            wait_until(lambda: site._running["n3"].poll() is not None, "n3 exits")
            site.kill("n3")
            site.wipe("n3")
            site.heal()
        else:
            site.nodes.append("n3")
            site.restart("n3")
            wait_until(lambda: any("foreign_map" in site.log(node) for node in first), "a node refuses the map of n3")
        require(site.dump("inventory") == {("annex", "bolts"): 1}, "the row from after the restore is gone")
        require(site.attempt("--token", revoked, "batches").returncode != 0, "the revoked token works")
        return "the row and the revocation have lasted"


def later_node_before_any_edit():
    """The map of n3 continues that of the others, which have only written rows since they were put back."""
    with Site(3, 4) as site:
        first = put_back_to_before_n3(site, is_image=True)
        rows = {(place, "bolts"): 1 for place in site.places}
        site.load("inventory", [(*key, value) for key, value in rows.items()])
        site.nodes.append("n3")
        site.restart("n3")
        wait_until(lambda: all("foreign_map" in site.log(node) for node in first), "all refuse the map of n3")
        require(site.dump("inventory") == rows, "a row from after the restore is gone")
        return "the rows have lasted"


def put_back_to_before_n3(site, is_image):
    first = list(site.nodes)
    site.heal()
    site.copy([site._config.name, *site.folders_of(first)], is_image)
    site.add_node()
    site.heal()
    # These make the abandoned history the longer one.
    for number in range(8):
        site.command("token", "create", f"abandoned-{number}")
    site.put_back(is_image)
    site.nodes, site.named = list(first), 3
    site.restart(*first)
    if not is_image:
        site.go_on_from_the_copies()
    site.heal()
    return first


def moved_files_serve():
    """One node at a time may be moved with a reboot, and all at once without one."""
    with Site(3, 2) as site:
        site.load("inventory", [("depot-0", "bolts", 1)])
        for nodes in ["n0"], ["n1"], site.nodes:
            site.heal()
            site.kill(*nodes)
            site.move_in_place(*nodes)
            if len(nodes) == 1:
                site.forget_bookmark(*nodes)
        site.heal()
        require(site.dump("inventory") == {("depot-0", "bolts"): 1}, "the row is gone")
        return "nothing halted"


def relaunch_after_a_loss(site, destination):
    ids = [f"a{number}" for number in range(10)]

    def work():
        site.visit(ids, "depot-3", destination)
        site.results("b")

    site.make_depot_3_forget(work)
    site.accept_the_loss()
    return site.visit(ids, "depot-3", destination)


def repeated_launches_run():
    with Site(7, 7) as site:
        acknowledged = relaunch_after_a_loss(site, "depot-3")
        done = site.attempt("results", "b", "--wait", "--check")
        figure = f"{len(from_lines(done.stdout))} outcomes of {acknowledged} launches"
        require(done.returncode != 0 or len(from_lines(done.stdout)) >= acknowledged, figure)
        return figure


def repeated_launches_run_once():
    with Site(7, 7) as site:
        relaunch_after_a_loss(site, "depot-0")
        site.attempt("results", "b", "--wait", timeout_s=8)
        require(set(site.dump("inventory", "depot-0").values()) == {1}, "a launch has run twice")
        return "each ran once"


def arrival_is_reported():
    with Site(7, 7) as site:
        site.make_depot_3_forget(lambda: site.visit(["a"], "depot-0", "depot-3", 8))
        site.accept_the_loss()
        has_ended = site.attempt("results", "b", "--wait", timeout_s=20).stdout
        require(has_ended or "HALTED" in site.command("status"), "the agent is gone unreported")
        return "the loss is reported"


def cancelled_batch_stays_closed():
    with Site(7, 7) as site:
        site.visit(["z"], "depot-0", "depot-0")
        site.make_depot_3_forget(lambda: site.command("cancel", "b"))
        site.accept_the_loss()
        site.visit(["a5"], "depot-3", "depot-3")
        site.attempt("results", "b", "--wait", timeout_s=8)
        dump = site.attempt("table", "dump", "inventory", "--place", "depot-3")
        require(not dump.stdout, "a launch has run in a cancelled batch")
        return "nothing ran"


def audited_place_is_not_given_up():
    with Site(9, 9) as site:
        site.make_depot_3_forget(lambda: site.load("inventory", [("depot-3", "a", 1)]))
        site.kill("n7", "n8")
        site.command("place", "accept-loss", "--force", timeout_s=60)
        site.load("inventory", [("depot-3", "b", 1)], timeout_s=60)
        done = site.attempt("place", "declare-lost", "depot-3", timeout_s=30)
        require("still serves" in done.stderr, f"`declare-lost` ended with {done.returncode}")
        return "it was refused"


def restore_without_one_machine():
    with Site(5, 4) as site:
        site.command("backup", backup := site.folder / "backup")
        site.kill(*site.nodes)
        for name in [site._config.name, *site.folders_of(site.nodes)]:
            shutil.rmtree(site.folder / name)
        shape = ["--nodes", 5, "--base-port", site._base_port]
        succeeded(waypoint("cluster", "restore", site._config, "--from", backup, *shape))
        site.restart(*site.nodes[:4])
        site.wait_serving(30)
        return "every place serves"


def half_of_a_pair():
    with Site(2, 2) as site:
        site.load("inventory", [("depot-0", "bolts", 1)])
        site.kill("n0")
        site.nodes.remove("n0")
        said = site.attempt("node", "remove", "n0", "--force", timeout_s=60).stderr
        require("2 places had only two replicas, and will serve nothing" in said, f"it says: {said}")
        site.add_node()
        require(site.dump("inventory", timeout_s=60) == {("depot-0", "bolts"): 1}, "the row is gone")
        return "it says that the places wait, and a new node ends that"


def edit_that_only_two_disks_had():
    """Two nodes of three confirm a new node, which never runs. Both are then destroyed."""
    with Site(3, 1) as site:
        site.kill("n2")
        site.command("node", "add", "--no-start", timeout_s=60)
        site.kill("n0", "n1")
        site.restart("n2")
        old = ["--cluster", site.folder / "n2.config"]
        removals = [site.begin("node", "remove", node, "--force", *old) for node in ("n0", "n1")]
        said = "".join(removal.result().stderr for removal in removals)
        require("cluster map" in said, f"no removal warns that edits may be lost: {said}")
        site.command("node", "add", "--no-start", timeout_s=60)
        names = [node["name"] for node in json.loads(site.command("status", "--json"))["nodes"]]
        require(names == ["n2", "n3"], f"after the edit was repeated, the nodes are {names}")
        return "the removal named the loss, and the edit could be repeated"


def retirement_beside_a_lost_region():
    with Site(*REGIONS) as site:
        site.kill(*site.place_status()["depot-3"]["replicas"])
        site.command("place", "retire", "depot-2", timeout_s=45)
        return "it handed over within its region"


def image_beside_a_removed_ally(is_put_back):
    """n0 and n1 have excluded n2. n0 is removed while it is down, and later starts beside an image of n1's machine."""
    with Site(4, 1) as site:
        site.leaving.update(site.nodes)
        site.kill("n2")
        time.sleep(4)
        site.load("inventory", [("depot-0", "price", "old")])
        site.kill("n1")
        # The original files stand for the image, while a copy runs on.
        (image := site.folder / "image").mkdir()
        for path in list(site.folder.glob("n1.*")):
            original = path.rename(image / path.name)
            (shutil.copytree if original.is_dir() else shutil.copy)(original, path)
        site.restart("n1")
        site.load("inventory", [("depot-0", "price", "still old")], timeout_s=60)
        site.kill("n0")
        site.restart("n2")
        site.nodes.remove("n0")
        site.command("node", "remove", "n0", "--force", timeout_s=60)
        site.heal()
        site.load("inventory", [("depot-0", "price", "new")])
        site.kill(*site.nodes)
        site.forget_bookmark("n1")
        for path in list(image.iterdir()) if is_put_back else ():
            shutil.rmtree(site.folder / path.name, ignore_errors=True)
            path.replace(site.folder / path.name)
        site.nodes.append("n0")
        site.restart("n0", "n1")
        old = ["--cluster", site.folder / "n0.config"]
        read = site.attempt("table", "get", "inventory", "price", "--place", "depot-0", *old)
        require("old" not in read.stdout, f'a read gives {read.stdout.strip()} after "new" was confirmed')
        return "the overwritten row is not served"


CASES = {
    "image-beside-a-removed-ally": lambda: image_beside_a_removed_ally(is_put_back=True),
    "removed-ally-control": lambda: image_beside_a_removed_ally(is_put_back=False),
    "two-copies": two_copies,
    "copy-of-a-node-that-had-a-peer": copy_of_a_node_that_had_a_peer,
    "left-out-machine": left_out_machine,
    "later-node-after-copies": lambda: later_node_after_a_restore(is_added_again=False, is_image=False),
    "later-node-after-images": lambda: later_node_after_a_restore(is_added_again=False, is_image=True),
    "node-added-again-after-images": lambda: later_node_after_a_restore(is_added_again=True, is_image=True),
    "later-node-before-any-edit": later_node_before_any_edit,
    "moved-files-serve": moved_files_serve,
    "image-and-an-old-client": lambda: whole_first_machine_restored(False, is_image=True),
    "repeated-launches-run": repeated_launches_run,
    "repeated-launches-run-once": repeated_launches_run_once,
    "arrival-is-reported": arrival_is_reported,
    "cancelled-batch-stays-closed": cancelled_batch_stays_closed,
    "audited-place-is-not-given-up": audited_place_is_not_given_up,
    "restore-without-one-machine": restore_without_one_machine,
    "half-of-a-pair": half_of_a_pair,
    "edit-that-only-two-disks-had": edit_that_only_two_disks_had,
    "retirement-beside-a-lost-region": retirement_beside_a_lost_region,
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
