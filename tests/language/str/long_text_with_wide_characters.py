text = "a" * 70 + "é" + "b" * 70 + "😀" + "c" * 70
print(len(text), len(text.encode()), text.index("😀"), text.rindex("b"), text[70], text[-71])
print(text[68:73], text[139:144], text[::71], text[141:69:-71])
print(text[:70].isascii(), text[71:141] == "b" * 70, text.find("c", 150), f"{text[140:]:.3}")
print([i for i in range(len(text)) if text[i] > "z"])
