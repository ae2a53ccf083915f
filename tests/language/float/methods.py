def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for x in (0.0, 0.75, -3.0, 0.1, 1e20):
    print(x.is_integer(), x.as_integer_ratio(), x.real, x.imag)
attempt(lambda: float("inf").is_integer())
attempt(lambda: float("inf").as_integer_ratio())
attempt(lambda: float("nan").as_integer_ratio())
