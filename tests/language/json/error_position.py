import json

for text in ('{"a": 1,\n "é": ?}', "[1, 2", "[] x"):
    try:
        json.loads(text)
    except json.JSONDecodeError as error:
        print(error.pos, error.lineno, error.colno, error.doc == text)
