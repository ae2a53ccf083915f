def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for error in (
    ValueError(),
    ValueError("a"),
    ValueError(1),
    ValueError("a", 2),
    ValueError((1,)),
    KeyError("k"),
    KeyError(),
    KeyError(1, 2),
    Exception(ValueError("in")),
    ValueError(None),
):
    print([str(error), repr(error), error.args, f"{error}"])
try:
    {}[(1, "a")]
except KeyError as error:
    print(error.args)
attempt(lambda: ValueError(message="x"))
