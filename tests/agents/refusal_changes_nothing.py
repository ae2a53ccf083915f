from waypoint import Refusal, Refused, agent, go, here, move, travel


def attempt(cargo):
    refusal = go("nowhere")
    print(bool(refusal), isinstance(refusal, Refusal), refusal.place, refusal.reason, refusal.permanent)
    cargo.append(here())


def main():
    cargo = move([])
    agent(attempt, cargo).join()
    print(cargo)
    try:
        travel("nowhere")
    except Refused as error:
        print(error.reason)
    print(go(here()))
