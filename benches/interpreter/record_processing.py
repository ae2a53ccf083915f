def work():
    regions = ["north", "south", "east", "west"]
    records = [
        {"id": i, "region": regions[i % 4], "amount": i * 37 % 1000, "name": f"user{i}"}
        for i in range(50_000)
    ]
    result = 0
    for limit in range(0, 1000, 40):
        totals = {}
        kept = []
        for record in records:
            if record["amount"] >= limit and record["region"] != "west":
                totals[record["region"]] = totals.get(record["region"], 0) + record["amount"]
                kept.append({"id": record["id"], "score": record["amount"] * 2})
        kept.sort(key=lambda row: row["score"])
        result += sum(totals.values()) + kept[0]["id"]
    return result


print(work())
