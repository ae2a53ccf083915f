error = ValueError("a")
error.detail = {"n": 1}
error.args = ["b", 2]
print(error, error.args, error.detail, error.with_traceback(None) is error)
error.__cause__ = KeyError("k")
print(error.__suppress_context__, error == ValueError("b", 2), error == error)
print(StopIteration().value, StopIteration(1, 2).value)
error.add_note("note")
print(error.__notes__)
