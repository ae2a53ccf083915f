# Strict CSV

## The problem

A load could exit 0 and store other rows than the file had (PR1, PR7, PR8).

## The reader

The `csv` crate never reports a misplaced quote, and does not say which cells were quoted. Checking its output would have taken a second parser, so we keep only
our own. Its writer cannot quote chosen cells either.

Two stray quotes can make well-formed CSV. Refusing every cell of several lines would refuse addresses. So we refuse one only if a later line has enough cells for a row,
and names a place. Quoting all the cells of the row says that it is meant, and our dumps do so.

That first rule was wrong in both directions ([TM1](../bugs/TM1-a-cell-of-two-lines-was-refused.md), [TM2](../bugs/TM2-an-address-was-refused.md), [TM3](../bugs/TM3-ditto-marks-hid-places.md)).
Both readings of such a file are valid, so no rule can be exact. Our second try split raw lines at every separator, and so was misled by a row's other quoted cells
([TR11](../bugs/TR11-two-long-cells-were-refused.md), [TR12](../bugs/TR12-ditto-marks-beside-a-quoted-comma.md)). `cli/src/spreadsheet/hidden.rs` now splits only the suspect cells, and weighs these:

| evidence | what follows |
|---|---|
| Both quotes stand alone in their cells, as ditto marks do | A later line need only name a place. |
| A later line has the row's own place, and the first line is no row | It is not another row. |
| In a places file, where any text is a name: a comma has a space and a word after it, or the capacity is no number | The line is prose. |
| There too: the lines are ragged | Only a line with a capacity is a row. |

## Rows that are not objects

| option | why not |
|---|---|
| Load a lone column `value` as the whole row | Files that load today would silently get another shape. |
| Mark the column by quoting its name | A spreadsheet drops those quotes when it saves. |
| **Call the column `_value`** | A script that reads `value` from a dump fails, but loudly. |
