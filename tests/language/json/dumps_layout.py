import json

value = {"b": [1, {"c": []}], "a": {}}
for options in (
    {"indent": 2},
    {"indent": 0},
    {"indent": "\t", "sort_keys": True},
    {"separators": (",", ":")},
    {"indent": 1, "separators": (";", "=")},
):
    print(json.dumps(value, **options))
print(json.dumps({10: 0, 9: 0}, sort_keys=True))
