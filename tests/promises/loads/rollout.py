"""Nodes go to and fro between this binary and one with a later format. Then all take that one, and it is finalized."""

import os
import time

import crew

SHARE_BEFORE_FINALIZING = 0.5


def keep_running(clerks, stop):
    rng, nodes = clerks.rng("rollout"), clerks.nodes
    if not nodes.settings["has_rollout"]:
        return
    later = os.environ["WAYPOINT_TRIAL"]

    def install(node, binary):
        nodes.binaries[node] = binary
        nodes.terminate(node)
        nodes.kill(node)  # In case a storm was already stopping it.
        nodes.restart(node)
        time.sleep(1)

    def finalize(role):
        about = {"is_all_old": not any(nodes.binaries.values())}
        return nodes.run(role, "upgrade", "finalize", parse=str.splitlines, **about)["status"] == 0

    end = time.monotonic() + SHARE_BEFORE_FINALIZING * nodes.settings["seconds"]
    while time.monotonic() < end:
        install(rng.choice(nodes.nodes[1:]), rng.choice([later, later, None]))
        finalize("early finalize")
    for node in nodes.nodes:
        install(node, later)
    # It refuses while a node is down. If it never succeeds, the run does not settle.
    while not finalize("finalize") and not crew.aborted.wait(0.5):
        pass


def judge(events, check, _timeline):
    for done in events["early finalize"]:
        # While no node is new there is nothing to do. The command may then succeed, but with the old format.
        has_kept_format = all(done.get("err") != last.get("err") for last in events["finalize"])
        is_right = done["status"] != 0 or (done.get("is_all_old") and has_kept_format)
        check("rollout", is_right, f"it finalized at {done['t']:.1f}, while n0 was old")
    for done in events["last status"] if events["finalize"] else ():
        formats = {key: done["out"][0].get(key) for key in ("format", "next_format")}
        check("rollout", not formats["next_format"], f"it was finalized, and has {formats}")


def falsehoods(events):
    finalized = [{"event": "command", "status": 0, "t": 0}]
    yield "rollout", [(events, "early finalize", finalized)]
    status = events["last status"][0]["out"][0]
    yield "rollout", [(events, "finalize", finalized), (status, "next_format", 99)]
