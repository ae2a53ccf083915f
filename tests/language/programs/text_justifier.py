def justify(words, width):
    line = []
    for word in words:
        if len(" ".join(line + [word])) > width:
            gaps = len(line) - 1 or 1
            each, extra = divmod(width - sum(map(len, line)), gaps)
            yield "".join(w + " " * (each + (i < extra)) * (i < gaps) for i, w in enumerate(line))
            line = []
        line.append(word)
    yield " ".join(line).ljust(width)


text = (
    "A program that moves carries its stack along, and carries on wherever it lands, uninterruptedly as ever."
)
for line in justify(text.split(), 18):
    print(f"|{line}|")
