# Keys that a condition names, and names that change hands

## A delete that missed an upsert

`delete("id = 7")` found no row, an upsert of 7 was saved, and then the delete was saved with a later version. The row stayed. That is a serial order, the
delete's first, but nobody who reads the history would accept it, least of all for an erasure. A delete that killed nothing was blind, so nothing checked it.

| Option | Verdict |
|---|---|
| Check every condition against racing upserts by bounds | An upsert of scattered keys has bounds that cover the table, so every delete on a hot table would be refused |
| A second set, of keys looked for, in the request's basis | It would spare an upsert that comes after a delete of an absent key. But it is a second set to detach, fetch and check, for a refusal that the same upsert gets whenever the row exists |
| **Claim the named keys, in the set that upserts use** | Chosen. No change to the format or to the committer, and the outcome no longer depends on whether the row existed |

The options were weighed by reasoning, and only the last was built.

The keys come from the expression and not from its `Filter`, which merges a long `IN` list into ranges. In SQL they come from the optimized plan, where `IN (SELECT ...)`, `EXISTS`,
`USING` and `ON` have all become joins. The join's other side is run a second time to get them. Making each such join an outer one would save that, but would need a rule for each form.
A merge that inserts every row that it does not match already claims those keys, and runs once.

Ranges and other conditions claim nothing, and count as having come first. Rows that are killed by such a condition do not claim their keys either: today a racing upsert
finds the same row, and conflicts over that. If upserts come to read nothing, those keys can join the same set.

## A reused name

Reusing a column's name refused every file from an earlier revision, even one staged while no column had that name. The danger is narrower: values under a name that now means another field.
`former_names` said when a field lost a name but not when it got it, so the definition gained `added_at`. A file whose bounds show the column to be all null passes too. Nested fields and columns
without bounds cannot show that, and are refused if they existed. A test tries every sequence of six adds, drops and renames against a record of all the definitions.
