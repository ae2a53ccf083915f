# Positions far from both ends of text that is not ASCII, while it grows and its prefixes live on.
text = ""
earlier = []
for step in range(12):
    text += f"é{step}€😀" * 20
    earlier.append(text)
    middle = len(text) // 2
    print(text[middle], text[middle : middle + 9 : 2], text.find("€", middle), text.rfind("é", 0, middle))
print([prefix[len(prefix) * 2 // 3] for prefix in earlier])
