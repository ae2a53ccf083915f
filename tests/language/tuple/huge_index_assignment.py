def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


def assign(container, key):
    container[key] = 0


def delete(container, key):
    del container[key]


for container in (1,), "a", b"a", range(1), {1}, [1], 1, None:
    for key in 10**20, 0:
        attempt(lambda: assign(container, key))
        attempt(lambda: delete(container, key))
