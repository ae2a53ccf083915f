def outer():
    def inner():
        yield generator.gi_running, generator.gi_suspended

    return inner()


generator = outer()
print(generator.__name__, generator.__qualname__, generator.gi_suspended)
print(next(generator), generator.gi_suspended)
try:
    generator.throw(ValueError, None, 1)
except TypeError:
    print("TypeError", generator.gi_suspended)
