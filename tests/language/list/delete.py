for part in (
    slice(1, 3),
    slice(None, None, 2),
    slice(None, None, -3),
    slice(4, 1),
    slice(None),
    -1,
    0,
    7,
    "a",
):
    items = list(range(7))
    try:
        del items[part]
    except (IndexError, TypeError) as error:
        print(type(error).__name__)
    print(items)
del items[0], items[0], items[-2:]
print(items)
