"""`gc`. The collector frees cycles only when it is asked to, and then only weak references can tell."""


def collect(generation=2):
    if _collector["owes_a_generator"]:
        _unsupported("collecting a cycle with a generator that waits inside a `with` or a `try`")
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
    pass


def isenabled():
    return False


disable = enable
