def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for template in (
    "{",
    "}",
    "{0} {}",
    "{} {0}",
    "{1}",
    "{} {}",
    "{name}",
    "{0.missing}",
    "{0[5]}",
    "{0[a]}",
    "{!x}",
    "{!}",
    "{0[}",
    "{:q}",
    "{0[0]:q}",
):
    print(template, end=" ")
    attempt(lambda: template.format([1]))
print("unused".format(1, a=2))
