try:
    try:
        try:
            raise KeyError("first")
        finally:
            raise IndexError("second")
    except KeyError:
        print("not here")
    finally:
        raise ValueError("third")
except ValueError as error:
    while error:
        print(repr(error), error.__cause__)
        error = error.__context__
