def attempt(action):
    try:
        print(repr(action()))
    except Exception as error:
        print(type(error).__name__)


for code in (0, 65, 127, 255, 0x3A9, 0xFFFF, 0x10FFFF):
    print(ascii(chr(code)), ord(chr(code)) == code)
attempt(lambda: chr(-1))
attempt(lambda: chr(0x110000))
attempt(lambda: chr("a"))
attempt(lambda: ord(""))
attempt(lambda: ord("ab"))
attempt(lambda: ord(b"a"))
attempt(lambda: ord(1))
