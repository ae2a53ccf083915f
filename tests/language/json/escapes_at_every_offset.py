import json

# Long strings are searched for escapes a word at a time.
for special in ['"', "\\", "\x00", "\x1f", " ", "!", "~", "\x7f", "\x80", "é", "😀"]:
    for ensure_ascii in [True, False]:
        lengths = set()
        for offset in range(20):
            text = "a" * offset + special + "b" * (19 - offset)
            written = json.dumps({text: text}, ensure_ascii=ensure_ascii)
            assert json.loads(written) == {text: text}
            lengths.add(len(written))
        print(ascii(special), ensure_ascii, sorted(lengths))
