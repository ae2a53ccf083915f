from waypoint import AgentFailed, agent


def fail(log):
    try:
        raise KeyError("lost")
    finally:
        log.append("cleaned up")


def main():
    log = []
    try:
        handle = agent(fail, log)
    except KeyError:
        print("unwound into the caller")
    try:
        handle.join()
    except AgentFailed:
        print(log)
