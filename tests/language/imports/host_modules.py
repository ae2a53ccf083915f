import os
import socket
import threading
import weakref
from subprocess import CalledProcessError, run


class Connection(socket.socket):
    pass


async def never():
    await open("file")


try:
    print(os.path.join("a", "b.txt"), os.path.splitext("a.tar.gz"))
except (CalledProcessError, socket.error):
    run(["false"])

lock, local = threading.Lock(), threading.local()
with lock, threading.RLock():
    local.depth = 1
    print(lock.locked(), lock.acquire(blocking=False), local.depth, threading.current_thread().name)
cache = weakref.WeakValueDictionary(first=Connection)
print(list(cache), weakref.ref(Connection)() is Connection)
