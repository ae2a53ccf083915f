class Tags(set):
    def add(self, tag):
        super().add(tag.lower())


tags = Tags()
print(tags)
tags.add("A")
print(tags, "a" in tags, tags == {"a"}, type(tags | {"b"}).__name__)
tags |= {"B"}
print(sorted(tags), type(tags).__name__)
