#!/usr/bin/env python3
"""What an operator's commands keep: saved rows, tokens, and the hosts of places. Arguments name the cases to run."""

import json
import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import from_lines, main, require, succeeded, wait_until, waypoint
from stage import Stage, run_cases

HOSTS = [f"127.0.0.{number}" for number in range(1, 7)]


def saved_rows(stage, node, place):
    file = stage._data(node) / "lost" / place / "tables" / "inventory.jsonl"
    return from_lines(file.read_text()) if file.exists() else []


def lose_in_turn(first, second):
    with Stage(3, 2) as stage:
        for place in (first, second):
            stage.command("place", "add", place)
            stage.load("inventory", [(place, f"part-{number}", number) for number in range(100)])
        time.sleep(1)
        for place in (first, second):
            stage.command("place", "declare-lost", place, "--force", timeout_s=40)
            wait_until(lambda place=place: all(saved_rows(stage, it, place) for it in stage.nodes), "the rows are saved")
        kept = [len(saved_rows(stage, node, first)) for node in stage.nodes]
        require(kept == [100] * 3, f"after {second} was lost, the nodes have {kept} of the 100 saved rows of {first}")
        return f"each node still has the 100 rows of {first}"


def rotate_beside(rotates):
    with Stage(3, 2) as stage:
        shift = stage.folder / "shift"
        (shift / "credentials").mkdir(parents=True)
        for name in ("cluster.json", "credentials/ca.pem"):
            shutil.copy(stage._config / name, shift / name)
        own = shift / "credentials" / "operator.token"
        stage.command("token", "create", "--role", "operator", "--label", "night shift", "--out", own)
        if rotates:
            succeeded(waypoint("token", "rotate", "--cluster", shift, timeout_s=30))
        done = stage.attempt("token", "list", timeout_s=30)
        require(done.returncode == 0, f"the first operator is shut out: {done.stderr}")
        return "the first operator's token still works"


class Named(Stage):
    """Each place of this cluster has been given one of its hosts."""

    def __init__(self, hosts):
        super().__init__(len(hosts), 1)
        self.hosts, self.named_hosts = hosts, {f"{host}-{letter}": host for host in hosts for letter in "abcd"}

    def begin_as(self, *command):
        self.kill(*self.nodes)
        for folder in [self._config, *self.folder.glob("n*.data"), *self.folder.glob("n*.config")]:
            shutil.rmtree(folder)
        machines = ["--nodes", len(self.hosts), "--hosts", ",".join(self.hosts), "--base-port", self._base_port]
        succeeded(waypoint("cluster", *command, self._config, *machines))
        self.restart(*self.nodes)
        self.command("status", "--wait-healthy", timeout_s=60)

    def name_places(self):
        file = self.folder / "places.csv"
        file.write_text("name,host\n" + "".join(f"{name},{host}\n" for name, host in self.named_hosts.items()))
        self.begin_as("init", "--places-file", file)
        return self.require_places_at_home("at first")

    def require_places_at_home(self, when):
        entries = json.loads((self._config / "cluster.json").read_text())["map"]["nodes"]
        hosts = {entry["name"]: entry["host"] for entry in entries}
        places = self.place_status()
        away = [it for it, host in self.named_hosts.items() if host not in map(hosts.get, places[it]["replicas"])]
        require(not away, f"{when}, {len(away)} of {len(places)} places have no replica on their host: {away[:3]}")
        return f"{when}, every place has a replica on its host"


def hosts_after(change):
    with Named(HOSTS[:5]) as stage:
        stage.name_places()
        if change == "a restore":
            stage.command("backup", stage.folder / "backup", timeout_s=40)
            stage.begin_as("restore", "--from", stage.folder / "backup")
        elif change == "node add":
            stage.add_node("--host", HOSTS[5])
        else:
            stage.kill(*stage.nodes)
        stage.heal()
        return stage.require_places_at_home(f"after {change}")


def hosts_after_a_long_outage():
    with Named(HOSTS[:5]) as stage:
        stage.environment = {node: {"WAYPOINT_REPLACE_AFTER": "5s"} for node in stage.nodes}
        stage.name_places()
        for node in "n4", "n3":
            stage.kill(node)
            wait_until(lambda node=node: all(node not in it["replicas"] for it in stage.place_status().values()), "it is replaced", 60)
            stage.heal()
        time.sleep(10)
        stage.heal()
        return stage.require_places_at_home("after two hosts were replaced and came back")


CASES = {
    "named-hosts-after-a-long-outage": hosts_after_a_long_outage,
    "saved-rows-outlast-another-loss": lambda: lose_in_turn("leeds.new", "leeds"),
    "saved-rows-control": lambda: lose_in_turn("leeds-new", "leeds"),
    "rotation-spares-another-operator": lambda: rotate_beside(True),
    "rotation-control": lambda: rotate_beside(False),
    "named-hosts-after-a-restore": lambda: hosts_after("a restore"),
    "named-hosts-after-node-add": lambda: hosts_after("node add"),
    "named-hosts-control": lambda: hosts_after("a restart"),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
