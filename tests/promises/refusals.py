"""Refusals that would be a fair fix for a known bug. The load then goes on as an operator would.

The judge accepts one only beside a fault, apart from those of `declare-lost` and of `node add`, and counts them in
its totals. The command still has to succeed once the faults end. Change a pattern here if a fix uses other words.
"""

import re

FLAG = re.compile(r"--(?!cluster|drop-tables|help|json|token|wait)[a-z][a-z-]+")
GIVEN_UP = re.compile(r"launcher|`(waypoint )?launch`")
IN_DOUBT = re.compile(r"still serves.* did not answer an earlier try")
UNCONFIRMED = re.compile(r"confirm|heard|stored")


def flags_asked_for(done):
    """`node remove` (K1) and `place declare-lost` (K8) may exit, or wait, and name a flag that accepts the risk."""
    is_risky = done["args"][:2] in (["node", "remove"], ["place", "declare-lost"])
    has_flag = any(word.startswith("--") for word in done["args"])
    return (
        FLAG.findall(done["err"])[-1:]
        if is_risky and not has_flag and done["status"] in (1, 2, None)
        else []
    )


def is_in_doubt(done):
    """`place declare-lost` names no flag if a node left an earlier try unanswered, since that may yet act."""
    is_plain = done["args"][:2] == ["place", "declare-lost"] and "--force" not in done["args"]
    return is_plain and done["status"] == 1 and bool(IN_DOUBT.search(done["err"]))


def is_unconfirmed(done):
    """`place add` (K14) and a change of tokens (R8) may exit 1 while too few nodes have the change."""
    is_spread = done["args"][:2] in (["place", "add"], ["token", "create"], ["token", "revoke"])
    return is_spread and done["status"] == 1 and bool(UNCONFIRMED.search(done["err"]))


def has_given_up(done):
    """`results --wait`, or `launch` itself, may exit 1 because a launcher fell silent (K3)."""
    lines = done.get("err", "").strip().splitlines()
    return done["status"] == 1 and bool(lines) and bool(GIVEN_UP.search(lines[-1]))


def has_conflict(done):
    return done["status"] == 1 and "conflict" in done["err"]


def is_called_off(done):
    """A retirement or a loss calls a backup off."""
    return (
        done["args"][:1] == ["backup"]
        and done["status"] == 1
        and bool(re.search("retir|lost", done["err"]))
    )


def will_not_grow(done):
    """A cluster of one node may refuse a second (R4)."""
    return bool(done.get("is_alone")) and done["status"] in (1, 2)
