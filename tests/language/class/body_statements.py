class Table:
    print("body runs")
    rows = []
    for i in range(3):
        rows.append(i * i)
    if rows:

        def size(self):
            return len(self.rows)

    try:
        missing
    except NameError:
        note = "caught"
    temporary = 1
    del temporary

    class Row:
        def name(self):
            return type(self).__qualname__

    alias = size


print(Table.i, Table.note, Table().alias(), Table.Row().name(), hasattr(Table, "temporary"))
