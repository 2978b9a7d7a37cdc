# Adopting Delta, Iceberg and Hive tables in place

`import` took loose Parquet files and refused anything that was a table, so 6 PB could be moved in only by copying it.

## Reading their metadata

| Option | |
|---|---|
| `iceberg` 0.11 | It brings a second arrow |
| `delta_kernel` 0.30 | It builds on our arrow. But it is 178,000 lines with its tests, in a package that has to shrink, and it turns on more features of `parquet` and `object_store`. Its engine does its own I/O, past our retries and `allow_imports`. It was not built, so its size is not measured |
| **Our own readers, over `serde_json`, `apache-avro`, `parquet` and `roaring`** | One new crate in the lock file, `z85`. Only the current state is needed, which is a small part of either specification |

The price is that we must follow both specifications ourselves. Unknown reader features and format versions are refused, and the tests compare with deltalake, PyIceberg and Spark on tables that they wrote.
A Delta checkpoint's rows are turned into JSON, so commits, sidecars and statistics stored as structs have one parser.

## No new kind of file

A new `Location` would have touched manifests, cleanup and every match on it. Instead the files are `imported`, and the definition says how all of a table's imported files are read.

- **Partition values.** Delta and Hive leave them out of the files. A file's bounds could already say "this column is exactly x", so a reader fills a missing column from them. No new field.
- **Renamed columns.** `former_names` nearly served for Delta's physical names. It fails when a column is dropped and its name is used again, as the old files then match the new column. So an adoption lists each field's names in files, and a field with none is null there.
- **Field ids.** Engines go by the ids in a file, so the table takes the source's. Ours begin at 32,768, or a partition field of ours would take the id of the source's next column.
- **Deleted rows** become dead row ids in the same commit, whose writer foresees the ids that its files will get. A second adoption therefore claims to have read every row, so that no append slips in ahead.

## Statistics that say too much

Delta cuts timestamps to milliseconds and text to 32 characters, counts no NaNs, and may pass decimals through floats. Each would skip a file that has a match. So a maximum is raised, and floats and decimals of over 15 digits get no ends.

## Time

100,000 files of ten columns on the `s3` profile, with debug builds of both ends on a machine at a load of 80 to 97 for 32 cores: Iceberg 11.8 s, Delta 24.3 s, and Delta again with nothing new 26.9 s. A Hive folder took 94.8 s, of which 75.9 s were processor time, nearly all on the one task that decoded the footers. Decoded on many tasks, it took 69.2 s, with 93.7 s of processor time at a load of 89. A release build has not been timed.

## Owning

Cleanup deletes by location, and a source that is restored can add a URI that the table had before. The older entry would expire and take the live file with it. Such files are listed and never deleted.
Any writer can commit any definition, so a cleaner with wide credentials could be sent to delete anything. It deletes only in a folder that holds an object naming the table, which also keeps two tables from owning one source.

A review found two ways in which cleanup still deleted a live file. A restore took the whole adoption from its target, and so forgot that list, and the ownership too. And a folder and one of its partitions could each have an owner, as each had its own object.
Now a restore takes only the names of columns, a replace keeps the adoption, and a first claim looks for an owner in every folder that encloses a file, at one GET for each.
