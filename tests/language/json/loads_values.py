import json

for text in (
    " null ",
    "-0",
    "-0.0",
    "1E2",
    "1.0",
    "123456789012345678901234567890",
    "1e999",
    "[NaN, -Infinity]",
    '{"b":1,"a":[true,{}],"b":2}',
    r'"\u00e9\ud83d\ude00\/\n"',
    b'{"bytes": 1}',
    "\t[\n]\r",
):
    print(ascii(json.loads(text)))
