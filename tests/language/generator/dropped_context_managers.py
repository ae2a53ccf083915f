import contextlib


@contextlib.contextmanager
def lease(name):
    try:
        yield name
    finally:
        print("released", name)


def entered():
    held = lease("local")
    print(held.__enter__())


print(lease("at once").__enter__())
entered()
with contextlib.ExitStack() as stack:
    stack.enter_context(lease("popped"))
    kept = stack.pop_all()
print("kept")
del kept
with lease("in a block"):
    print("inside")
