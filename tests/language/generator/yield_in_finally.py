def g(fail):
    try:
        yield "body"
        if fail:
            raise ValueError("kept")
        return "value"
    finally:
        yield "cleanup"
        yield "more"


for fail in (False, True):
    run = g(fail)
    print(next(run), next(run), next(run))
    try:
        next(run)
    except (StopIteration, ValueError) as error:
        print(repr(error))
