def leaves_by_return():
    try:
        1 / 0
    except ZeroDivisionError:
        return


leaves_by_return()
for n in range(2):
    try:
        raise KeyError
    except KeyError:
        if n:
            break
        continue
try:
    raise ValueError
except ValueError as error:
    print(error.__context__)
try:
    try:
        raise KeyError("handled")
    except KeyError:
        [][0]
except IndexError as error:
    print(repr(error.__context__))
