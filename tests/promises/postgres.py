"""A PostgreSQL server inside the run's namespaces, which end it."""

import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import harness

NOBODY = 65_534  # The server refuses to run as root.
URL = "postgresql://postgres@127.0.0.1:5432/postgres"
SETTINGS = [
    "--listen_addresses=127.0.0.1",
    "--unix_socket_directories=",
    "--dynamic_shared_memory_type=mmap",
    "--shared_buffers=16MB",
    "--max_connections=300",
]


def program(name):
    return max(Path("/usr/lib/postgresql").glob(f"*/bin/{name}"), default=name)


class Postgres:
    def __enter__(self):
        self._folder = tempfile.mkdtemp(prefix="waypoint-postgres-")
        os.chown(self._folder, NOBODY, NOBODY)
        options = ["-Ddata", "-Upostgres", "-Atrust", "-EUTF8", "--no-locale", "--no-sync"]
        harness.require(self._start("initdb", *options).wait() == 0, "initdb has failed")
        self._serve()
        return self

    def __exit__(self, *_):
        self._stop()
        shutil.rmtree(self._folder)

    def crash(self):
        """Ends the server with no checkpoint, and returns once it serves again."""
        self._stop()
        self._serve()

    def sql(self, text):
        command = [program("psql"), "--no-psqlrc", "--tuples-only", "--no-align", URL, "-c", text]
        return subprocess.run(command, capture_output=True, text=True, check=True).stdout

    def _start(self, name, *args):
        quiet = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.DEVNULL)
        owner = {"user": NOBODY, "group": NOBODY}
        return harness._start([program(name), *args], cwd=self._folder, **owner, **quiet)

    def _serve(self):
        self._server = self._start("postgres", "-Ddata", *SETTINGS)
        ask = [program("pg_isready"), "-d", URL]
        harness.wait_until(lambda: harness.execute(ask).returncode == 0, "PostgreSQL serves", 120)

    def _stop(self):
        self._server.send_signal(signal.SIGQUIT)
        self._server.wait()
