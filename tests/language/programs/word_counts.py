from collections import Counter, defaultdict

TEXT = """The van left the depot. The depot, empty, waited;
a van came back, and the VAN was full!"""
lines_of = defaultdict(set)
counts = Counter()
for number, line in enumerate(TEXT.splitlines(), 1):
    words = [word.strip(".,;!").lower() for word in line.split()]
    counts.update(words)
    for word in words:
        lines_of[word].add(number)
for word, count in counts.most_common(5):
    print(word.ljust(6), "#" * count, sorted(lines_of[word]), f"{count / counts.total():.1%}")
