print(ascii("\a\b\f\v\0\7\101\1011\x41\u00e9\U0001F600"))
print('a' "b" '''c''' """d""", "\q", r"\n\"", R'\\', u"u")
print(b"\x00\101\u1234", rb"\x00", Br'\n', b'a' b"b")
print("one \
line")
print("""two
  "lines" ""\"""")
print('''it's # no comment''')
print(f'''{1
+ 2}''')
