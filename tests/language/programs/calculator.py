def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def tokens(text):
    for symbol in "+-*/()":
        text = text.replace(symbol, f" {symbol} ")
    return text.split() + [""]


def atom(rest):
    token = rest.pop(0)
    if token == "-":
        return -atom(rest)
    if token != "(":
        return int(token)
    value = expression(rest)
    if rest.pop(0) != ")":
        raise ValueError("unclosed bracket")
    return value


OPERATORS = {
    "+": (1, lambda a, b: a + b),
    "-": (1, lambda a, b: a - b),
    "*": (2, lambda a, b: a * b),
    "/": (2, lambda a, b: a / b),
}


def expression(rest, floor=0):
    value = atom(rest)
    while rest[0] in OPERATORS and OPERATORS[rest[0]][0] > floor:
        power, apply = OPERATORS[rest.pop(0)]
        value = apply(value, expression(rest, power))
    return value


for text in ("1+2*3", "(1+2)*-3", "8-3-2", "7/2/2", "1/(2-2)", "(1", "2*x"):
    attempt(lambda: expression(tokens(text)))
