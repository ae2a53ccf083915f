import json

for text in ('"\\/', "\b\f\n\r\t", "\0\x1f\x7f", "é日", "😀", "'<>&"):
    print(json.dumps(text), ascii(json.dumps({text: 1}, ensure_ascii=False)))
    assert json.loads(json.dumps(text)) == text
