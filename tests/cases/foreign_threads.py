#!/usr/bin/env python3
"""A process forks after a thread of a C library has used the Python client. Arguments name the cases to run."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "kit"))

from harness import execute, main, require, succeeded
from stage import Stage, run_cases

WORKER = """
#include <pthread.h>
#include <unistd.h>

static void *work(void *callback) {
    ((void (*)(void))callback)();
    for (;;) pause();
}

void start(void *callback) {
    pthread_t thread;
    pthread_create(&thread, 0, work, callback);
}
"""
FORKER = """
import ctypes, os, signal, sys, threading, time
from waypoint.client import Client

client, has_asked = Client(sys.argv[1]), threading.Event()

def ask():
    client.tables()
    has_asked.set()

if sys.argv[2] == "from C":
    ctypes.CDLL("./worker.so").start(callback := ctypes.CFUNCTYPE(None)(ask))
else:
    threading.Thread(target=lambda: (ask(), time.sleep(60)), daemon=True).start()
has_asked.wait()
time.sleep(1)
signal.alarm(15)
os.fork()
os._exit(0)
"""


def forks(thread):
    with Stage(1, 1) as stage:
        (stage.folder / "worker.c").write_text(WORKER)
        succeeded(execute(["cc", "-shared", "-fPIC", "-o", "worker.so", "worker.c"], cwd=stage.folder))
        paths = {"PYTHONPATH": os.fspath(Path(__file__).resolve().parents[2] / "python")}
        command = [sys.executable, "-Bc", FORKER, stage._config, thread]
        done = execute(command, cwd=stage.folder, env=paths, timeout_s=60)
        require(done.returncode != -14, "the fork has not returned after 15 s, beside an idle thread")
        succeeded(done)
        return "the fork returns"


CASES = {
    "fork": lambda: forks("from C"),
    "fork-control": lambda: forks("from Python"),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
