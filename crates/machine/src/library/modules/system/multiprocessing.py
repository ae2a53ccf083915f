"""`multiprocessing`, as far as one process needs it."""

from os import cpu_count
from threading import Lock, RLock

__getattr__ = _stub_getattr(__name__)
