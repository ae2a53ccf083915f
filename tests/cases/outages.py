#!/usr/bin/env python3
"""Commands that need nothing of what is down. Arguments name the cases to run."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import by_id, last_line, main, require
from stage import Stage, run_cases


def token_without(*zone):
    """n0 and n3 share a zone, and only n3 has no replica of the cluster map."""
    with Stage(4, 4, "--zones", "a,b,c") as stage:
        stage.kill(*zone)
        stage.command("place", "add", "annex", timeout_s=60)
        done = stage.attempt("token", "create", "ann", timeout_s=30)
        require(done.returncode == 0, f"`token create` gave {done.returncode}: {last_line(done.stderr)}")
        stage.command("batches", "--token", done.stdout.strip())
        revoked = stage.attempt("token", "revoke", "ann", timeout_s=30)
        named = revoked.returncode == 1 and ", ".join(zone) in revoked.stderr
        require(named, f"`token revoke` gave {revoked.returncode}: {last_line(revoked.stderr)}")
        return "the token was made and works, and its revocation names the silent nodes"


def results_without(*nodes):
    """The cluster has no registries. n4 and n5 take depot-3 and depot-4 offline, and the batch uses only depot-0."""
    with Stage(7, 7) as stage:
        (program := stage.folder / "job.py").write_text("def main(): return 1")
        stage.launch(program, "b", [{"id": "a", "place": "depot-0"}])
        stage.results("b")
        stage.kill(*nodes)
        done = stage.attempt("results", "b", "--wait", timeout_s=30)
        require(done.returncode == 0, f"`results` gave {done.returncode}: {last_line(done.stderr)}")
        require(by_id(done.stdout)["a"]["result"] == 1, f"`results` printed {done.stdout}")
        return "`results` has ended"


CASES = {
    "token-without-a-zone": lambda: token_without("n0", "n3"),
    "token-control": lambda: token_without("n1"),
    "results-without-registries": lambda: results_without("n4", "n5"),
    "results-control": lambda: results_without("n4"),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
