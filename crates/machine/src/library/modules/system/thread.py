"""`_thread`, as it is in a process that has one thread."""

error = RuntimeError
TIMEOUT_MAX = 9223372036.0
# The locks that are held, other than those which can be acquired twice. `agent` looks here.
_held = {}


class LockType:
    __c_slots__ = ("_count", "__weakref__")

    def __init__(self):
        self._count = 0

    def acquire(self, blocking=True, timeout=-1):
        if timeout != -1 and (timeout < 0 or not blocking):
            raise ValueError("timeout value must be positive" if blocking else "can't specify a timeout for a non-blocking call")
        if not self._count:
            self._count, _held[self] = 1, None
            return True
        if blocking and timeout == -1:
            _unsupported("waiting for a lock that only another thread could release")
        if blocking and timeout:
            _native("waypoint.sleep")(timeout)
        return False

    def release(self):
        if not self._count:
            raise RuntimeError("release unlocked lock")
        _held.pop(self, None)
        self._count -= 1

    def locked(self):
        return bool(self._count)

    def __exit__(self, *_):
        self.release()

    def __reduce__(self):
        raise TypeError(f"cannot pickle '_thread.{type(self).__name__}' object")

    __enter__ = acquire
    _at_fork_reinit = __init__


class RLock:
    __c_slots__ = ("_count", "__weakref__")
    __init__, __exit__, __reduce__ = LockType.__init__, LockType.__exit__, LockType.__reduce__
    _at_fork_reinit, _is_owned = __init__, LockType.locked

    def acquire(self, blocking=True, timeout=-1):
        self._count += 1
        return True

    def release(self):
        if not self._count:
            raise RuntimeError("cannot release un-acquired lock")
        self._count -= 1

    def _release_save(self):
        count, self._count = self._count, 0
        return count

    def _acquire_restore(self, count):
        self._count = count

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
