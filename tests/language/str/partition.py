def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for text in ("a=b=c", "=", "abc", "", "a==b"):
    print(text.partition("="), text.rpartition("="))
    print(text.partition("=="))
attempt(lambda: "a".partition(""))
attempt(lambda: "a".rpartition(None))
