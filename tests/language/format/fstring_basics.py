name, width, value = "é", 8, 3.14159
data = {"k": [1, 2]}
print(f"{name} {name!r} {name!a} {name!s:>3}")
print(f"{value:{width}.{width - 6}f}|{value:{'<'}{width}}|")
print(f"{{}} {{{width}}} {data['k'][-1]} { {1: 2}[1] }")
print(f"{width != 3} {1 if width else 2} {(lambda: 5)()} {1, 2}")
print(f"{f'{width:03}':*^7}", f"", f"a{{b}}{1}")
print(rf"\n{width}", f"\t{None}\\")
print(f"{(n := 4)} {n:=5} {[i for i in range(n)]}")
