from collections import Counter, defaultdict, deque


class History(deque):
    def __init__(self):
        super().__init__(maxlen=2)


class Votes(Counter):
    def winner(self):
        return self.most_common(1)[0][0]


class Index(defaultdict):
    def __init__(self):
        super().__init__(list)


history, index = History(), Index()
history += "abc"
index["k"].append(1)
print(history, Votes("abb"), Votes("abb").winner(), index)
