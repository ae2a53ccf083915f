stock = {"nut": 1}
try:
    for key in stock:
        stock[key.upper()] = stock.pop(key)
except RuntimeError:
    print("RuntimeError", stock)

# Only popitem gives the place back.
for key in stock:
    stock.popitem()
    stock["bolt"] = 2
print(stock)
