

# Lasting names, and what a message needs when it arrives. See arrival.rs.


def _name_class(cls, qualified_name):
    if (module := _running_top_level()) is None:
        return _name_object(cls, None, None)
    namesakes = _made_late.setdefault((module, qualified_name), [])
    _name_object(cls, module, f"{qualified_name} {len(namesakes)}")
    namesakes.append(cls)


def _name_before_fork():
    """Another agent is about to get a copy of the late modules that are still being imported, and may send their objects back."""
    for module in _running_top_levels():
        if not _is_building():
            _note_first_contents(_name_so_far(module, False))


def _name_so_far(module, has_ended):
    """What a loop around a `spawn` makes is kept only while the module holds it."""
    forks, kept, passing = _made_late[module][1] if module in _made_late else (0, [], [])
    named = _name_top_level(module, None if has_ended else forks, passing)
    (kept if has_ended or not forks else passing).extend(named)
    # The box of a weak reference keeps them from the collector, but does not count as a holder.
    _made_late[module] = "<weak>", (forks + (not has_ended), kept, passing)
    return named


def _keep_named(originals):
    """The original of an alias must never be collected."""
    for key in _made_late if originals else ():
        if type(key) is not tuple:
            _, kept, passing = _made_late[key][1]
            for original in originals:
                kept += [passing.pop(at) for at in range(len(passing) - 1, -1, -1) if passing[at] is original]


def _settle(arrived, modules, may_have_stale_hashes):
    # As with `pickle`, the receiver imports the modules whose code has arrived. Where a step fails, the copy stays as it is.
    for module in modules:
        try:
            _import(_module_name(module))
        except Exception:
            pass
    _take_own(arrived, False)
    pairs = []
    for each in _with_canonical_form(arrived):
        try:
            if (own := _special(each, "__canonical__")()) is not each:
                pairs += each, own
        except Exception:
            pass
    _take_instead(arrived, pairs)
    _keep_named(_take_own(arrived, True))
    if may_have_stale_hashes:
        _rehash_all(_with_custom_keys(arrived))
    return arrived[0][0]


def _rehash_all(tables):
    """The objects of a message have new ids, and a `__hash__` may use those."""
    # The hash of a frozenset depends on the hashes that it has stored, so frozensets come first, until they are stable.
    frozen = [table for table in reversed(tables) if type(table) is frozenset]
    for _ in range(min(len(frozen), 100)):
        if not any([_rehash(table) for table in frozen]):
            break
    for table in tables:
        if type(table) is not frozenset:
            _rehash(table)


def _rehash(table):
    try:
        if all([stored is None or hash(key) == stored for key, _, stored in _entries(table)]):
            return False
        fresh = type(table)(list(table.items() if type(table) is dict else table))
    except Exception:
        return False
    if len(fresh) == len(table):
        _swap_tables(table, fresh)
    return True
