# The test defines `module` and `NAMES`.

for name in NAMES:
    for use in (repr, list, lambda x: x == x, lambda x: x(), lambda x: x(1), lambda x: {x}, vars):
        try:
            use(getattr(module, name))
        except Exception:
            pass
