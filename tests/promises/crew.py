"""Threads whose errors stop the run, because they are errors of the check itself."""

import threading
import traceback

aborted = threading.Event()
errors = []


def start(work, *args):
    def guarded():
        try:
            work(*args)
        except Exception:  # noqa: BLE001 (the recorder raises it again)
            if not aborted.is_set():
                errors.append(traceback.format_exc())
                aborted.set()

    thread = threading.Thread(target=guarded, daemon=True)
    thread.start()
    return thread


def finish(threads, timeout_s):
    """Waits for the threads. Says whether all have ended."""
    for _ in range(int(timeout_s * 10)):
        if aborted.is_set() or not any(thread.is_alive() for thread in threads):
            break
        aborted.wait(0.1)
    return not any(thread.is_alive() for thread in threads)
