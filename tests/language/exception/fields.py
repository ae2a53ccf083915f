print(SystemExit().code, SystemExit(1).code, SystemExit(1, 2).code)
print(OSError(2, "gone").filename, SyntaxError("bad").msg, StopAsyncIteration(1).args)
