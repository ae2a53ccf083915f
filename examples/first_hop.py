"""A first hop: one function that begins at one depot and ends at another.

    waypoint run examples/first_hop.py
"""

from waypoint import here, travel


def main():
    diary = [f"woke at {here()}"]

    # The whole running program moves: its variables, and its place in this loop.
    for depot in ["depot-1", "depot-2"]:
        travel(depot)
        diary.append(f"called at {here()}")

    # Machines may crash at any point above. Each line is still printed exactly once.
    for line in diary:
        print(line)
