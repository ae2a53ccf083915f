# `yield from` gives the arguments of `throw` to the iterator's own method, just as they came.
class Catcher:
    def __iter__(self):
        return self

    def __next__(self):
        return 1

    def throw(self, *arguments):
        print("throw", arguments)
        if arguments[0] == "stop":
            raise StopIteration("stopped")
        return 2


def delegate():
    print((yield from Catcher()))
    yield 3


generator = delegate()
next(generator)
for arguments in (ValueError,), (ValueError(1),), (ValueError, 2), (123,), ("stop",):
    print(generator.throw(*arguments))

for end in lambda it: it.close(), lambda it: it.throw(GeneratorExit):
    generator = delegate()
    next(generator)
    try:
        print(end(generator))
    except GeneratorExit:
        print("GeneratorExit")
