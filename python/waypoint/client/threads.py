"""Work on several threads at once.

A `ThreadPoolExecutor` will not do. It refuses work once the main thread has ended, although the
caller's other threads may go on.
"""

import queue
import threading
from collections.abc import Callable, Collection
from concurrent.futures import Future
from typing import Generic, TypeVar

Item = TypeVar("Item")


def for_each(
    items: Collection[Item],
    work: Callable[[Item], None],
    threads_max: int,
    abandoned: threading.Event,
) -> None:
    """At the first failure, it sets `abandoned`, waits for the work that has begun, and raises."""
    waiting, lock = list(items)[::-1], threading.Lock()
    ends: queue.SimpleQueue[BaseException | None] = queue.SimpleQueue()

    def take_turns() -> None:
        try:
            while True:
                with lock:
                    if not waiting or abandoned.is_set():
                        return ends.put(None)
                    item = waiting.pop()
                work(item)
        except BaseException as failure:
            ends.put(failure)

    threads = []
    try:
        for _ in range(min(len(items), threads_max)):
            thread = threading.Thread(target=take_turns, daemon=True)
            thread.start()
            threads.append(thread)
        for _ in threads:
            if (failure := ends.get()) is not None:
                raise failure
    except BaseException:
        abandoned.set()
        raise
    finally:
        for thread in threads:
            thread.join()


class Background(Generic[Item]):
    """Work on a thread of its own."""

    def __init__(self, work: Callable[[], Item]) -> None:
        self._future: Future[Item] = Future()
        threading.Thread(target=self._run, args=(work,), daemon=True).start()

    def _run(self, work: Callable[[], Item]) -> None:
        try:
            self._future.set_result(work())
        except BaseException as failure:
            self._future.set_exception(failure)

    def result(self) -> Item:
        return self._future.result()
