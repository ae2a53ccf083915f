import io

for name in "read", "read1", "readinto", "readinto1", "readline", "readlines", "writelines", "__next__":
    method = getattr(io.BytesIO(), name)
    print(method.__name__, method.__qualname__)
