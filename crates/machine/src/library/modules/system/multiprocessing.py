"""`multiprocessing`, as far as one process needs it."""

from os import cpu_count
from threading import Lock as _Lock, RLock as _RLock

__getattr__ = _stub_getattr(__name__)


class _ProcessLock:
    __stand_in__ = True

    def __init__(self, lock: object, misuse: type) -> None:
        self._lock, self._misuse = lock, misuse

    def acquire(self, block: bool = True, timeout: "float | None" = None) -> bool:
        return self._lock.acquire(bool(block), -1 if timeout is None or not block else max(timeout, 0))

    def release(self) -> None:
        try:
            return self._lock.release()
        except RuntimeError:
            pass
        raise self._misuse("semaphore or lock released too many times")

    def __enter__(self) -> bool:
        return self.acquire()

    def __exit__(self, *_: object) -> None:
        self.release()

    def __reduce__(self) -> None:
        raise RuntimeError("Lock objects should only be shared between processes through inheritance")

    def __repr__(self) -> str:
        _unsupported("the text of a lock of `multiprocessing`")


def Lock() -> _ProcessLock:
    return _ProcessLock(_Lock(), ValueError)


def RLock() -> _ProcessLock:
    return _ProcessLock(_RLock(), AssertionError)
