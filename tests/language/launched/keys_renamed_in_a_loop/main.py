"""A loop that renames a dict's keys raises nothing that CPython would not."""

def main():
    stock = {"a": 1, "b": 2, "c": 3}
    try:
        for key in stock:
            stock[key + "x"] = stock.pop(key)
    except RuntimeError:
        return "RuntimeError"
    return stock


# It may be `Unsupported`.
# CPython 3.11 gives: {"ax": 1, "bx": 2, "cx": 3}
