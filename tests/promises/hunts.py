"""The planted bugs that the check must catch: each with a profile, and the promise that it must find broken."""

import queue
from concurrent.futures import ThreadPoolExecutor

import campaign

# A bug may need a fault at one brief moment.
RUNS_MAX = 3
HUNTS = {
    "keep-a-deleted-row": ("rapid", "store"),
    "outgrow-memory-alone": ("flushes", "tides"),
    "keep-an-old-range": ("flushes", "tides"),
    "rebuild-a-delta-from-old-bytes": ("heavy", "meaning"),
    "drop-a-repeated-page": ("snapshots", "rebuilt"),
    "trim-before-the-flush": ("power", "no crash"),
    "leave-the-manifest-unsynced": ("power", "no crash"),
    "leave-a-sorted-file-unsynced": ("syncs", "no crash"),
    "acknowledge-before-the-sync": ("syncs", "durable"),
    "acknowledge-for-a-standby-before-the-sync": ("syncs", "durable"),
    "read-a-copy-without-a-quorum": ("reads", "current"),
    "read-the-copy-of-an-earlier-run": ("reads", "current"),
    "store-an-abridged-entry": ("distant", "no crash"),
    "swap-in-without-the-answer": ("swapping", "swapping"),
    "keep-a-registry-in-one-region": ("registries", "registries"),
    "spread-without-leaving": ("spreading", "heals"),
    "commit-a-long-step-unchecked": ("threads", "isolation"),
    "hide-a-convoys-writes": ("convoys", "effects once"),
    "interrupt-a-handler": ("rapid", "unwinding"),
    "hold-no-agent": ("rapid", "hold"),
    "retry-with-another-answer": ("rapid", "retry"),
    "take-a-repeated-message": ("rapid", "sends"),
    "repeat-a-marked-call": ("rapid", "outside"),
    "ignore-a-receipt": ("databases", "database"),
    "cut-each-place-by-itself": ("uneven-backups", "backup"),
    "convert-all-rows-but-one": ("upgrade", "durable"),
    "let-a-reader-write": ("rapid", "roles"),
}


def run(options):
    shares = queue.Queue()
    for share in campaign.share_cores(options):
        shares.put(share)

    def hunt(bug):
        (profile, promise), share = HUNTS[bug], shares.get()
        for count in range(1, RUNS_MAX + 1):
            seed = options.seed + RUNS_MAX * list(HUNTS).index(bug) + count
            _, summary, text = campaign.run_one(options, share, profile, seed, bug)
            if is_caught := promise in summary["violations"]:
                break
        shares.put(share)
        print(
            f"{bug}: {'caught' if is_caught else 'NOT CAUGHT'} in run {count}: {text}", flush=True
        )
        return is_caught

    with ThreadPoolExecutor(shares.qsize()) as pool:
        return int(not all(list(pool.map(hunt, options.planted or HUNTS))))
