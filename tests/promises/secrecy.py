"""Looks for secrets where none may be, and for the operator's last change in the audit log."""

import mmap
import stat
from urllib.parse import unquote

SERVICE_SECRET = "Vq7xK2mZp9LwT4hRb8NcY3sDf6Gj"
PRIVATE_FILES = ("operator.token", "ca.key", "n0.pem")


def has_any(path, secrets):
    try:
        with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
            return any(data.find(secret.encode()) >= 0 for secret in secrets)
    except (OSError, ValueError):  # It is a folder, or is empty.
        return False


def search(nodes, owner_token):
    """Every node must be down, so that no file shrinks meanwhile."""
    tokens = [nodes.token, owner_token]
    data = [path for node in nodes.nodes for path in nodes._data(node).rglob("*")]
    shared = [*nodes.folder.glob("*.log"), *nodes.folder.glob("backup*/**/*")]
    leaks = [it for it in data if has_any(it, tokens)]
    leaks += [it for it in shared if has_any(it, [*tokens, SERVICE_SECRET])]
    files = [nodes._config / "credentials" / name for name in PRIVATE_FILES]
    modes = {it.name: stat.S_IMODE(it.stat().st_mode) for it in files if it.exists()}
    nodes.history.write("secrets", leaks=list(map(str, leaks)), modes=modes)


def ask(nodes):
    """Every node must be up."""
    for command in ("resource list", "stuck --older-than 0", "token list"):
        nodes.run("shown", *command.split(), parse=str)
    nodes.run("operate", "place", "set", "depot-0", "--capacity", 10**6)
    nodes.run("audit", "audit", parse=lambda text: text.splitlines()[-20:])


def judge(events, check):
    for event in events["secrets"]:
        check("secrets", not event["leaks"], f"there are secrets in {event['leaks']}")
        check("secrets", set(event["modes"].values()) == {0o600}, f"modes: {event['modes']}")
    for done in events["shown"]:
        check("secrets", SERVICE_SECRET not in done["out"], f"{done['args']} shows a secret")
    for done in events["audit"]:
        has_line = any("depot-0/capacity" in unquote(line) for line in done["out"])
        text = f"audit gave {done['status']}, and ends with {done['out'][-2:]}: {done['err']}"
        check("audit", done["status"] == 0 and has_line, text)


def falsehoods(events):
    yield "secrets", [(events["secrets"][0], "leaks", ["n0.log"])]
    yield "secrets", [(events["secrets"][0]["modes"], "ca.key", 0o644)]
    yield "secrets", [(events["shown"][0], "out", SERVICE_SECRET)]
    yield "audit", [(events["audit"][0], "out", [])]
