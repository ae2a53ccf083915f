//! The names that CPython defines for every module. One that Waypoint lacks must be `Unsupported`:
//! a `NameError` could be caught, and the program would silently do something else.

const CPYTHON: &str = "\
    ArithmeticError AssertionError AttributeError BaseException BaseExceptionGroup \
    BlockingIOError BrokenPipeError BufferError BytesWarning ChildProcessError \
    ConnectionAbortedError ConnectionError ConnectionRefusedError ConnectionResetError \
    DeprecationWarning EOFError Ellipsis EncodingWarning EnvironmentError Exception \
    ExceptionGroup FileExistsError FileNotFoundError FloatingPointError FutureWarning \
    GeneratorExit IOError ImportError ImportWarning IndentationError IndexError InterruptedError \
    IsADirectoryError KeyError KeyboardInterrupt LookupError MemoryError ModuleNotFoundError \
    NameError NotADirectoryError NotImplemented NotImplementedError OSError OverflowError \
    PendingDeprecationWarning PermissionError ProcessLookupError RecursionError ReferenceError \
    ResourceWarning RuntimeError RuntimeWarning StopAsyncIteration StopIteration SyntaxError \
    SyntaxWarning SystemError SystemExit TabError TimeoutError TypeError UnboundLocalError \
    UnicodeDecodeError UnicodeEncodeError UnicodeError UnicodeTranslateError UnicodeWarning \
    UserWarning ValueError Warning ZeroDivisionError __build_class__ \
    __builtins__ __cached__ __file__ __import__ __loader__ __package__ __spec__ abs aiter all \
    anext any ascii bin bool breakpoint bytearray bytes callable chr classmethod compile complex \
    copyright credits delattr dict dir divmod enumerate eval exec exit filter float format \
    frozenset getattr globals hasattr hash help hex id input int isinstance issubclass iter len \
    license list locals map max memoryview min next object oct open ord pow print property quit \
    range repr reversed round set setattr slice sorted staticmethod str sum super tuple type \
    vars zip";

/// The prelude defines these, so that a program can mention them. Calling one is `Unsupported`.
pub fn is_refused(name: &str) -> bool {
    "open input breakpoint help aiter anext".split(' ').any(|it| it == name)
}

/// If CPython has this builtin, what to do without it.
pub fn remedy_for_missing(name: &str) -> Option<&'static str> {
    CPYTHON.split(' ').any(|builtin| builtin == name).then_some(match name {
        "open" | "input" => {
            "an agent cannot reach its host: pass data as arguments, or keep it in a table"
        }
        _ => "the language reference lists the builtins that there are",
    })
}
