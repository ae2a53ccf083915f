"""Lets a connection carry the token only once its node has shown that it knows the token's hash.

`crates/config/src/proof.rs` has the exchange and its reasons.
"""

from typing import Any

from .blake3 import blake3
from .directory import Directory, Node
from .errors import Silent, Unavailable, parse_problem

PAIR_JOINT = "~then~"
SIGNATURE_JOINT = "~signed~"
MARK_DIGITS = 16


class Examiner:
    def __init__(self, directory: Directory) -> None:
        # A node accepts a pair of tokens if it knows either.
        self._hashes = [blake3(it.encode()) for it in directory.token.split(PAIR_JOINT, 1)[::-1]]
        ids = [blake3(b"Waypoint token id", it).hex() for it in self._hashes]
        self.path = f"/proof?id={ids[0]}&or={ids[-1]}"
        self.is_needed = SIGNATURE_JOINT not in directory.token
        self.token_demands_proof = _has_mark(directory, " with proof")
        self._has_the_clusters_mark = self.token_demands_proof or _has_mark(directory, "")
        self.proven: set[bytes] = set()
        """The certificates whose holders have given the proof since the last roll call."""

    def judge(self, node: Node, certificate: bytes, answer: Any) -> None:
        """Raises unless the answer to `path` has the proof."""
        statement = b"Waypoint node proof" + certificate
        try:
            if any(blake3(statement, it).hex() in answer["proofs"] for it in self._hashes):
                self.proven.add(certificate)
                return
            problem = parse_problem(answer["error"])
        except (LookupError, TypeError):
            raise Silent(f"{node.name} has not shown that it knows the token") from None
        # It cannot see the mark, so it cannot tell a new token from a wrong one.
        if problem.code == "unauthorized" and self._has_the_clusters_mark:
            raise Unavailable(f"{node.name} has not heard of this token yet", "try again")
        raise problem


def _has_mark(directory: Directory, kind: str) -> bool:
    secret, mark = directory.token[:-MARK_DIGITS], directory.token[-MARK_DIGITS:]
    return blake3(f"{directory.id}{secret}{kind}".encode()).hex()[:MARK_DIGITS] == mark
