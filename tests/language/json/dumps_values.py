import json

for value in (
    None,
    True,
    -1,
    10**30,
    1.0,
    1e16,
    -0.0,
    1e-7,
    "",
    [],
    {},
    (1, [2, ()]),
    {"b": {"a": None}},
    [float("nan"), float("-inf")],
):
    print(json.dumps(value))
print(json.dumps({1: 0, 2.5: 0, False: 0, None: 0, "1": 1}))
