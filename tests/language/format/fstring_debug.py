x, text = 5, "a"
print(f"{x=}")
print(f"{x = }")
print(f"{text=}")
print(f"{text=!s}")
print(f"{text=:>3}")
print(f"{x + 1=:04d}")
print(f"{x==5=}")
print(f"{text.upper()=!r:6}|")
