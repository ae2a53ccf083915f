def run():
    for n in range(4):
        try:
            if n == 0:
                continue
            if n == 1:
                raise ValueError
            if n == 2:
                return "cancelled"
            break
        finally:
            print("finally", n)
            if n in (1, 2):
                continue
    for n in "ab":
        try:
            return n
        finally:
            break
    return "end"


print(run())
