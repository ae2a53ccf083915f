"""Sees to it that no frozen file system outlives a run, even one that is killed.

Such a file system would keep its node from dying, and so the run's namespaces from ending. So a guard stays outside
them. It is handed each file system before that is frozen, and thaws them all once the run has ended or fallen silent.
"""

import contextlib
import fcntl
import os
import socket
import subprocess
import sys

FITHAW = 0xC0045878
SILENCE_S = 60  # No fault holds for so long.
VARIABLE = "PROMISES_GUARD"


def start_guard():
    """To be called before the namespaces are entered."""
    ours, theirs = socket.socketpair()
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    subprocess.Popen([sys.executable, __file__], stdin=theirs, start_new_session=True, **quiet)
    ours.set_inheritable(True)
    os.environ[VARIABLE] = str(ours.detach())


def guard(root):
    with socket.socket(fileno=os.dup(int(os.environ[VARIABLE]))) as channel:
        socket.send_fds(channel, [b"."], [root])


def thaw(root):
    with contextlib.suppress(OSError):  # It is not frozen.
        fcntl.ioctl(root, FITHAW, 0)
    os.close(root)


def main():
    channel, roots, is_over = socket.socket(fileno=0), [], False
    channel.settimeout(SILENCE_S)
    while not is_over:
        with contextlib.suppress(TimeoutError):
            while received := socket.recv_fds(channel, 1, 1)[1]:
                roots += received
            is_over = True
        while roots:
            thaw(roots.pop())


if __name__ == "__main__":
    main()
