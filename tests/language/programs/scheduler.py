from collections import deque


def worker(name, jobs):
    for job in range(jobs):
        tick = yield f"{name} does {job}"
    return f"{name} ended at {tick}"


def boss():
    return [(yield from worker("first", 1)), (yield from worker("second", 2))]


ready = deque((task, next(task)) for task in (worker("a", 2), boss(), worker("b", 1)))
clock = 0
while ready:
    task, report = ready.popleft()
    clock += 1
    print(clock, report)
    try:
        ready.append((task, task.send(clock)))
    except StopIteration as end:
        print(" ", end.value)
