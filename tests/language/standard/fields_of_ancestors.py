import inspect


class Schema:
    name = "field"


print([name for each in inspect.getmro(Schema) for name, value in each.__dict__.items() if value == "field"])
print(list(object.__dict__), object.__dict__["__doc__"])
print(hasattr(object.__dict__["__class__"], "hook"), hasattr(int, "__sizeof__"), hasattr(int, "absent"))
