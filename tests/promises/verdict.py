"""The judge's checks, under their numbers in checks.md, and what it has found about each."""

import collections

import catalogue

CHECKS = {
    "meaning": (1, "A run means what its source says, and no fault fails an agent"),
    "state": (2, "A hop carries the agent's state intact, up to 4 MB"),
    "library": (3, "Library objects and module state give CPython's answers across hops"),
    "binding": (4, "Only the innermost boundary moves, and each value follows its binding rule"),
    "one copy": (5, "At most one copy runs past a hop, so no effect is unaccounted for"),
    "durable": (6, "What was confirmed or seen stays, through every fault"),
    "never lost": (7, "An acknowledged launch gets an outcome"),
    "one outcome": (8, "A launch has one outcome, which never changes"),
    "report": (9, "A failure report has the last durable state"),
    "effects once": (10, "Each effect applies exactly once"),
    "program order": (11, "Effects apply in program order"),
    "messages": (12, "Messages arrive once and in order, and dead letters are counted"),
    "calls": (13, "A call on a reference runs once and gets its own reply"),
    "refusal": (14, "A refusal has a cause, and the agent goes on at the source"),
    "progress": (15, "Once the faults end, doubt resolves and all work ends"),
    "code": (16, "Code is fetched once for each node, and an agent keeps its version"),
    "nothing left": (17, "Ended launches leave nothing behind"),
    "first wins": (18, "The first launch of an id wins"),
    "atomic": (19, "Steps and transactions are atomic and isolated"),
    "current": (20, "Reads are current"),
    "write once": (21, "A retried write applies once and gets the same answers"),
    "output": (22, "Output is read in order, each line once"),
    "time": (23, "now() is the host's time and never goes back, and a sleep is never short"),
    "cancel": (24, "A cancelled launch ends"),
    "closed": (25, "Nothing runs under a cancelled or forgotten name"),
    "dumps": (26, "A dump has every confirmed row of every open place"),
    "known": (27, "An added place or table is known everywhere"),
    "gone": (28, "A retired or full place takes no agent"),
    "loss": (29, "A lost place harms only launches that used it, and each is reported"),
    "commands": (30, "Commands retry through faults, and their exit status is true"),
    "streaming": (31, "results --wait waits for a launch that is still sending"),
    "no crash": (32, "No node crashes, halts or blames an agent, and SIGTERM stops it"),
    "tolerates": (33, "While a fault lasts, every place that has two sound replicas serves"),
    "heals": (34, "The cluster becomes whole again, with three replicas on distinct hosts"),
    "status": (35, "status answers within 5 s"),
    "owners": (36, "An owner keeps to its own batches and tables, and a valid token works"),
    "revoked": (37, "A node that has confirmed a revocation refuses the token"),
    "old disk": (38, "A node with an old or empty disk catches up before it answers"),
    "power": (45, "What was confirmed survives a loss of power"),
    "unwinding": (96, "Cancelling runs each finally block once, and --kill runs none"),
    "dropped step": (97, "Unsupported drops its whole step"),
    "senders wait": (98, "A full mailbox delays its senders, and fails nobody"),
    "causal output": (99, "Output never shows an effect before its cause, or without it"),
    "conditions": (100, "A conditional write applies only if its condition holds"),
    "conflict": (101, "A repeat of an id is acknowledged only if it is the same launch"),
    "attempts": (102, "results --wait exits 0 only if every launcher has finished"),
    "safe retry": (103, "A write without `once` that is told to retry has not applied"),
    "founding": (104, "Nodes with empty disks never begin a cluster by themselves"),
    "backup": (105, "A restored backup has all that was confirmed, and keeps every promise"),
    "upgrade": (106, "The agents and the data of the release go on in the new binary"),
    "store": (107, "A table larger than the cache keeps its rows, and deleted ones stay deleted"),
    "rebuilt": (108, "A replica that is rebuilt gets every row, and no deleted one"),
    "isolation": (109, "Steps that scan and write at once fit one serial order"),
    "roles": (110, "A token may do what its role allows and no more, until it expires"),
    "sends": (111, "Values sent from outside arrive once and in order, or the sender is told"),
    "outside": (112, "An HTTP call is sent at most once, or else always under one key"),
    "hold": (113, "A failing agent is held where it is, and cannot be forgotten"),
    "retry": (114, "A retried agent goes on from its last wait, and repeats no effect"),
    "tides": (115, "A table gives back exactly what was put, at any size, until it is dropped"),
    "database": (116, "A transaction in PostgreSQL commits exactly once, and prints once"),
    "new code": (117, "After retry --code an agent goes on in the new program, with its state"),
    "rollout": (118, "Two releases share a cluster, and it is finalized only once all are new"),
    "night": (119, "`waypoint night` finds every answer right, also in PostgreSQL"),
    "swapping": (120, "Agents that together outgrow the memory all end, with the right answers"),
    "registries": (121, "A region that is cut off holds up no launch in the others"),
    "spreading": (122, "Replicas move off a node at which agents queue, and no answer changes"),
    "cpython": (123, "A program that hops at any depth gives CPython's result"),
    "permanent": (124, "A permanent refusal moves nothing, and makes travel raise"),
    "lending": (125, "agent(f).join() leaves what a plain call would"),
    "results": (126, "main may return decimals, dates, dataclasses and enums"),
    "timeouts": (127, "receive times out only on an empty mailbox, and never early"),
    "no hang": (128, "A wait that can never end raises, or fails its launch"),
    "sandbox": (129, "An agent cannot read its host's files"),
    "loops": (130, "A loop over items() keeps its table, and sees writes ahead"),
    "time order": (131, "A place's steps take effect in the order of their now()"),
    "drops": (132, "A drop without --force loses no row"),
    "late copies": (133, "A late copy of a drop or a creation undoes nothing"),
    "killed": (170, "No step commits after a killed launch has its outcome"),
    "cleanup": (134, "A cancellation cuts no cleanup short, and unwinds a held agent"),
    "retry once": (135, "A repeat of a retry, or a dry run, resumes nothing"),
    "bad input": (136, "Bad input is refused and does nothing, and earlier lines stand"),
    "strangers": (137, "A token that the cluster never granted gets nothing"),
    "errors": (138, "Every error has its documented shape, code and status"),
    "no trace": (139, "A command on a batch that never existed exits 2, and leaves no trace"),
    "sheets": (140, "CSV is stored as written or refused, and a dump has no formula"),
    "cursors": (141, "Cursors give each outcome once, and a stale one is told so"),
    "counts": (142, "A batch's counts are current, unless an error says otherwise"),
    "python": (143, "The Python client applies each write once, and raises what it should"),
    "secrets": (144, "No secret is in a log, a backup or a listing, and nodes store no token"),
    "audit": (145, "audit has a line for the operator's change"),
    "verify": (146, "backup --verify names a damaged file, and exits 2"),
    "saved": (147, "retire --drop-tables saves every confirmed row"),
    "stuck disk": (148, "Places serve while one disk is hung or full, and its node then recovers"),
    "damage": (149, "A running node notices damage, and sets its data aside"),
    "mail": (171, "A confirmed message does not vanish with a lost home"),
    "halt": (150, "With two bad disks a place halts, and the right disks end that"),
    "bookmark": (151, "A restarted process serves although a neighbour has died meanwhile"),
    "sessions": (152, "A database session shows no other agent's state, and keeps its rules"),
    "ticks": (190, "A tick launches each line once or keeps it, and is done only if all is well"),
    "serving": (153, "declare-lost refuses a place that serves, unless it is forced"),
    "list": (191, "list gives each launch that passes its filters once, and only to its owner"),
    "labels": (192, "A launch's labels never change, and outlive its home"),
    "history": (193, "history gives the first visit and the last 127, with their lines and times"),
    "zones": (194, "Replicas keep to three zones, and the loss of one stops no place"),
    "offline": (195, "A batch that avoids an offline place is read, cancelled and forgotten"),
    "panels": (196, "A cluster has registries as documented, and two deaths stop at most one"),
    "doubt": (197, "Every hop that a fault held up ends within 10 s of the healing"),
}


class Verdict:
    def __init__(self):
        self.judged = collections.Counter()
        self.violations = collections.defaultdict(list)
        self.totals = collections.Counter()

    def check(self, promise, holds, text):
        """One observation. `text` may be a function, so that it costs nothing while the promise holds."""
        self.judged[promise] += 1
        if not holds:
            self.violations[promise].append(text() if callable(text) else text)
        return holds

    def summary(self):
        return {"judged": self.judged, "violations": self.violations, "totals": self.totals}

    def add(self, summary, name):
        self.judged.update(summary["judged"])
        self.totals.update(summary["totals"])
        for promise, texts in summary["violations"].items():
            self.violations[promise] += [f"{name}: {text}" for text in texts]

    def show(self):
        for promise, (number, title) in CHECKS.items():
            texts = self.violations.get(promise, [])
            state = (
                f"BROKEN {len(texts)} times: see {', '.join(catalogue.judged_by({number}))}"
                if texts
                else "holds"
                if self.judged[promise]
                else "not exercised"
            )
            print(f"{number:3} {title:76} {self.judged[promise]:10,} judged  {state}")
            for text in texts[:4]:
                print(f"        {text[:500]}")
        judged = catalogue.judged_by({CHECKS[name][0] for name in +self.judged})
        print(f"{len(judged)} of {len(catalogue.PROMISES)} promises were judged, over")
        print(
            ", ".join(f"{count:,} {name}" for name, count in sorted(self.totals.items())),
            flush=True,
        )
