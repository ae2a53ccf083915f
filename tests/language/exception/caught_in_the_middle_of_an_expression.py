def fail():
    raise KeyError


def risky(n):
    return [1, (2, {3: n or fail()})]


def run():
    results = []
    for n in range(4):
        for m in "a":
            try:
                results.append((m, 10 + len(risky(n % 2))))
            except KeyError:
                results.append(m * 2)
    return results


print(["kept", run(), "too"])
