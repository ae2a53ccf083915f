"""The order in which launches leave a client that has more than the cluster takes."""

from waypoint.client.launches import RUN_MAX, _Pending, _Rota


def test_places_take_turns_and_keep_their_order() -> None:
    many = [_Pending(str(number), "hub", b"") for number in range(2 * RUN_MAX + 1)]
    few = [_Pending(id, id[0], b"") for id in ("a1", "b1", "a2")]
    rota = _Rota()
    rota.extend([many[0], *few, *many[1:]])
    taken = []
    while rota:
        taken.append(rota.popleft())
    assert taken == [*many[:RUN_MAX], few[0], few[2], few[1], *many[RUN_MAX:]]
