def memoised(function):
    known = {}

    def wrapper(*args):
        if args not in known:
            known[args] = function(*args)
        return known[args]

    return wrapper


ITEMS = [("rope", 3, 4), ("lamp", 4, 5), ("map", 1, 3), ("tent", 6, 9), ("pan", 2, 2)]


@memoised
def best(index, room):
    if index == len(ITEMS):
        return 0, ()
    name, weight, worth = ITEMS[index]
    if weight > room:
        return best(index + 1, room)
    value, names = best(index + 1, room - weight)
    return max(best(index + 1, room), (value + worth, (name, *names)))


print(best(0, 10), best(0, 5))
