def g():
    while True:
        try:
            yield
        except Exception as error:
            print(repr(error))


run = g()
next(run)
run.throw(ValueError, "text")
run.throw(ValueError, ValueError("made"), None)
run.throw(KeyError, (1, 2))
run.throw(KeyError, None)
run.close()
