a, b = ValueError("a"), KeyError("b")
try:
    try:
        raise a
    except ValueError:
        try:
            raise b
        except KeyError:
            raise a
except ValueError:
    print(repr(a.__context__), b.__context__)
try:
    try:
        raise b
    except KeyError as same:
        raise same
except KeyError:
    print(b.__context__)
