import os.path
import socket
import not_installed

try:
    import optional
except ImportError:
    pass
