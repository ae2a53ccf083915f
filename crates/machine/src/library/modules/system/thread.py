"""`_thread`, as it is in a process that has one thread."""

error = RuntimeError
TIMEOUT_MAX = 9223372036.0
# By id, the locks that are held, or lent to inner agents. `agent` looks here.
_busy = {}


class LockType:
    __c_slots__ = ("_count", "_loans", "__weakref__")

    def __init__(self):
        self._count = self._loans = 0
        # An id that is given before a hop is the same on both sides.
        _is_building() or id(self)

    def _change(self, count, loans=0):
        self._count += count
        self._loans += loans
        if self._count or self._loans:
            _busy[id(self)] = self
        else:
            _busy.pop(id(self), None)

    def acquire(self, blocking=True, timeout=-1):
        if timeout != -1 and (timeout < 0 or not blocking):
            raise ValueError("timeout value must be positive" if blocking else "can't specify a timeout for a non-blocking call")
        if not self.locked():
            self._change(1)
            return True
        if blocking and timeout == -1:
            _unsupported("waiting for a lock that only another thread could release")
        if blocking and timeout:
            _native("waypoint.sleep")(timeout)
        return False

    def release(self):
        if not self.locked():
            raise RuntimeError("release unlocked lock")
        self._change(-1)

    def locked(self):
        if self._loans and not self._count:
            _refuse_lent("a lock")
        return bool(self._count)

    def __exit__(self, *_):
        self.release()

    def __reduce__(self):
        raise TypeError(f"cannot pickle '_thread.{type(self).__name__}' object")

    __enter__ = acquire
    _at_fork_reinit = __init__


class RLock:
    __c_slots__ = ("_count", "_loans", "__weakref__")
    __init__, __exit__, __reduce__ = LockType.__init__, LockType.__exit__, LockType.__reduce__
    _at_fork_reinit, _is_owned, _change = __init__, LockType.locked, LockType._change
    _acquire_restore = _change

    def acquire(self, blocking=True, timeout=-1):
        self._change(1)
        return True

    def release(self):
        if not self._is_owned():
            raise RuntimeError("cannot release un-acquired lock")
        self._change(-1)

    def _release_save(self):
        self._change(-(count := self._count))
        return count

    __enter__ = acquire


LockType.__name__ = LockType.__qualname__ = "lock"
allocate_lock = _set_sentinel = LockType


class _local:
    def __init__(self):
        pass


def get_ident():
    return 1


def stack_size(size=0, /):
    return 0


def start_new_thread(*_):
    _unsupported("starting a thread, which needs the host,")


get_native_id, interrupt_main = get_ident, start_new_thread
