class Guard:
    def __enter__(self):
        return self

    def __exit__(self, kind, error, trace):
        print("exit", kind)
        return True


def run():
    for n in range(3):
        with Guard():
            if n == 0:
                continue
            break
    with Guard():
        for n in "ab":
            with Guard():
                return print("returning") or n


print(run())
