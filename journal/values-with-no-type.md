# What has no value gets no type

**Problem.** `merge_schema` takes a new column's type from its rows, and a type can never be changed. Three kinds of ordinary rows tell none.

| Rows | What happened |
|---|---|
| A new column that is null throughout a file | The command made it text. Later numbers became text too, so the `max` of 9 and 10 was `'9'` |
| A new column of empty lists, or a new field that is always null | Python refused it, though it left a null column out |
| A field that is always `{}` | The error named no column |

**Options.** To guess text gives wrong answers. To refuse stops a load of events at the first empty `tags`. A type that means "unknown" and can be widened to any other is a change of the format, which every engine would have to read.

**Decision.** The core leaves out each new part that has no type, at any depth (`data/src/untyped.rs`), and the command passes it the null type where it used to guess. The part is added by the first write that gives it a value.

**Cost.** Until then `[]` and `{}` are read back as null, so the write warns of them by name. A list that has only nulls is refused, since its length would be lost. `create --from` must give every column a type, so it still makes text of nulls, with a warning, and it refuses `{}` by name.

The warning [later became a refusal](bugs/empty-lists-read-as-null.md).

At first a CSV file's `""` was left out too, since the guess takes blank text for null. That lost a value which 0.3.0 had kept, so such a column is text again.
Python gets the warning through `logging`. With `warnings.warn`, a filter could raise an error from a write that was saved.

An upsert that passes over a null must not keep a value that a rival has put there meanwhile. Its premise already listed such columns, and now lists the paths of fields too.

**Other input, settled with it.**

- pandas' `NaT` and `NA` in rows are nulls, and so is NaN among text, as `to_dict("records")` leaves them. They are looked for only after pyarrow has refused the rows, so other rows pay nothing.
- A geometry in WKB or WKT is stored as its bytes or text, as JSON is. The old error said to cast it, which `import` cannot do. Its coordinate system is not kept, as it never was for GeoParquet files with no Arrow type.
- Two files of parquet-testing, `dict-page-offset-zero` and `int32_with_uuid_logical_type`, have footers that break Parquet's format. The `parquet` crate refuses them, and to read them would take a second decoder of footers. The error now says to write the file again with pyarrow, after which both load.

**Tests.** `api/test_untyped_values.py` and `api/test_foreign_types.py`.
