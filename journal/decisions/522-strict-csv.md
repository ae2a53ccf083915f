# Strict CSV

## The problem

A load could exit 0 and store other rows than the file had (PR1, PR7, PR8).

## The reader

The `csv` crate never reports a misplaced quote, and does not say which cells were quoted. Checking its output would have taken a second parser, so we keep only
our own. Its writer cannot quote chosen cells either.

Two stray quotes can make well-formed CSV. Refusing every cell of several lines would refuse addresses. So we refuse one only if a later line has enough cells for a row,
and names a place. Quoting all the cells of the row says that it is meant, and our dumps do so.

## Rows that are not objects

| option | why not |
|---|---|
| Load a lone column `value` as the whole row | Files that load today would silently get another shape. |
| Mark the column by quoting its name | A spreadsheet drops those quotes when it saves. |
| **Call the column `_value`** | A script that reads `value` from a dump fails, but loudly. |
