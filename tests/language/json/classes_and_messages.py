import json


def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


class Sets(json.JSONEncoder):
    def default(self, value):
        return sorted(value) if isinstance(value, set) else super().default(value)


print(json.dumps({"a": [{2, 1}, {}], 1.5: ()}, cls=Sets, indent=1), json.dumps({2.5: 0, 1: 0}, sort_keys=True))
print(json.JSONDecoder().raw_decode('é [1] x', 2), json.loads('"\t"', strict=False), json.loads("[NaN]", parse_constant=str))
attempt(lambda: json.dumps(object(), cls=Sets))
attempt(lambda: json.dumps(object(), default=lambda value: value))
attempt(lambda: json.loads("[" * 100000))
attempt(lambda: json.loads("1" * 5000))
deep = []
for _ in range(5000):
    deep = [deep]
attempt(lambda: json.dumps(deep))
for text in "", "[1,]", '{"a" 1}', '{"a":1,}', "[1 2", '"a', '"\\', '"é\\q"', '"\\u12x4"', '"\\u1234', '"\n"', "-", "1e", "[{},\n?":
    for options in {}, {"object_hook": print}:
        try:
            json.loads(text, **options)
        except json.JSONDecodeError as error:
            print(error)
