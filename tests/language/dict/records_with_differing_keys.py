records = [{"id": n, "size": n * n} for n in range(5)]
del records[1]["id"]
records[1]["id"] = -1
records[2]["extra"] = True
records[3][7] = "not a string key"
records[4] = {"si" + "ZE".lower(): 16, "id": 4}
for record in records:
    record["size"] += 1
    print(record, record["id"], record.get("extra"), record == {"id": 4, "size": 17})
