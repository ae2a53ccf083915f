def version():
    return 1


def call():
    return version()


old = version
for _ in range(2):
    print(call(), old())

    def version():
        return 2


def countdown(n):
    return countdown(n - 1) if n else "original"


first = countdown
countdown = lambda n: "replaced"
print(first(3), first(0))
