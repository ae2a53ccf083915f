from waypoint import AgentFailed, Moved, agent, go, here, me, move, receive, ref, send, spawn, travel


def use(value):
    try:
        return repr(value)
    except Moved:
        return "moved"


class Stack(list):
    pass


class Box:
    def __init__(self):
        self.items = []

    def itself(self):
        return self

    def fail(self):
        raise KeyError(self.items)


def carry(*values):
    travel("depot-1")
    return [use(value) for value in values]


def handling():
    try:
        raise
    except RuntimeError:
        print("a boundary does not see its caller's exception")
    try:
        1 / 0
    except ZeroDivisionError as error:
        travel("depot-1")
        print(error.__context__)


def delegating():
    def inner():
        travel("depot-2")
        yield here()

    yield from map(str.upper, inner())


def main():
    # A tombstone can be held, stored and sent on.
    stack = move(Stack([1]))
    push, items, holder = stack.append, iter(stack), {"stack": stack}
    print(agent(carry, stack).join(), use(stack), holder["stack"] is stack, len([stack]))
    for attempt in lambda: push(2), lambda: next(items), lambda: bool(stack), lambda: stack == []:
        try:
            attempt()
        except Moved:
            print("Moved")
    print(agent(carry, stack).join())

    # As a key, a moved object does not spoil its dict.
    box = move(Box())
    table = {box: 1, "other": 2}
    send(me(), box)
    print(table["other"], use(box), receive().items)

    try:
        raise ValueError("outside")
    except ValueError:
        agent(handling).join()

    # A server keeps its object, whatever it replies.
    server = ref(Box())
    server.itself().items.append(1)
    print(server.itself().items)
    try:
        server.fail()
    except KeyError as error:
        print(error, server.itself().items)

    # A closure's variable is copied, so the two sides part.
    count = 0

    def bump():
        nonlocal count
        count += 1
        travel("depot-3")
        count += 10
        return count

    print(agent(bump).join(), count, spawn(bump).join(), count)

    generator = delegating()
    print(agent(next, generator).join(), use(generator), here())

    marked = move([1])
    print(go(here()), use(marked), spawn(len, marked).join(), use(marked))

    try:
        agent(lambda: agent(lambda: 1 / 0).join()).join()
    except AgentFailed:
        print("failed")
