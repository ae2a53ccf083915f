import math

roads = {
    "a": {"b": 7, "c": 9, "f": 14},
    "b": {"c": 10, "d": 15},
    "c": {"d": 11, "f": 2},
    "d": {"e": 6},
    "e": {},
    "f": {"e": 9.5},
    "g": {},
}
distance = dict.fromkeys(roads, math.inf) | {"a": 0}
route = {"a": ["a"]}
waiting = set(roads)
while waiting:
    town = min(waiting, key=lambda t: (distance[t], t))
    waiting.remove(town)
    for other, length in roads[town].items():
        if distance[town] + length < distance[other]:
            distance[other] = distance[town] + length
            route[other] = route[town] + [other]
for town, length in distance.items():
    print(f"{town} {length:>5} {' > '.join(route.get(town, ['unreachable']))}")
