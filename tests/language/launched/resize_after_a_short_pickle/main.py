"""CPython's unpickler has no frames, so its exception holds no view, and the handler may add to the buffer."""

import pickle


def main():
    whole, buffer = pickle.dumps(list(range(50))), bytearray()
    for _ in range(10):
        try:
            return len(pickle.loads(memoryview(buffer)))
        except (EOFError, pickle.UnpicklingError):
            buffer += whole[len(buffer):][:40]


# CPython 3.11 gives: 50
