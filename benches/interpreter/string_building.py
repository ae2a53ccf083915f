def work():
    size = 0
    for _ in range(60):
        text = ""
        parts = []
        for i in range(10_000):
            text += "item " + str(i) + ", "
            parts.append(f"{i}: value={i * 3};")
        size += len(text) + len("\n".join(parts).upper().split("\n"))
    return size


print(work())
