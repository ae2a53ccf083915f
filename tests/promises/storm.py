"""Faults that only cost time. They strike at random, overlap, and each ends by itself."""

import contextlib
import itertools
import os
import signal
import sys
import threading
import time

import crew
import harness

CLOCK_ERRORS_S = [0, 0, 1, 3, 60, 86_400, 30 * 365 * 86_400]
KINDS = {
    "kill": 8,
    "SIGTERM": 3,
    "pause": 5,
    "wake_alone": 2,
    "flicker": 2,
    "starve": 2,
    "hang_disk": 3,
    "kill_group": 1,
    "pause_group": 1,
    "kill_all": 0.3,
    "isolate": 3,
    "mute": 2,
    "deafen": 2,
    "shred": 3,
    "split": 2,
    "cut_clients": 3,
}
POWER_CUTS = {"cut_power": 15, "cut_groups_power": 8, "cut_all_power": 8, "cut_power_in_a_sync": 25}
SYNCED_PATHS = ["/store", "/store/tables", "/store/next", "/log"]


class Storm:
    def __init__(self, nodes, network, rng, ambush):
        self.nodes, self.network, self.rng, self.ambush = nodes, network, rng, ambush
        self._struck = set()
        self._lock = threading.Lock()

    def blow(self, seconds):
        """Strikes for so long, and returns when every strike has ended."""
        kinds = {
            kind: weight
            for kind, weight in KINDS.items()
            if kind in self.nodes.settings.get("faults", KINDS)
        }
        kinds |= {"set_clock": 15} if self.nodes.settings["wrong_clocks"] else {}
        kinds |= POWER_CUTS if self.nodes.settings["power_cuts"] else {}
        strikes, end = [], time.monotonic() + seconds
        while kinds and not crew.aborted.wait(
            self.rng.expovariate(1 / self.nodes.settings["fault_gap_s"])
        ):
            if time.monotonic() > end:
                break
            kind = self.rng.choices(list(kinds), list(kinds.values()))[0]
            strikes.append(
                crew.start(
                    self.strike,
                    kind,
                    self.victim(),
                    self.rng.choice(self.nodes.settings["outages_s"]),
                )
            )
        crew.finish(strikes, 200)

    def victim(self):
        nodes = list(self.nodes.nodes)
        return self.rng.choice(nodes[-2:] + nodes)

    def strike(self, kind, node, seconds):
        with self.holding(kind, node):
            time.sleep(seconds)
            if seconds > 0.7 and kind not in ("kill", "SIGTERM"):
                self.ambush(node)

    def holding(self, kind, node):
        """A context in which the fault holds."""
        return getattr(self, kind)(node)

    @contextlib.contextmanager
    def _claiming(self, nodes):
        """Yields those of the nodes whose processes no other strike is using."""
        with self._lock:
            free = [node for node in nodes if node not in self._struck]
            self._struck.update(free)
        try:
            yield free
        finally:
            self._struck.difference_update(free)

    def _others(self, node):
        return [other for other in list(self.nodes.nodes) if other != node]

    def _group(self, node):
        others = self._others(node)
        return [node, *self.rng.sample(others, len(others))[: self.rng.choice([1, 2])]]

    # Processes

    @contextlib.contextmanager
    def kill(self, *nodes):
        with self._claiming(nodes) as free:
            self.nodes.kill(*free)
            yield
            self.nodes.restart(*free)

    @contextlib.contextmanager
    def cut_power(self, *nodes):
        with self._claiming(nodes) as free:
            self.nodes.cut_power(*free)
            yield
            self.nodes.restart(*free)

    @contextlib.contextmanager
    def cut_power_in_a_sync(self, node):
        """One kind of sync takes long, and all else goes on. The power fails before it has ended."""
        folder, path = self.nodes.folder, self.rng.choice(SYNCED_PATHS)
        with self._claiming(self.rng.choice([[node], list(self.nodes.nodes)])) as free:
            for each in free:
                self.nodes.note("hang disk", each, path)
                (folder / f"{each}.held").unlink(missing_ok=True)
                (folder / f"{each}.hung").write_text(path)
            for _ in range(30):
                if not any((folder / f"{each}.held").exists() for each in free):
                    time.sleep(0.1)
            time.sleep(0.3)
            self.nodes.cut_power(*free)
            for each in free:
                (folder / f"{each}.hung").unlink(missing_ok=True)
            yield
            self.nodes.restart(*free)

    def cut_groups_power(self, node):
        return self.cut_power(*self._group(node))

    def cut_all_power(self, _node):
        return self.cut_power(*self.nodes.nodes)

    @contextlib.contextmanager
    def SIGTERM(self, node):
        with self._claiming([node]) as free:
            for each in free:
                self.nodes.terminate(each)
            yield
            self.nodes.restart(*free)

    @contextlib.contextmanager
    def pause(self, *nodes):
        with self._claiming(nodes) as free:
            for node in free:
                self.nodes.note("pause", node)
                self.nodes.signal(signal.SIGSTOP, node)
            yield
            for node in free:
                self.nodes.signal(signal.SIGCONT, node)
                self.nodes.history.write("resume", node=node)

    @contextlib.contextmanager
    def wake_alone(self, node):
        """The node is paused, and for a moment after it wakes hears only from clients."""
        with self.isolate(node, "drop"):
            with self.pause(node):
                yield
            time.sleep(0.3)

    @contextlib.contextmanager
    def flicker(self, node):
        """The node runs for a few milliseconds at a time, so that its threads are stopped at every sort of moment."""

        def flick(free):
            while free and not over.is_set():
                self.nodes.signal(signal.SIGSTOP, node)
                time.sleep(self.rng.choice([0.03, 0.1, 0.3, 0.7]))
                self.nodes.signal(signal.SIGCONT, node)
                time.sleep(self.rng.choice([0.001, 0.005, 0.03]))

        over = threading.Event()
        with self._claiming([node]) as free:
            self.nodes.note("flicker", node)
            thread = crew.start(flick, free)
            yield
            over.set()
            thread.join()

    @contextlib.contextmanager
    def starve(self, node):
        """Some or all of the node's threads share one core with a busy process, at the lowest priority."""
        cores = os.sched_getaffinity(0)
        core, share = self.rng.choice(sorted(cores)), self.rng.choice([0.3, 1])

        def confine(threads, allowed, niceness):
            for thread in threads:
                with contextlib.suppress(OSError):
                    os.sched_setaffinity(thread, allowed)
                    os.setpriority(os.PRIO_PROCESS, thread, niceness)

        with self._claiming([node]) as free:
            self.nodes.note("starve", node)
            hog = harness._start([sys.executable, "-c", "while True: pass"])
            confine([hog.pid], {core}, 0)
            confine(
                [
                    thread
                    for thread in self.nodes.threads(node)
                    if free and self.rng.random() < share
                ],
                {core},
                19,
            )
            yield
            harness._end([hog])
            confine(self.nodes.threads(node) if free else [], cores, 0)

    @contextlib.contextmanager
    def hang_disk(self, node):
        """No sync of the node returns, even if it is restarted meanwhile."""
        self.nodes.note("hang disk", node)
        (self.nodes.folder / f"{node}.hung").touch()
        yield
        (self.nodes.folder / f"{node}.hung").unlink(missing_ok=True)

    def set_clock(self, node):
        """The clock stays wrong, through restarts too, until it is next set."""
        error_s = self.rng.choice(CLOCK_ERRORS_S) * self.rng.choice([-1, 1])
        self.nodes.note("set clock", node, str(error_s))
        self.nodes.set_clock(node, error_s)
        return contextlib.nullcontext()

    def kill_group(self, node):
        return self.kill(*self._group(node))

    def pause_group(self, node):
        return self.pause(*self._group(node))

    def kill_all(self, _node):
        self.nodes.note("kill all")
        return self.kill(*self.nodes.nodes)

    # The network

    @contextlib.contextmanager
    def cut(self, kind, links, harm=None):
        harm = harm or self.rng.choice(["drop"] * 5 + ["reset"] * 3 + ["lossy", "slow", "large"])
        self.nodes.note(kind, harm, *[f"{source}>{target}" for source, target in links])
        with self.network.cut(links, harm):
            yield
        self.nodes.history.write("mended", kind=kind)

    def isolate(self, node, harm=None):
        others = self._others(node)
        return self.cut(
            "isolate",
            [(node, other) for other in others] + [(other, node) for other in others],
            harm,
        )

    def mute(self, node, harm=None):
        return self.cut("mute", [(node, other) for other in self._others(node)], harm)

    def deafen(self, node, harm=None):
        return self.cut("deafen", [(other, node) for other in self._others(node)], harm)

    def sever(self, node, harm=None):
        other = self.rng.choice(self._others(node))
        return self.cut("sever", [(node, other), (other, node)][: self.rng.choice([1, 2])], harm)

    def shred(self, _node):
        share = self.rng.choice([0.1, 0.3, 0.5])
        links = itertools.permutations(list(self.nodes.nodes), 2)
        return self.cut("shred", [link for link in links if self.rng.random() < share])

    def split(self, node):
        """Two sides, and sometimes one node that still reaches both."""
        others = self._others(node)
        others = self.rng.sample(others, len(others))[self.rng.choice([0, 1]) :]
        size = self.rng.randrange(len(others) or 1)
        links = list(itertools.product([node, *others[:size]], others[size:]))
        return self.cut("split", links + [(target, source) for source, target in links])

    @contextlib.contextmanager
    def cut_clients(self, node):
        nodes, loses = self._group(node)[:2], self.rng.choice(["requests", "replies"])
        self.nodes.note("cut clients", loses, *nodes)
        with self.network.cut_clients(nodes, loses):
            yield
