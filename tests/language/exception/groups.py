import traceback


def failures():
    inner = ExceptionGroup("depot 2", [ValueError("qty"), OSError("disk")])
    return ExceptionGroup("night", [ValueError("sku"), KeyError("lot"), inner])


group = failures()
print(group, repr(group), group.message, group.exceptions, sep="\n")
print(group.split(ValueError), group.subgroup(lambda error: "disk" in str(error)))
print(type(BaseExceptionGroup("plain", [ValueError()])), ExceptionGroup[OSError])

for members in [], [1], [KeyboardInterrupt()], {ValueError()}:
    try:
        ExceptionGroup("bad", members)
    except (TypeError, ValueError) as error:
        print(repr(error))


def handle(error, action):
    try:
        raise error
    except* ValueError as part:
        print("values", repr(part))
        if action == "again":
            raise
        if action == "new":
            raise RuntimeError("gave up") from part
    except* (KeyError, IndexError):
        print("keys")
    finally:
        print("finally")


for make in failures, ValueError, TypeError:
    for action in "none", "again", "new":
        try:
            handle(make(), action)
        except Exception as left:
            print("left", repr(left))

print(*traceback.format_exception(failures()), sep="")
