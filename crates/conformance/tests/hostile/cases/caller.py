def main(callee, animals, keywords):
    made = {animal: ZOO[animal]() for animal in animals}  # So that one object can be passed twice.
    arguments = [made[animal] for animal in animals]
    named = {keyword: arguments.pop() for keyword in keywords if arguments}
    result = CALLEES[callee](*arguments, **named)
    repr([result, arguments])
    if hasattr(result, "__iter__"):
        list(zip(range(3), result))
