items = [1]
items.append(items)
table = {"items": items}
table["self"] = table
pair = ([],)
pair[0].append(pair)
print(items, table, pair)
print(items == items, items in items, items[1][1] is items)
shared = [0]
print([shared, shared])
