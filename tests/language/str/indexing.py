def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


text = "aé日😀z"
for i in range(-6, 7):
    attempt(lambda: text[i])
print(text[1:4], text[::-1], text[::2], text[-2::-2], list(reversed(text)))
attempt(lambda: text["0"])
attempt(lambda: text[1.0])
attempt(lambda: text[::0])
