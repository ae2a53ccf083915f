"""A program's files, and which nodes have been given them.

The client has no compiler, so it sends source. A node keeps an upload only for a while, and may
lose it in a restart, so it is sent again whenever a node says `unknown_program`.
"""

import io
import os
import threading
import tokenize
from collections.abc import Iterator, Mapping
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from types import ModuleType

from .directory import Node
from .errors import Invalid
from .nodes import Nodes, Request
from .route import Route
from .values import dump


class Program:
    """The source of a program, by file name. Later changes to the files do not affect it."""

    def __init__(self, main: str, files: Mapping[str, str]) -> None:
        self.main = main
        self.files = dict(files)

    @classmethod
    def from_source(cls, source: str, name: str = "agent.py") -> "Program":
        """A program of one file."""
        return cls(name, {name: source})

    @classmethod
    def from_file(cls, path: str | os.PathLike[str]) -> "Program":
        """The file, and the files and packages beside it that it imports, directly or not."""
        main = Path(path)
        files: dict[str, str] = {}
        wanted = [main]
        while wanted:
            file = wanted.pop()
            if (relative := file.relative_to(main.parent).as_posix()) not in files:
                files[relative] = _read(file)
                for name in filter(str.isidentifier, _imports(files[relative])):
                    wanted.extend(filter(Path.is_file, [main.with_name(f"{name}.py")]))
                    if (main.with_name(name) / "__init__.py").is_file():
                        wanted.extend(main.with_name(name).rglob("*.py"))
        return cls(main.name, files)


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


def _read(file: Path) -> str:
    try:
        # Without translating newlines, so that it has the hash that the `waypoint` command gives.
        return file.read_bytes().decode()
    except OSError as error:
        raise Invalid(f"cannot read {file.absolute()}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise Invalid(f"cannot read {file}: it is not UTF-8 text") from None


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

    def __init__(self, nodes: Nodes, program: Program) -> None:
        body = dump({"main": program.main, "files": program.files})
        self._request = Request("POST", "/v1/sources", body)
        node, uploaded = Route(nodes).call_somewhere(self._request)
        if not uploaded["has_main"]:
            raise Invalid(f"{program.main} has no `main` for an agent to start in", "define one")
        # By node, since two releases may build the same source differently.
        self._names: dict[Node, str] = {node: uploaded["program"]}
        self._turns: dict[Node, threading.Lock] = {}

    def name_at(self, node: Node, route: Route) -> str:
        """Uploads it, unless the node has it. Threads that come meanwhile share the upload."""
        turn = self._turns.setdefault(node, threading.Lock())
        # Not for long, or each thread in the queue would time out in turn at a frozen node.
        has_turn = turn.acquire(timeout=1)
        try:
            name = self._names.get(node)
            if name is None:
                timeout = route.timeout(self._request)
                with route.nodes.send(node, self._request, timeout) as response:
                    name = self._names[node] = str(response.whole()["program"])
            return name
        finally:
            if has_turn:
                turn.release()

    def note_unknown_at(self, node: Node) -> None:
        self._names.pop(node, None)
