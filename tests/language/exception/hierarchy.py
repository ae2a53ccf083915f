bases = (Exception, ArithmeticError, LookupError, ValueError, RuntimeError, NameError, OSError)
for kind in (
    ZeroDivisionError,
    OverflowError,
    KeyError,
    IndexError,
    UnicodeError,
    RecursionError,
    NotImplementedError,
    UnboundLocalError,
    TimeoutError,
    StopIteration,
    AssertionError,
    AttributeError,
    TypeError,
    ImportError,
    MemoryError,
    SystemExit,
    GeneratorExit,
):
    print(kind, [base.__name__ for base in bases if issubclass(kind, base)])
