"""Clients that race to raise one row by conditional writes, and to take from a stock that has a floor."""

import itertools

RIVALS = 3


def keep_bidding(clerks, stop, tag):
    rng, nodes = clerks.rng(f"bidder/{tag}"), clerks.nodes
    place = clerks.places.lasting[0]
    table = f"places/{place}/tables/manifests"

    def transact(role, *operations, **about):
        nodes.ask(
            role,
            clerks.any_node(rng),
            "POST",
            table,
            {"operations": operations},
            place=place,
            **about,
        )

    for serial in itertools.count():
        if stop.wait(0.1 * rng.random()):
            return
        transact("take", {"add": {"key": "stock", "amount": rng.choice([-1, -1, 1]), "min": 0}})
        seen = nodes.ask("view", clerks.any_node(rng), "GET", f"{table}/lot")
        if seen["code"] not in (None, "no_such_row") or stop.wait(0.05 * rng.random()):
            continue
        old = None if seen["code"] else seen["out"][0]
        new = [old[0] + 1 if old else 1, f"{tag}/{serial}"]
        if rng.random() < 0.5:
            headers = {"If-Match": seen["etag"]} if old else {"If-None-Match": "*"}
            nodes.ask(
                "bid",
                clerks.any_node(rng),
                "PUT",
                f"{table}/lot",
                new,
                headers=headers,
                place=place,
                bid=new,
            )
        else:
            receipt = {"add": {"key": f"bid/{new[1]}", "amount": 1}}
            condition = {"check": {"key": "lot"} | ({"equals": old} if old else {"absent": True})}
            transact("bid", receipt, condition, {"put": {"key": "lot", "value": new}}, bid=new)


def judge(events, check, journals):
    winners, possible = {}, set()
    for asked in events["bid"]:
        (price, who), status = asked["bid"], asked["status"]
        has_receipt = f"bid/{who}" in journals.get(asked["place"], ())
        is_sensible = status in (200, 204, 412) or asked["code"] in (
            "silent",
            "busy",
            "unavailable",
            "outcome_unknown",
        )
        check(
            "conditions",
            is_sensible and not (status == 412 and has_receipt),
            f"the bid {who} was answered {asked['out']}",
        )
        if status in (200, 204) or has_receipt:
            check(
                "conditions",
                winners.setdefault(price, who) == who,
                f"{who} and {winners[price]} both won at {price}",
            )
        if status != 412:
            possible.add(price)
    for asked in events["bid"] if journals else ():
        check("conditions", asked["bid"][0] in possible, f"the bid {asked['bid']} lost to nobody")
    for asked in events["take"]:
        if asked["status"] == 200:
            stock = asked["out"][0]["answers"][0]["value"]
            check("conditions", stock >= 0, f"the stock fell to {stock}")
