"""The node processes of a run, and the two ways of asking them: commands and HTTP. Everything is recorded."""

import http.client
import json
import os
import random
import re
import shutil
import signal
import ssl
import struct
import subprocess
import threading
from pathlib import Path

import crew
import harness
import network
import refusals
from fleet import Fleet
from harness import from_lines, last_line, succeeded
from history import now

NEVER = float("inf")
ALARMS = re.compile(
    r'"event":"(panic|failed|places_halted|log_set_aside|\w+_suspected|\w+_blamed)"|panicked'
)
REPEATABLE = (
    "operate",
    "cancel",
    "forget",
)  # The documents say that these may be interrupted, and given again.
REFUSAL = re.compile(r'"event":"(failed|log_set_aside)"')


class Verbatim(str):
    """A request's body that is sent as it is."""


class Nodes(Fleet):
    def __init__(self, settings, folder, history):
        super().__init__(settings["nodes"], settings["places"])
        self.settings, self.folder, self.history = settings, folder, history
        self._config = folder / "cluster"
        self.named = len(self.nodes)
        self.regions, self.zones = {}, {}
        self.removed = []
        self.binaries = {}  # Of the nodes that are to start on another than the usual one.
        self.may_refuse = (
            set()
        )  # Nodes that may exit 2, and so ask for the latest map and an empty disk.
        self.excused_alarms = {}  # The events that a fault has given a node cause to log.
        self._is_new = True
        # A cluster that grows from one node replaces every token. This is when that began and ended.
        self.growth = [NEVER, NEVER]
        self.new_tokens = {}
        self._rng = random.Random(f"{settings['seed']}/commands")
        self._read_up_to = {}
        self._connections = threading.local()

    def host(self, node):
        return f"{'10.9.0' if self.settings['tls'] else '127.0.1'}.{network.index(node) + 2}"

    def create(self, backup=None):
        if count := self.settings["regions"]:
            self.regions = {node: "abcd"[network.index(node) % count] for node in self.nodes}
        hosts = ",".join(
            (f"{self.regions[node]}=" if count else "") + self.host(node) for node in self.nodes
        )
        sizes = [
            "--nodes",
            len(self.nodes),
            "--places",
            len(self.places),
            "--capacity",
            harness.UNLIMITED,
        ]
        making = (
            ["restore", self._config, "--from", backup, *sizes[:2]]
            if backup
            else ["init", self._config, *sizes]
        )
        if count := self.settings["zones"]:
            self.zones = {node: "xyzw"[network.index(node) % count] for node in self.nodes}
            making += ["--zones", ",".join(self.zones.values())]
        succeeded(harness.waypoint("cluster", *making, "--hosts", hosts))
        self.read_authority()
        sources = Path(__file__).resolve().parent.glob("*.c")
        succeeded(
            harness.execute(["cc", "-shared", "-fPIC", "-o", self.folder / "shims.so", *sources])
        )
        if host_mb := self.settings["host_mb"]:  # Only the run's own /proc changes.
            (meminfo := self.folder / "meminfo").write_text(f"MemTotal: {host_mb * 1000} kB\n")
            succeeded(harness.execute(["mount", "--bind", meminfo, "/proc/meminfo"]))
        self.restart(*self.nodes)
        self._is_new = False
        if not self.settings["is_upgraded"]:
            self.ask_unfounded()
        self.command("status", "--wait-healthy", timeout_s=120)

    def read_authority(self):
        """`ca.pem` vouches only for the hosts that there are, so `node add` rewrites it."""
        context = ssl.create_default_context(cafile=self._config / "credentials" / "ca.pem")
        context.check_hostname = False
        self._tls = context

    def ask_unfounded(self):
        for node in self.nodes[:3]:
            crew.aborted.wait(0.5)
            self.ask("unfounded", node, "GET", "places/depot-0/tables/manifests?limit=1")

    def set_clock(self, node, offset_s):
        """Only this node's process sees the change."""
        path = self.folder / f"{node}.clock"
        with open(path, "r+b" if path.exists() else "wb") as file:
            file.write(struct.pack("q", offset_s))

    def install(self, node, folder):
        """Like a real machine, a node keeps the directory that it began with. No two need have the same settings."""
        rng = random.Random(f"{self.settings['seed']}/{node}")
        passing = (
            None if self._is_new else shutil.ignore_patterns(".*", "*.tmp")
        )  # A command may be writing.
        shutil.copytree(self._config, folder, ignore=passing)
        failure_ms = rng.choice(
            [675, 675, 675, 950 if self.settings["replace_after_s"] < 3 else 2500]
        )
        (folder / "waypoint.toml").write_text(
            f'cores = {rng.choice(self.settings["cores"])}\nreplace_after = "{self.settings["replace_after_s"]}s"\n'
            f'failure_timeout = "{failure_ms}ms"\n'
            f'disk_timeout = "{rng.choice(["1s", "2s"])}"\nagent_memory = "{rng.choice(["64MiB", "1GiB"])}"\n'
        )
        self.set_clock(node, 0)
        files = {
            "LD_PRELOAD": "shims.so",
            "CLOCK_OFFSET": f"{node}.clock",
            "HANG_WHILE": f"{node}.hung",
            "HANG_SEEN": f"{node}.held",
        }
        self.environment[node] = {key: str(self.folder / name) for key, name in files.items()}
        self.environment[node]["WAYPOINT_CACHE"] = rng.choice(["64KiB", "1MiB", "64MiB"])
        self.environment[node]["CONNECT_US"] = str(self.settings["connect_ms"] * 1000)
        if rng.random() < self.settings["cached_share"]:
            self.environment[node]["WRITES_ARE_CACHED"] = "1"

    def release_disks(self):
        """Called before the folder is deleted."""

    def reachable(self):
        """The nodes that a client may try. An old `cluster.json` also names those that have been removed."""
        return self.nodes + self.removed[-1:]

    def note(self, fault, *about):
        self.history.write("fault", kind=fault, about=about)

    def restart(self, *nodes):
        with self._lock:
            for node in nodes:
                if self._closed or node in self._running or node not in self.nodes + self.removed:
                    continue
                own = self.folder / f"{node}.config"
                if not own.exists():
                    self.install(node, own)
                self._data(node).mkdir(exist_ok=True)
                command = [
                    self.binaries.get(node) or harness.binary(),
                    "serve",
                    own,
                    node,
                    "--data",
                    self._data(node),
                    "--log-format",
                    "json",
                ]
                with open(self.folder / f"{node}.log", "ab") as log:
                    streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
                    group = network.FIRST_GROUP + network.index(node)
                    self._running[node] = harness._start(
                        command, self.environment.get(node), group=group, **streams
                    )
                self.history.write("start", node=node)

    def refresh_map(self, node):
        """Gives a node the operator's latest `cluster.json`, as the documents ask after a change."""
        shutil.copy(self._config / "cluster.json", self.folder / f"{node}.config" / "new.json")
        os.replace(
            self.folder / f"{node}.config" / "new.json",
            self.folder / f"{node}.config" / "cluster.json",
        )

    def terminate(self, node):
        with self._lock:
            process = self._running.get(node)
            if process is None or node in self.leaving | self.stopping:
                return
            self.note("SIGTERM", node)
            self.stopping.add(node)
            process.send_signal(signal.SIGCONT)
            process.terminate()
        began = now()
        try:
            status = process.wait(40)
        except subprocess.TimeoutExpired:
            status = None
        self.history.write(
            "stopped", node=node, status=status, began=began, is_leaving=node in self.leaving
        )
        with self._lock:
            if self._running.get(node) is process:
                harness._end([self._running.pop(node)])
            self.stopping.discard(node)

    def threads(self, node):
        process = self._running.get(node)
        try:
            return (
                [int(name) for name in os.listdir(f"/proc/{process.pid}/task")] if process else []
            )
        except OSError:
            return []

    def watch(self):
        """Records nodes that have exited by themselves, which are started again, and alarms in their logs."""
        with self._lock:
            for node, process in list(self._running.items()):
                if process.poll() is not None and node not in self.leaving | self.stopping:
                    log = (self.folder / f"{node}.log").read_text(errors="replace")
                    harness._end([self._running.pop(node)])
                    if node in self.may_refuse and process.returncode == 2:
                        self.note("wipe", node)
                        self.refresh_map(node)
                        self.wipe(node)
                    else:
                        self.history.write(
                            "exited",
                            node=node,
                            status=process.returncode,
                            text=last_line(log)[:1000],
                        )
                    self.restart(node)
        for path in self.folder.glob("*.log"):
            with open(path, "rb") as log:
                log.seek(self._read_up_to.get(path, 0))
                text = log.read().rpartition(b"\n")[0]
            self._read_up_to[path] = self._read_up_to.get(path, 0) + len(text)
            for line in text.decode(errors="replace").splitlines():
                is_expected = path.stem in self.leaving and "removed" in line
                is_expected |= path.stem in self.may_refuse and REFUSAL.search(line) is not None
                alarm = ALARMS.search(line)
                if alarm and alarm[1] in self.excused_alarms.get(path.stem, ()):
                    self.history.write("excused alarm", node=path.stem, text=line[:1000])
                elif alarm and not is_expected:
                    self.history.write("alarm", node=path.stem, text=line[:1000])
                elif '"nodes_replaced"' in line:
                    self.history.write("replaced", node=path.stem, text=line[:300])

    def run(self, role, *args, stdin="", token=None, timeout_s=None, parse=from_lines, **about):
        """Runs the `waypoint` command, and returns the event that records it."""
        token = self.new_tokens.get(token, token)
        environment = {"WAYPOINT_CLUSTER": str(self._config)} | (
            {"WAYPOINT_TOKEN": token} if token else {}
        )
        if (
            role in REPEATABLE
            and args[:2] != ("node", "add")
            and args[0] != "backup"
            and self._rng.random() < self.settings["killed_share"]
        ):
            began, done = (
                now(),
                harness.waypoint(*args, timeout_s=0.3 * self._rng.random() ** 3, env=environment),
            )
            self.record("first try", args, began, done.returncode, "", done.stderr, parse, {})
        began = now()
        done = harness.waypoint(*args, stdin=stdin, timeout_s=timeout_s, env=environment)
        if "error: the token " in done.stderr and self.met_the_growth(began):
            self.record("first try", args, began, done.returncode, "", done.stderr, parse, {})
            return self.run(
                role, *args, stdin=stdin, token=token, timeout_s=timeout_s, parse=parse, **about
            )
        return self.record(
            role, args, began, done.returncode, done.stdout, done.stderr, parse, about
        )

    def met_the_growth(self, began):
        """Whether a call that began then may have had its token replaced. If so, waits for the new tokens."""
        has_met = self.growth[0] < now() and began < self.growth[1]
        while has_met and self.growth[1] == NEVER and not crew.aborted.wait(0.1):
            pass
        return has_met and not crew.aborted.is_set()

    def insist(self, role, *args, **options):
        """Runs a command again for as long as it says that too few nodes have its change."""
        while refusals.is_unconfirmed(
            done := self.run(role, *args, **options)
        ) and not crew.aborted.wait(1):
            pass
        return done

    def record(self, role, args, began, status, out, err, parse, about):
        event = {
            "role": role,
            "args": list(map(str, args)),
            "began": began,
            "ended": now(),
            "status": status,
        }
        try:
            event["out"] = parse(out)
        except ValueError:
            event |= {"out": [], "garbled": out[-300:]}
        event |= {"err": err[-1500:], **about}
        if not self._closed:
            self.history.write("command", **event)
        return event

    def ask(
        self,
        role,
        node,
        method,
        path,
        body=None,
        token=None,
        timeout_s=1.5,
        keep=list,
        headers=None,
        **about,
    ):
        """One try over HTTP, on this thread's connection. `status` is None if no whole answer came."""
        event = {
            "role": role,
            "node": node,
            "method": method,
            "path": path,
            "body": body,
            "began": now(),
        }
        all_headers = {
            "Authorization": f"Bearer {token or self.token}",
            "Waypoint-Timeout": "1",
        } | (headers or {})
        connection = self._connections.__dict__.get(node) or self._connect(node)
        try:
            connection.timeout = timeout_s
            if connection.sock:
                connection.sock.settimeout(timeout_s)
            text = body if isinstance(body, Verbatim) else json.dumps(body)
            connection.request(method, f"/v1/{path}", body and text.encode(), all_headers)
            response = connection.getresponse()
            status, lines = response.status, from_lines(response.read().decode())
            if etag := response.getheader("ETag"):
                event["etag"] = etag
        except (OSError, ValueError, http.client.HTTPException):
            connection.close()
            status, lines = None, []
        code = "silent" if status is None else lines[-1]["error"]["code"] if status >= 400 else None
        event |= {"ended": now(), "status": status, "code": code, "out": keep(lines), **about}
        if status and status >= 400:
            event["error_fields"] = list(lines[-1]["error"])
        if code == "unauthorized" and not token and self.met_the_growth(event["began"]):
            if role == "write":  # It may have been passed on before its token was revoked.
                self.history.write("request", **event | {"code": "silent", "was": code})
            return self.ask(role, node, method, path, body, None, timeout_s, keep, headers, **about)
        self.history.write("request", **event)
        return event

    def _connect(self, node):
        address = (self.host(node), network.peer_port(node) + 1)
        if self.settings["tls"]:
            connection = http.client.HTTPSConnection(*address, context=self._tls)
        else:
            connection = http.client.HTTPConnection(*address)
        self._connections.__dict__[node] = connection
        return connection
