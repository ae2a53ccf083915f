def attempt(function, *arguments):
    try:
        return function(*arguments)
    except Exception as error:
        return type(error).__name__


z = 3 - 4j
print(z, -z, +z, abs(z), z.real, z.imag, z.conjugate(), 1j, -1j, 0j, complex(-0.0, 0), 1e20j + 1.5, bool(0j), [z])
print(z + 1, 2.5 - z, z * z, z / (1 + 2j), 1 / z, z**2, z**-2, True * z, sum([z, z]), format((-8) ** (1 / 3), ".9f"), f"{z**z:.9g}")
for operation in (lambda: z // 2, lambda: z < z, lambda: z / 0, lambda: 0j**-1, lambda: float(z), lambda: pow(z, 2, 3), lambda: (1e200 + 1j) ** 2.5):
    print(attempt(operation))
print([attempt(complex, text) for text in ("1+2j", " (j) ", "-1e-3J", "1_0", "inf-nanj", "1 + 2j", "", "1+2", "1e+j", "++j")])
print(complex(), complex(1, 2), complex(z, z), complex(imag=2), complex(z) is z, attempt(complex, "1", 2), attempt(complex, b"1"))
print(z == complex(3, -4), 2 + 0j == 2, 2**53 + 1 == complex(2**53), hash(z), hash(2.5 + 0j), {2: "two", z: "z"}[2 + 0j], {z: 1}[3.0 - 4j])
print([attempt(format, z, spec) for spec in ("", ">10", "+.2f", ".1e", "g", ".3", "#", "010", "d")], format(1234.5j, ",.1f"))


class Phasor(complex):
    def turned(self):
        return self * 1j


class Convertible:
    def __complex__(self):
        return 1 + 1j


print(Phasor(1, 2).turned(), Phasor("2j"), Phasor(1) == 1, complex(Convertible()), (1).__add__(z), z.__radd__(1))
match z:
    case 3 - 4j:
        print("matched")
