from collections import Counter

text = "abracadabra alakazam"
forest = [(count, ch, {ch: ""}) for ch, count in Counter(text).items()]
while len(forest) > 1:
    (m, a, left), (n, b, right), *forest = sorted(forest)
    merged = {ch: bit + code for bit, side in zip("01", (left, right)) for ch, code in side.items()}
    forest.append((m + n, a + b, merged))
[(_, _, codes)] = forest
bits = "".join(map(codes.get, text))
print(codes, len(bits), hex(int(bits, 2)))
letters, pending, decoded = {code: ch for ch, code in codes.items()}, "", ""
for bit in bits:
    pending += bit
    if pending in letters:
        decoded, pending = decoded + letters[pending], ""
print(decoded)
