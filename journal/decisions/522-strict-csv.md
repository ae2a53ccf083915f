# Strict CSV

## The problem

A load could exit 0 and store other rows than the file had (PR1, PR7, PR8).

## The reader

The `csv` crate never reports a misplaced quote, and does not say which cells were quoted. Checking its output would have taken a second parser, so we keep only
our own. Its writer cannot quote chosen cells either.

Two stray quotes can make well-formed CSV. Refusing every cell of several lines would refuse addresses. So we refuse one only if a later line has enough cells for a row,
and names a place. Quoting all the cells of the row says that it is meant, and our dumps do so.

That first rule was wrong in both directions ([TM1](../bugs/TM1-a-cell-of-two-lines-was-refused.md), [TM2](../bugs/TM2-an-address-was-refused.md), [TM3](../bugs/TM3-ditto-marks-hid-places.md)).
Both readings of such a file are valid, so no rule can be exact. `cli/src/spreadsheet/hidden.rs` now weighs these:

| evidence | what follows |
|---|---|
| Both quotes stand alone in their cells, as ditto marks do | A later line need only name a place. |
| The line break is before the column of the place, and the first line is no row | The place on the last line is the row's own. |
| In a places file, where any text is a name: a comma has a space and a word after it, or the capacity is no number | The line is prose. |

## Rows that are not objects

| option | why not |
|---|---|
| Load a lone column `value` as the whole row | Files that load today would silently get another shape. |
| Mark the column by quoting its name | A spreadsheet drops those quotes when it saves. |
| **Call the column `_value`** | A script that reads `value` from a dump fails, but loudly. |
