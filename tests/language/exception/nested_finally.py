def run():
    for a in range(2):
        try:
            for b in range(2):
                try:
                    return a, b
                finally:
                    for c in range(2):
                        try:
                            if c:
                                break
                        finally:
                            print("innermost", c)
                    try:
                        raise KeyError
                    except KeyError:
                        print("handled")
        finally:
            print("outer")


print(run())
