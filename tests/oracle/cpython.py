"""Runs a program under CPython 3.11, the oracle for the agent language.

A program runs as a module named after its file, as it does in Waypoint, and with its own folder on the
import path, so that it can import its siblings.
"""

import os
import signal
import subprocess
import sys

CPU_SECONDS_MAX = 30
# Only a program that waits for ever should meet this, however busy the machine is.
TIMEOUT_SECONDS = 600

RUN_AS_MODULE = """
import os, sys
path = sys.argv[1]
module = type(sys)(os.path.basename(path).removesuffix(".py"))
sys.modules.setdefault(module.__name__, module)
sys.path[0] = os.path.dirname(os.path.abspath(path))
with open(path, encoding="utf-8") as file:
    source = file.read()
if sys.version_info < (3, 11, 7):
    # In a function, CPython 3.11.2 leaves x in `a` after `a, a = x, y`, and 3.11.7 rightly leaves y.
    # Both get `a, a = [x, y]` right.
    import ast
    source = ast.parse(source, path)
    for node in ast.walk(source):
        match node:
            case ast.Assign(targets=[ast.Tuple() | ast.List()], value=ast.Tuple(elts=items)):
                node.value = ast.copy_location(ast.List(items, ast.Load()), node.value)
exec(compile(source, path, "exec"), module.__dict__)
"""


class OracleError(Exception):
    """CPython gave no output that a test could rely on."""


def require_supported_version():
    if sys.version_info[:2] != (3, 11):
        sys.exit(f"The oracle is CPython 3.11, but this is {sys.version.split()[0]}. Run with python3.11.")


def output_of(path):
    """The program's standard output, as bytes.

    It runs with two hash seeds, which exposes most programs that print an address or depend on the order
    of a set of strings.
    """
    output = run_once(path, hash_seed=1)
    if output != run_once(path, hash_seed=2):
        raise OracleError("its output differs from run to run")
    return output


def run_once(path, hash_seed):
    command = [sys.executable, "-B", "-S", "-X", "utf8", "-W", "ignore", "-c", RUN_AS_MODULE, str(path)]
    command = ["sh", "-c", f'ulimit -S -t {CPU_SECONDS_MAX} && exec "$@"', "-", *command]
    environment = dict(os.environ, PYTHONHASHSEED=str(hash_seed))
    try:
        run = subprocess.run(command, capture_output=True, env=environment, timeout=TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        raise OracleError(f"CPython ran for more than {TIMEOUT_SECONDS} seconds") from None
    if run.returncode == -signal.SIGXCPU:
        raise OracleError(f"CPython computed for more than {CPU_SECONDS_MAX} seconds")
    if run.returncode != 0:
        last_lines = run.stderr.decode(errors="replace").splitlines()[-4:]
        raise OracleError("CPython failed:\n" + "\n".join(last_lines))
    return run.stdout
