class Room:
    def __init__(self, name, swallow=False):
        self.name, self.swallow = name, swallow

    def __enter__(self):
        return self

    def __exit__(self, kind, error, traceback):
        print("exit", self.name, kind and kind.__name__)
        return self.swallow


def leave(how):
    for i in range(2):
        with Room("a"), Room("b", how == "raise"):
            try:
                raise KeyError(i)
            except KeyError as error:
                for _ in "xy":
                    try:
                        return "first"
                    finally:
                        if how == "break":
                            break
                        if how == "continue":
                            continue
                        if how == "raise":
                            raise
                        if how == "return":
                            return [error]
            finally:
                try:
                    error
                except NameError:
                    print("unbound")
    return "end"


def replaced():
    try:
        try:
            return 1
        finally:
            try:
                return 2
            finally:
                print("inner")
    finally:
        try:
            raise
        except RuntimeError:
            print("nothing is being handled")


for how in ["plain", "break", "continue", "raise", "return"]:
    print(how, leave(how))
print(replaced())
