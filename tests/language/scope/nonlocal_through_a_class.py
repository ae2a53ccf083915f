def build(total):
    class Tally:
        nonlocal total
        total += 1

        def add(self, n=total):
            nonlocal total
            total += n

    Tally().add()
    return total, hasattr(Tally, "total")


print(build(1))
