def rows(text):
    row, cell, quoted, previous = [], "", False, ""
    for ch in text:
        if ch == '"':
            if not quoted and previous == '"':
                cell += ch
            quoted = not quoted
        elif ch in ",\n" and not quoted:
            row.append(cell)
            cell = ""
            if ch == "\n":
                yield row
                row = []
        else:
            cell += ch
        previous = ch


header, *body = rows('sku,note,n\n1,"a, b",3\n2,"say ""hi""\nagain",\n')
for row in body:
    print(dict(zip(header, row)))
