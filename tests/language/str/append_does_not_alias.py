text = "a" * 30
kept = []
for piece in "bcd":
    kept.append(text)
    text += piece
print(kept, text)


def grow(s):
    before = s
    s += "!"
    s += s
    return before, s


print(grow(text), text, {text: 1}["a" * 30 + "bcd"])
