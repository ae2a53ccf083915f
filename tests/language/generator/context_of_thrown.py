# Which exception becomes the context of one that is thrown into a generator.
def show(where, error):
    print(where, type(error).__name__, type(error.__context__).__name__)


def inner():
    try:
        yield
    except BaseException as error:
        show("inner", error)
        raise


def plain(iterator):
    try:
        yield from iterator
    except BaseException as error:
        show("plain", error)


def handling(iterator):
    try:
        raise KeyError
    except KeyError:
        try:
            yield from iterator
        except BaseException as error:
            show("handling", error)


for outer in plain, handling:
    for source in inner, lambda: [1]:
        for end in lambda it: it.throw(ValueError), lambda it: it.throw(GeneratorExit), lambda it: it.close():
            generator = outer(source())
            next(generator)
            try:
                raise IndexError
            except IndexError:
                try:
                    end(generator)
                except StopIteration:
                    pass
