class Managed:
    def __init__(self, run):
        self.run = run

    def __enter__(self):
        return next(self.run)

    def __exit__(self, kind, error, trace):
        try:
            self.run.throw(error) if error else next(self.run)
        except StopIteration:
            return True


def transaction():
    try:
        yield "open"
    except KeyError:
        print("rolled back")
    else:
        print("committed")


with Managed(transaction()) as state:
    print(state)
with Managed(transaction()):
    raise KeyError
