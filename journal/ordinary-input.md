# Files and values as people have them

**The problem.** Of 31 troubles that users of other formats had reported, or that come of files as people save them, 21 were ours too. The command also read and printed CSV on one thread.

## Read it, or name the cause

A form that can mean one thing is read. One that can mean two is refused, with its line and the option that reads it. [The rules](../spec/files.md) list both.

- **Sniffing the separator was passed over.** A file with semicolons usually has decimal commas too, and in it `1.234` may be a thousand.
- **A line of bare separators stays a row of nulls,** with a warning. Spreadsheets leave such lines, but `scan` prints a row of nulls in the same way, and dropping it would lose a row.
- **A float goes into a `float32` if it keeps its digits,** which was already the rule for text. Rounding every float, as `update` does, would have let `append` change a value in silence.
- **A dict becomes a map in Python, by the table's last known columns.** To turn pyarrow's struct into a map afterwards would confuse a key that is absent with one whose value is null.

174 altered copies of three small files went through `create` and `append`. No append gave a wrong value in silence. `create` still takes a spreadsheet's serial dates for numbers.

## Speed

The reader took a byte at a time and allocated for every value, and `create` read a file four times. Each float was printed again to check its digits.
Now one thread cuts the file into blocks by looking only at quotes and ends of lines, and the others parse them. Guesses of types are merged, so `create` reads twice. A float of up to 15 digits needs no check. Printing is parallel by batch.
The gains have not been timed on an optimised build. JSON is still read, and Parquet still written, on one thread.

## Many partitions in one write

A backfill of 473 MiB over 1,095 partitions grew its process by 1,785 MiB. Each frame left a batch of nine rows in every partition. Their overhead filled the writer's room, so it made thousands of tiny row groups, whose own overhead nothing counted.
Joining tiny batches, and counting 8 KiB for each column of a waiting row group, left 1,129 MiB in a debug build. Such a column now counts for 16 KiB, and fewer slices are split at once where there are many partitions, which left 1,066.
Cutting the room for waiting rows and row groups from 256 MiB each to 192 left 723. Each figure is of one run. The price is more and smaller files from such a write, which was not counted.

## Long texts

A merge of 6,000 documents of 400 KB failed, because DataFusion gathers 8,192 rows into a batch, and a join's whole left side into one. A statement's batches now shrink by the stored length of its tables' rows, and a join works in pieces beyond 2 GiB.
Wider offsets for all text would have had no such estimate to go wrong, but every rule and function that handles text would have had to change.
