# Assigning to `__class__` and `__dict__`, and what cannot be assigned.
class Idle:
    def state(self):
        return "idle"


class Busy:
    def state(self):
        return f"busy with {self.job}"


class Closed:
    __slots__ = ()
    shared = 1


worker = Idle()
worker.job = "a"
worker.__class__ = Busy
print(worker.state(), type(worker).__name__)

shared = {"job": "b"}
other = Busy()
worker.__dict__ = other.__dict__ = shared
other.job = "c"
print(worker.state(), shared)
del worker.__dict__
print(vars(worker), shared)

for target, name, value in [
    (worker, "__class__", int),
    (worker, "__class__", 1),
    (worker, "__dict__", []),
    (Closed(), "shared", 2),
    (Closed(), "__dict__", {}),
    (Idle, "__mro__", ()),
    (Idle, "__dict__", {}),
    (Idle.state, "__name__", 1),
]:
    try:
        setattr(target, name, value)
    except (TypeError, AttributeError) as error:
        print(name, type(error).__name__)
