for low in (-(2**31), -(2**47), -(2**62), -(2**63)):
    print(low // -1, low % -1, divmod(low, -1), low / -1)
    print(-low, abs(low), low - 1, 0 - low, low * low, low**1)
    print(low << 1, low >> 63, ~low, round(low, -1), float(low))
    print(int(str(low)) == low, int(float(low)) == low, f"{low:x}", low.bit_length())
