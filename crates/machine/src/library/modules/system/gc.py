"""`gc`. A collection closes the generators and streams in cycles. Weak references see only one that the program asks for."""


def collect(generation=2):
    if _collector["owes_a_generator"]:
        _unsupported("collecting a cycle with a generator that waits inside a `with` or a `try`")
    _collect_cycles(True)
    _check_callbacks()
    _collector["runs"] += 1
    while _collector["spared"]:
        reference = _collector["spared"].pop()
        reference._box__ = reference._box__[:2]
    _collector["is_running"] = True
    for boxes in list(_awaited.values()):
        _call_back(_held_references(boxes), False)
    _collector["is_running"] = False
    return 0


def enable():
    _collector["is_enabled"] = True
    _collect_cycles(False)


def disable():
    _collector["is_enabled"] = False


def isenabled():
    return _collector["is_enabled"]
