"""`asyncio`, as it is where no loop runs. Packages ask it whether they are in asynchronous code."""

__getattr__ = _stub_getattr(__name__)
TimeoutError = _find_module("builtins").TimeoutError


class CancelledError(BaseException):
    __module__ = "asyncio.exceptions"


class InvalidStateError(Exception):
    __module__ = "asyncio.exceptions"


def iscoroutinefunction(func: object) -> bool:
    import inspect

    return inspect.iscoroutinefunction(func)


def iscoroutine(obj: object) -> bool:
    import collections.abc
    import types

    return isinstance(obj, (types.CoroutineType, types.GeneratorType, collections.abc.Coroutine))


def isfuture(obj: object) -> bool:
    return hasattr(obj.__class__, "_asyncio_future_blocking") and obj._asyncio_future_blocking is not None


def _get_running_loop() -> None:
    return None


def get_running_loop() -> None:
    raise RuntimeError("no running event loop")


def current_task(loop: None = None) -> None:
    get_running_loop()
