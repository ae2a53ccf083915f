"""What an agent can do beyond Python: move, make other agents, talk to them, and use tables.

Agents run on Waypoint's own machine, which has its own module `waypoint`. This one describes that
one to editors and type checkers, and under CPython its functions only say so. To start agents from
Python use `waypoint.client`, and to test them, `waypoint.testing`.

The *waits* are `go`, `travel`, `join`, `receive`, `sleep` and remote calls. All that an agent does
from one wait to the next is a *step*, which is atomic, and whose effects apply exactly once.
"""

import contextlib as _contextlib
import datetime as _datetime
import decimal as _decimal
import typing as _typing
from collections import abc as _abc

__all__ = [
    "AgentFailed", "Cancelled", "Deadlock", "Gone", "Handle", "Moved", "NoSuchResource",
    "InDoubt", "Json", "Reference", "Refusal", "Response", "SqlError",
    "Refused", "Table", "agent", "copy", "go", "here", "me", "move", "now", "places", "randbytes",
    "random", "rebind", "receive", "ref", "resource", "send", "sleep", "sleep_until", "spawn",
    "travel",
]  # fmt: skip

_Value = _typing.TypeVar("_Value")
_Result = _typing.TypeVar("_Result", covariant=True)
_Arguments = _typing.TypeVarTuple("_Arguments")
_Reason = _typing.Literal["full", "retired", "unknown", "too_large"]
_Fields = _abc.Mapping[str, object] | _abc.Sequence[tuple[str, object]] | None
_Headers = _abc.Mapping[str, str] | None
_Isolation = _typing.Literal["serializable", "repeatable read", "read committed"]
_ABSENT = object()


def _only_in_an_agent(name: str) -> RuntimeError:
    return RuntimeError(
        f"{name}() works only in an agent, and this is CPython. Run the file with `waypoint run "
        "FILE.py`, from a test with `cluster.run(FILE)`, or with `waypoint.client.Client.launch`"
    )


# Moving


class Refusal:
    """What `go` returns, at the source, when the agent did not move. It is falsy."""

    place: str
    """The place that refused."""
    reason: _Reason
    """`too_large` means that the agent's state is over the limit, which is 16 MiB by default."""
    permanent: bool
    """Whether trying again is pointless, as it is for every reason but `full`."""

    def __bool__(self) -> _typing.Literal[False]:
        return False


class Refused(Exception):
    """Raised by `travel` when it gives up. It repeats the fields of the last refusal."""

    refusal: Refusal
    place: str
    reason: _Reason
    permanent: bool


def go(place: str) -> _typing.Literal[True] | Refusal:
    """Tries once to move this agent, up to its innermost boundary, to `place`.

    Returns `True` there, or a falsy `Refusal` here, in which case nothing has changed. While the
    outcome is in doubt, as when `place` cannot be reached, it does not return.

    To ignore its result is a compile error. If a refusal needs no handling, use `travel`.
    """
    raise _only_in_an_agent("go")


def travel(place: str, timeout: float | None = None) -> None:
    """Moves this agent to `place`, trying again with backoff while that is full.

    Raises `Refused` on a permanent refusal, or on the first one after `timeout` seconds. No timeout
    ends a hop that is in doubt, so it waits for as long as `place` cannot be reached.
    """
    raise _only_in_an_agent("travel")


def here() -> str:
    """The name of the place where this agent is."""
    raise _only_in_an_agent("here")


def places() -> list[str]:
    """The names of all open places, sorted."""
    raise _only_in_an_agent("places")


# Boundaries and messages


class Cancelled(BaseException):
    """Raised once in each agent, at a wait, when its launch is cancelled or its `main` fails.

    The agent's handlers may hop and wait as usual.
    """


class AgentFailed(Exception):
    """Raised by `Handle.join` when the agent failed."""


class Handle(_typing.Generic[_Result]):
    """An agent, wherever it is. It can be compared, used as a key and sent, within its launch.

    Write `Handle[int]` only in the annotations of functions, which agents never evaluate.
    """

    def cancel(self) -> None:
        """Raises `Cancelled` in the agent, but not in its children. It does not wait.

        It does nothing if the agent has ended. On the handle of `main`, it cancels the launch.
        """
        raise _only_in_an_agent("Handle.cancel")

    def join(self, timeout: float | None = None) -> _Result:
        """Waits for the agent's end, and returns a copy of its value. It may be repeated.

        Raises `AgentFailed` if the agent failed or was cancelled, `Deadlock` if it is the caller,
        and `TimeoutError` if it has not ended after `timeout` seconds.
        """
        raise _only_in_an_agent("Handle.join")


def agent(f: _abc.Callable[[*_Arguments], _Value], /, *args: *_Arguments) -> Handle[_Value]:
    """A boundary: runs `f(*args)` as a new agent, which can leave without its caller.

    It runs like a call, on the caller's objects, until `f` ends or one of its hops succeeds. Only
    then does the caller go on. An uncaught exception fails the new agent, and not the caller.
    """
    raise _only_in_an_agent("agent")


def spawn(f: _abc.Callable[[*_Arguments], _Value], /, *args: *_Arguments) -> Handle[_Value]:
    """Starts `f(*args)` as a new agent at this place, beside its caller. It never waits.

    `f` and `args` are captured at once, by their rules: copied, unless they say otherwise.
    """
    raise _only_in_an_agent("spawn")


def me() -> Handle[_typing.Any]:
    """The handle of this agent, which is the innermost boundary."""
    raise _only_in_an_agent("me")


def send(handle: Handle[object], value: object) -> None:
    """Sends `value` to an agent, wherever it is. It never waits.

    Each message arrives exactly once, and those of one sender in the order in which it sent them.
    """
    raise _only_in_an_agent("send")


def receive(timeout: float | None = None) -> _typing.Any:
    """Waits for this agent's next message.

    Raises `TimeoutError` once the mailbox has confirmed, `timeout` seconds or more later, that it
    is empty. While the mailbox cannot be reached, it waits.
    """
    raise _only_in_an_agent("receive")


# Time and chance


def sleep(seconds: float) -> None:
    """A durable wait: it outlasts any crash."""
    raise _only_in_an_agent("sleep")


def sleep_until(t: float | _datetime.datetime) -> None:
    """A durable wait until `now()` is at least `t`, which may also be a `datetime`."""
    raise _only_in_an_agent("sleep_until")


def now() -> float:
    """The time of day at this place, in seconds since 1970. Until the next wait, each call adds a microsecond."""
    raise _only_in_an_agent("now")


def random() -> float:
    """A float in [0, 1). What a committed step drew never changes."""
    raise _only_in_an_agent("random")


def randbytes(n: int) -> bytes:
    """`n` random bytes. What a committed step drew never changes."""
    raise _only_in_an_agent("randbytes")


# Binding rules


class Moved(Exception):
    """Raised by any use of an object that has left, by `move` or into a `ref`."""


class Deadlock(Exception):
    """Raised by a call to a server that is in the call's own chain, and by `me().join()`."""


class Gone(Exception):
    """Raised by a call to a server that has failed, or was lost."""


class Reference:
    """The class of what `ref` returns. Only method calls pass through it."""


def copy(v: _Value) -> _Value:
    """Marks `v` to be copied when it is captured, as all data is by default, and returns it."""
    raise _only_in_an_agent("copy")


def move(v: _Value) -> _Value:
    """Marks `v` to leave with whoever captures it, and returns it.

    For those who stay, any use of it then raises `Moved`. What it contains follows its own rule.
    Raises `TypeError` for an immutable value, or one that a module's top level made.
    """
    raise _only_in_an_agent("move")


def ref(v: _Value) -> _Value:
    """Moves `v`, at once, into a server at this place, and returns a reference to it.

    A method call on the reference, from anywhere, waits, and returns the method's value or raises
    its exception. One call runs at a time. `r[k]`, `k in r` and `len(r)` are calls too.

    It is typed as `v` is, so that those calls are checked. But attributes, operators and iteration
    do not pass through a `Reference`, and a type checker will not tell you so.
    """
    raise _only_in_an_agent("ref")


# Tables


class NoSuchResource(Exception):
    """Raised when the place has no resource of that name."""


class InDoubt(Exception):
    """Raised by a call that must not be repeated, if it may or may not have had its effect."""


class SqlError(Exception):
    """Raised by a statement or a commit that the database has refused."""

    sqlstate: str


class Json:
    """Marks a statement's parameter as this JSON value, even if it is a `str` or `None`."""

    value: object

    def __init__(self, value: object, /) -> None:
        self.value = value

    def __repr__(self) -> str:
        return f"Json({self.value!r})"


class Response:
    """What an HTTP service has answered. Any status is an answer."""

    status: int
    headers: dict[str, str]
    """Its keys are in lower case, and it finds them in any case."""
    content: bytes
    """The body, decompressed. Reading it raises `ValueError` if that was impossible."""

    @property
    def raw(self) -> bytes:
        """The same as `content`, or else the bytes that could not be decompressed."""
        raise _only_in_an_agent("Response.raw")

    @property
    def text(self) -> str:
        """The content, decoded by the charset that it names if that is known, or else as UTF-8."""
        raise _only_in_an_agent("Response.text")

    def json(self) -> _typing.Any:
        """The content, read as JSON."""
        raise _only_in_an_agent("Response.json")


class Table:
    """A durable, ordered table from `str` keys to JSON values, which are copied in and out.

    The same handle serves a name that the operator has bound to something outside the cluster.
    Every call on that is a wait. After `deadline` seconds, such a call raises `TimeoutError` if it
    has had no effect and never will, or `InDoubt` if a request may have reached the service.
    """

    def get(
        self,
        key: str,
        default: _typing.Any = None,
        params: _Fields = None,
        headers: _Headers = None,
        timeout: float | None = None,
        deadline: float | None = None,
    ) -> _typing.Any:
        """The value of `key`, or `default` if there is no such row. For a service, a `GET`."""
        raise _only_in_an_agent("Table.get")

    def put(
        self,
        key: str,
        value: object = _ABSENT,
        json: object = None,
        data: _Fields | str | bytes = None,
        params: _Fields = None,
        headers: _Headers = None,
        timeout: float | None = None,
        deadline: float | None = None,
    ) -> _typing.Any:
        """Sets the value of `key` to something that `json.dumps` takes. For a service, a `PUT`."""
        raise _only_in_an_agent("Table.put")

    def post(
        self,
        path: str,
        data: _Fields | str | bytes = None,
        json: object = None,
        params: _Fields = None,
        headers: _Headers = None,
        timeout: float | None = None,
        deadline: float | None = None,
    ) -> Response:
        """Sends a `POST` to a service: at most once, or until it is answered if that is idempotent.

        Raises `InDoubt` if its outcome cannot be known.
        """
        raise _only_in_an_agent("Table.post")

    def patch(
        self,
        path: str,
        data: _Fields | str | bytes = None,
        json: object = None,
        params: _Fields = None,
        headers: _Headers = None,
        timeout: float | None = None,
        deadline: float | None = None,
    ) -> Response:
        """Like `post`, for a `PATCH`."""
        raise _only_in_an_agent("Table.patch")

    def add(self, key: str, n: float | _decimal.Decimal) -> _typing.Any:
        """Adds `n` to the row, which counts from 0, and returns the sum."""
        raise _only_in_an_agent("Table.add")

    def delete(
        self,
        key: str,
        json: object = None,
        data: _Fields | str | bytes = None,
        params: _Fields = None,
        headers: _Headers = None,
        timeout: float | None = None,
        deadline: float | None = None,
    ) -> _typing.Any:
        """Deletes the row, if there is one. For a service, a `DELETE`."""
        raise _only_in_an_agent("Table.delete")

    def scan(
        self, prefix: str = "", after: str | None = None, limit: int | None = None
    ) -> list[tuple[str, _typing.Any]]:
        """The rows whose keys begin with `prefix`, in key order, from the first beyond `after`."""
        raise _only_in_an_agent("Table.scan")

    def query(
        self, sql: str, /, *params: object, deadline: float | None = None
    ) -> list[dict[str, _typing.Any]]:
        """The rows that a database gives for a statement with the parameters `$1`, `$2`, …."""
        raise _only_in_an_agent("Table.query")

    def execute(self, sql: str, /, *params: object, deadline: float | None = None) -> int:
        """Like `query`, but returns the number of rows affected."""
        raise _only_in_an_agent("Table.execute")

    def transaction(
        self, isolation: _Isolation = "serializable", deadline: float | None = None
    ) -> _contextlib.AbstractContextManager["Table", None]:
        """A block whose statements commit together, exactly once. It cannot wait for anything else.

        After a conflict or a fault it runs again from its start, which the program cannot observe.
        `deadline` is for the whole block, whose `with` raises the `TimeoutError`.
        """
        raise _only_in_an_agent("Table.transaction")

    def items(
        self, prefix: str = "", after: str | None = None
    ) -> _typing.Iterator[tuple[str, _typing.Any]]:
        """The same rows, read a page at a time, so that they need not fit in memory."""
        raise _only_in_an_agent("Table.items")


def rebind(name: str, decimals: bool = False) -> Table:
    """The table `name` of whichever place the agent is at. Its calls never wait.

    With `decimals`, a number that has a fraction is a `Decimal`, and is stored exactly.

    It is looked up at each call, which raises `NoSuchResource` where the place has none. A module's
    top level may call this, so CPython can import such a module too.
    """
    return Table()


def resource(name: str, decimals: bool = False, at: str | None = None) -> Table:
    """This place's table `name`, for good: after a hop its calls come back here. They always wait.

    Raises `NoSuchResource` if this place has none. With `at`, it is that place's, and is looked up
    at each call, so a module's top level may ask for it too.
    """
    if at is not None:
        return Table()
    raise _only_in_an_agent("resource")
