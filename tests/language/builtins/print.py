def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


print(1, "a", None, sep="")
print("x", "y", sep=None, end=None)
print(end="no newline ")
print("a", "b", sep="\n", end="!\n")
print("flushed", flush=True)
print("two\nlines\n")
print(print("inner"))
print()
attempt(lambda: print(1, sep=1))
attempt(lambda: print(1, colour="red"))
print("unfinished", end="")
print()
