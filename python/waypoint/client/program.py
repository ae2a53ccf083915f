"""A program's files, and which nodes have been given them.

The client has no compiler, so it sends source. It guesses which files the program imports, and names
the others. If the node's build needs one of those, the node asks for it. Each question costs a build, so a
package's modules are sent together, and the process remembers the questions for the program's next upload.

A program with large packages is built on this machine instead, if it can be: see `prebuilt`.

A node keeps an upload only for a while, and may lose it in a restart, so it is sent again whenever a
node says `unknown_program`.
"""

import base64
import hashlib
import io
import os
import site
import sys
import threading
import tokenize
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from types import ModuleType
from typing import Any

from . import prebuilt
from .directory import Node
from .errors import Invalid, Silent
from .forks import keep_from_children
from .nodes import VERSION_16, Nodes, Request
from .route import Route
from .trees import Archive, Folder
from .values import BODY_BYTES_MAX, NAME_BYTES_MAX, dump

# A node may take this long to run a program's top level.
BUILD_TIMEOUT_SECONDS = 30.0
# One byte more than a package's data may have, so no build can take a file that was cut short.
FILE_BYTES_MAX = (48 << 20) + 1
# Guesses only save round trips, so they must leave room in a request for what is really needed.
GUESSED_FILES_MAX = 4096
GUESSED_BYTES_MAX = 4 << 20
GUESSED_PACKAGES_BYTES_MAX = 16 << 20
BUILDS_REMEMBERED_MAX = 256
# A program that needs more than this of installed packages is better built on this machine.
SENT_PACKAGES_BYTES_MAX = 64 << 10

# By `Program._key`: what nodes have asked for, in order. The files themselves are read afresh.
_questions: dict[int, list[dict[str, Any]]] = {}


class _Directory:
    """A directory in which imports are looked for. It is read only as far as nodes ask for it."""

    def __init__(self, path: Path) -> None:
        self.path = path.absolute()
        self._tree = Archive.at(self.path) or Folder(self.path)
        self._contents: dict[str, str] = {}
        # The path of a directory ends with a slash.
        self._unsent: set[str] = set()
        self._listed: dict[str, list[str]] = {}
        # Unsent files that go with a request all the same, while there is room.
        self._guessed: dict[str, str] = {}
        self._room_for_guesses = GUESSED_PACKAGES_BYTES_MAX
        self.start_afresh()
        keep_from_children(self)
        self._list("")

    def start_afresh(self) -> None:
        self._lock = threading.Lock()

    def describe(self) -> dict[str, object]:
        with self._lock:
            contents = dict(sorted((self._guessed | self._contents).items()))
            return {"contents": contents, "unsent": sorted(self._unsent.difference(contents))}

    def size(self) -> int:
        with self._lock:
            return sum(map(len, (self._guessed | self._contents).values()))

    def stop_guessing(self) -> None:
        with self._lock:
            self._guessed, self._room_for_guesses = {}, 0

    def fetch(self, wanted: list[str]) -> None:
        with self._lock:
            # Only paths that were offered are read, whatever the node asks for.
            paths = sorted(self._unsent.intersection(wanted))
            for path in paths:
                if path.endswith("/"):
                    self._list(path)
                else:
                    self._contents[path] = self._encode(path)
                self._unsent.remove(path)
            for path in paths:
                if path.endswith("/__init__.py"):
                    self._guess_modules(path.removesuffix("__init__.py"))

    def _guess_modules(self, package: str) -> None:
        """Reads the modules of a package whose `__init__.py` is needed, from the top down."""
        waiting = deque([package])
        for _ in range(GUESSED_FILES_MAX):
            if not waiting or self._room_for_guesses <= 0:
                return
            path = waiting.popleft()
            if path.endswith("/") and not path.endswith(("/tests/", "/__pycache__/")):
                if path in self._unsent:
                    self._list(path)
                    self._unsent.remove(path)
                waiting.extend(self._listed[path])
            elif path.endswith(".py") and path in self._unsent and path not in self._guessed:
                with suppress(Invalid):
                    self._guessed[path] = self._encode(path)
                    self._room_for_guesses -= len(self._guessed[path])

    def _encode(self, path: str) -> str:
        try:
            return base64.b64encode(self._tree.read(path, FILE_BYTES_MAX)).decode()
        except OSError as error:
            raise Invalid(f"cannot read {self.path / path}: {error.strerror or error}") from None

    def _list(self, prefix: str) -> None:
        listed = self._listed[prefix] = list(filter(_is_utf_8, self._tree.paths_in(prefix)))
        self._unsent.update(listed)
        if prefix and not listed:
            # A node knows of a directory only by a path in it, and ships nothing of this name.
            self._unsent.add(f"{prefix}__pycache__/")


def _is_utf_8(name: str) -> bool:
    return not any("\ud800" <= character <= "\udfff" for character in name)


def _installed() -> list[Path]:
    """Where this interpreter finds packages, and then where the active virtual environment does."""
    named = os.environ.get("PYTHONPATH", "").split(os.pathsep)
    own = [*filter(None, named), site.getusersitepackages(), *site.getsitepackages()]
    # `sys.path` leaves out those that the interpreter was told to ignore.
    roots = [Path(each) for each in map(os.path.abspath, own) if each in sys.path]
    if environment := os.environ.get("VIRTUAL_ENV"):
        roots += sorted(Path(environment).absolute().glob("lib/*/site-packages"))
    directories: list[Path] = []
    for packages in roots:
        directories.append(packages)
        for file in sorted(packages.glob("*.pth")):
            with suppress(OSError, ValueError):
                lines = map(str.rstrip, file.read_text("utf-8").split("\n"))
                directories += [packages / line for line in lines if line]
    return [each for each in dict.fromkeys(directories) if os.path.isdir(each) or Archive.at(each)]


class Program:
    """The source of a program, by file name. Later changes to those files do not affect it.

    A file that only the build finds, such as a package's data, is read at the first launch.
    """

    def __init__(self, main: str, files: Mapping[str, str]) -> None:
        self.main = main
        self.files = dict(files)
        self._beside: _Directory | None = None
        self._import_paths = [_Directory(path) for path in _installed()]
        self._searches: dict[str, bool] = {}
        self._has_recalled = False
        # By its limits, and whether it is for older nodes: the program as it was built here, or `None` if nodes must build it.
        self._prebuilt: dict[tuple[bytes, bool], bytes | None] = {}

    @classmethod
    def from_source(cls, source: str, name: str = "agent.py") -> "Program":
        """A program of one file."""
        return cls(name, {name: source})

    @classmethod
    def from_file(cls, path: str | os.PathLike[str]) -> "Program":
        """The file, and the files and packages beside it that it imports, directly or not."""
        # As in CPython, the imports of a symbolic link are looked for beside its target.
        # A link to a pipe, such as /dev/stdin, has no target that could be opened.
        target = os.path.realpath(path)
        main = Path(target if os.path.islink(path) and os.path.exists(target) else path)
        files: dict[str, str] = {}
        wanted, size = [main], 0
        while wanted and len(files) < GUESSED_FILES_MAX:
            file = wanted.pop()
            if (relative := file.relative_to(main.parent).as_posix()) not in files:
                try:
                    # Without translating newlines, so that the `waypoint` command gives the same hash.
                    source, name_size = file.read_bytes().decode(), len(relative.encode())
                except (OSError, UnicodeError) as error:
                    # The node will ask for any file that the build needs, and take it as bytes.
                    if file == main and isinstance(error, OSError):
                        raise Invalid(f"cannot read {file.absolute()}: {error.strerror}") from None
                    continue
                size += len(source)
                if file != main and (size > GUESSED_BYTES_MAX or name_size > NAME_BYTES_MAX):
                    continue
                files[relative] = source
                for name in filter(str.isidentifier, _imports(source)):
                    wanted.extend(filter(Path.is_file, [main.with_name(f"{name}.py")]))
                    if (main.with_name(name) / "__init__.py").is_file():
                        wanted.extend(filter(Path.is_file, main.with_name(name).rglob("*.py")))
        program = cls(main.name, files)
        program._beside = _Directory(main.parent)
        return program

    def _directories(self) -> list[_Directory]:
        return [each for each in [self._beside, *self._import_paths] if each]

    def _key(self) -> int:
        return hash((self.main, *self.files.items(), *(each.path for each in self._directories())))

    def _recall(self) -> None:
        """Answers in advance what nodes asked about the same source before."""
        if not self._has_recalled:
            # A file that can no longer be read may no longer be needed.
            with suppress(Invalid):
                for incomplete in _questions.get(self._key(), [])[:]:
                    self._answer(incomplete)
            self._has_recalled = True

    def _request(self, limits: Mapping[str, object], has_older_nodes: Callable[[], bool]) -> Request:
        is_large = sum(each.size() for each in self._import_paths) > SENT_PACKAGES_BYTES_MAX
        is_large |= sum(each.size() for each in self._directories()) > BODY_BYTES_MAX // 2
        if is_large or self._prebuilt:
            key = (dump(limits), has_older_nodes())
            if is_large and key not in self._prebuilt:
                beside = self._beside.path if self._beside else None
                paths = [each.path for each in self._import_paths]
                built = prebuilt.build(self.main, self.files, beside, paths, limits, key[1])
                self._prebuilt.setdefault(key, built)
            if built := self._prebuilt.get(key):
                return Request("POST", "/v1/programs", built)
        if len(body := self._body(limits)) > BODY_BYTES_MAX:
            for directory in self._directories():
                directory.stop_guessing()
            body = self._body(limits)
        return Request("POST", "/v1/sources", body)

    def _body(self, limits: Mapping[str, object]) -> bytes:
        fields = {
            "main": self.main,
            "files": self.files,
            "beside": self._beside.describe() if self._beside else {},
            "import_paths": [directory.describe() for directory in self._import_paths],
            "searches": dict(self._searches),
            "limits": limits,
        }
        return dump(fields)

    def _fetch(self, incomplete: dict[str, Any]) -> None:
        self._answer(incomplete)
        if len(_questions) > BUILDS_REMEMBERED_MAX:
            _questions.clear()
        if incomplete not in (asked := _questions.setdefault(self._key(), [])):
            asked.append(incomplete)

    def _answer(self, incomplete: dict[str, Any]) -> None:
        for directory, paths in zip([self._beside, *self._import_paths], incomplete["wanted"]):
            if directory is not None:
                directory.fetch(paths)
        for search in incomplete["searches"]:
            directory_name, _, module = search.rpartition("/")
            self._searches[search] = self._is_also_in(directory_name, module)

    def _is_also_in(self, entry: str, module: str) -> bool:
        """Whether a directory or zip file in `sys.path` has the module, and is not searched anyway."""
        searched = [each.path for each in self._directories()]
        directory = os.path.join(self._beside.path if self._beside else "", entry)
        with suppress(OSError, ValueError):
            if os.path.realpath(directory) not in map(os.path.realpath, searched):
                tree = Archive.at(Path(directory)) or Folder(Path(directory))
                names = set(tree.paths_in(""))
                return (
                    not names.isdisjoint([f"{module}.py", f"{module}.pyc"])
                    or any(name.startswith(f"{module}.") and name.endswith(".so") for name in names)
                    or any(tree.paths_in(f"{module}/"))
                )
        return False


ProgramLike = Program | str | os.PathLike[str] | ModuleType
"""A program, the path of its main file, or that file as an imported module."""


def as_program(program: ProgramLike) -> Program:
    if isinstance(program, Program):
        return program
    if isinstance(program, ModuleType):
        return Program.from_file(program.__file__ or program.__name__)
    if not isinstance(program, str | os.PathLike):
        raise Invalid(f"{program!r} is not a program", "give its file's path, or its module")
    if "\n" in str(program):
        raise Invalid("a str names a program's file", "for source, use `Program.from_source`")
    return Program.from_file(program)


def _imports(source: str) -> Iterator[str]:
    for words in _clauses(source):
        if words[:1] == ["from"]:
            yield from words[1:2]
        elif words[:1] == ["import"]:
            yield from (name for before, name in pairwise(words) if before in ("import", ","))


def _clauses(source: str) -> Iterator[list[str]]:
    """The tokens between the points at which a statement may begin.

    `ast.parse` would be simpler, but in CPython 3.11 it can fail if two threads call it at once.
    """
    lines = io.StringIO(source.removeprefix("\ufeff"), newline=None)
    words: list[str] = []
    # The node's compiler will say what is wrong.
    with suppress(tokenize.TokenError, SyntaxError, ValueError):
        for token in tokenize.generate_tokens(lines.readline):
            if token.type == tokenize.NEWLINE or token.string in (";", ":"):
                yield words
                words = []
            elif token.type in (tokenize.NAME, tokenize.OP):
                words.append(token.string)


class Upload:
    """A program that a node has accepted. Threads may share it."""

    def __init__(self, nodes: Nodes, program: Program, limits: Mapping[str, object]) -> None:
        self._program = program
        self._limits = limits
        self._route = Route(
            nodes, first_timeout=BUILD_TIMEOUT_SECONDS, timeout_max=BUILD_TIMEOUT_SECONDS
        )
        self._format: int | None = None
        program._recall()
        while True:
            request = program._request(limits, self._has_older_nodes)
            answers = self._answers_to(request)
            known = [each for each in list(answers.items()) if each[0] in nodes.map_cache.nodes]
            try:
                node, uploaded = known[0] if known else self._route.call_somewhere(request)
            except Invalid:
                if request.path != "/v1/programs":
                    raise
                # The binary may be of a later release than the node.
                program._prebuilt[dump(limits), self._has_older_nodes()] = None
                continue
            answers[node] = uploaded
            if "wanted" not in uploaded:
                break
            program._fetch(uploaded)
        if not uploaded["has_main"]:
            raise Invalid(f"{program.main} has no `main` for an agent to start in", "define one")
        self.first_node = node
        # By node, since two releases may build the same source differently.
        self._names: dict[Node, str] = {node: uploaded["program"]}
        self._turns: dict[Node, threading.Lock] = {}

    def name_at(self, node: Node) -> str:
        """Uploads it, unless the node has it. Threads that come meanwhile share the upload."""
        turn = self._turns.setdefault(node, threading.Lock())
        while not turn.acquire(timeout=1):
            # Otherwise each thread in the queue would time out in turn at a frozen node.
            if not self._route.nodes.seems_alive(node):
                raise Silent(f"{node.name} did not take the program")
        try:
            while (name := self._names.get(node)) is None:
                uploaded = self._send(node)
                if "wanted" in uploaded:
                    self._program._fetch(uploaded)
                else:
                    self._names[node] = str(uploaded["program"])
            return name
        finally:
            turn.release()

    def _has_older_nodes(self) -> bool:
        """Whether the cluster may have nodes of release 0.4, which a build must know. Only a map that says so can be too old."""
        if self._format is None:
            nodes = self._route.nodes
            if nodes.map_cache.cluster_version < VERSION_16:
                nodes.adopt(Route(nodes).call(Request("GET", "/v1/map")))
            self._format = nodes.map_cache.cluster_version
        return self._format < VERSION_16

    def _send(self, node: Node) -> Any:
        request = self._program._request(self._limits, self._has_older_nodes)
        answers = self._answers_to(request)
        if (answer := answers.get(node)) is None:
            with self._route.nodes.send(node, request, self._route.timeout(request)) as response:
                answer = answers[node] = response.whole()
        return answer

    def _answers_to(self, request: Request) -> dict[Node, Any]:
        """A build depends only on its request and the cluster's format, so a node need not do the same one again."""
        builds = self._route.nodes.builds
        if len(builds) > BUILDS_REMEMBERED_MAX:
            builds.clear()
        key = hashlib.sha256(request.body).digest(), self._route.nodes.map_cache.cluster_version
        return builds.setdefault(key, {})

    def note_unknown_at(self, node: Node) -> None:
        self._answers_to(self._program._request(self._limits, self._has_older_nodes)).pop(node, None)
        self._names.pop(node, None)
