nan = float("nan")
print(nan == nan, nan != nan, nan < 1, nan >= 1, not nan <= 1, bool(nan))
print(max(nan, 1), max(1, nan), min(nan, 1), min(1, nan))
print(0.0 == -0.0, bool(-0.0), abs(-0.0), -0.0 + 0.0, -0.0 - 0.0, 0 * -1.0)
print(max(0.0, -0.0), min(-0.0, 0.0), {0.0: 1, -0.0: 2}, sum([-0.0]))
if not nan < 0:
    print("not less")
if nan >= 0:
    print("wrong")
