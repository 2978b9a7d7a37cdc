# Making release 0.1.0 refuse

[One upgrade of the whole lake](upgrade.md) has since replaced all of this.

Release 0.1.0 destroys a table that it cannot decode, and its upserts erase added columns. It cannot be changed, and the release after it must go on using the same tables.

## Records that it cannot decode

| Option | |
|---|---|
| A plain frame of version 2 | The next release would refuse it too |
| **The form of a segment that carries files, with none** | The one object that 0.1.0 finds too new and the next release reads. It costs 15 bytes |

## Logs that hold them already

| Option | |
|---|---|
| A floor or a bookmark of version 2 | A floor would even stop a purge that has begun, but both shut the next release out |
| Writing those segments again | A segment is written once. A late put could fill a trimmed position, and a bucket's policy may forbid it |
| **A checkpoint after them** | 0.1.0 starts from the hint, reaches the definition and refuses. A vacuum mends a hint that is lost or old |

## Its writers

| Option | |
|---|---|
| A new feature | The next release would be refused too |
| Refusing to add a column under `compatible-with` | It breaks programs that upgraded their writers first, as they were told to. It does nothing for a column that is there already |
| Shutting them out of every table with a key | No upgrade could then go one process at a time |
| **`offsets`, once the table gains a field or reuses a name** | Their error names a feature that the table may never use |

Only the chosen options were built.
