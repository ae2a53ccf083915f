# A pattern that fails binds nothing, but a guard that fails leaves the names bound.
x = y = "before"
match (1, 2):
    case (x, 3):
        pass
    case (y, 2) if False:
        pass
print(x, y)


class Holder:
    match [1, 2]:
        case [left, right]:
            total = left + right


print(Holder.left, Holder.total)


def jumps():
    for item in [1, [2], 3, 4]:
        try:
            match item:
                case 1:
                    continue
                case [inner]:
                    yield lambda: inner
                case _:
                    break
        finally:
            print("left", item)


print([each() for each in jumps()])
