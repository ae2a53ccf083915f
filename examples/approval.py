"""Counts stock, waits for a person to approve a large difference, and posts it to a service.

    echo '{"place": "depot-0", "http": "https://ledger.example/v1"}' | waypoint resource bind ledger
    echo '{"id": "bolts", "place": "depot-0", "args": ["bolts", 500]}' |
        waypoint launch examples/approval.py --batch counts
    waypoint send counts bolts '{"approved": true}'
"""

from waypoint import InDoubt, here, rebind, receive

DIFFERENCE_MAX = 100

inventory, ledger = rebind("inventory"), rebind("ledger")


def main(sku: str = "bolts", counted: int = 0) -> str:
    difference = counted - inventory.get(sku, 0)
    if difference == 0:
        return "no difference"
    if abs(difference) > DIFFERENCE_MAX:
        print(f"{sku} differs by {difference}, which needs an approval")
        if not receive()["approved"]:
            return "rejected"
    # Others may have changed the row during the wait, so add to it.
    inventory.add(sku, difference)
    try:
        response = ledger.post("/adjustments", json={"at": here(), "sku": sku, "by": difference})
    except InDoubt:
        return "corrected, but look whether the ledger has it"
    return f"corrected, and the ledger answered {response.status}"
