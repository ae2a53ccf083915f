class Cache:
    def __init__(self, size, load):
        self.size, self.load, self.entries, self.misses = size, load, {}, 0

    def __getitem__(self, key):
        try:
            value = self.entries.pop(key)
        except KeyError:
            self.misses += 1
            value = self.load(key)
        self.entries[key] = value
        if len(self.entries) > self.size:
            del self.entries[next(iter(self.entries))]
        return value


cache = Cache(3, str.upper)
for key in "abcadbeab":
    print(cache[key], *cache.entries, cache.misses)
