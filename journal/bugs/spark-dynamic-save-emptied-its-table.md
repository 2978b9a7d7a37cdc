# Spark's dynamic overwrite by saveAsTable deleted every other partition

**Found by** an independent test of the connectors, run by a model.

**Showed.** A job saved one day's rows with `partitionOverwriteMode=dynamic` and `saveAsTable`. If a column was narrower, in another place or missing, the table then held only that day. The same path passed over the table's property of that name. It also let a frame that was older than a column erase that column and the table's key.

**Cause.** `PendingTable` chose between an overwrite and a replace by the columns alone, before it had the write's options. The replace accepted the option and ignored it.

**Fix.** It chooses once it has the options. A dynamic write is always an overwrite of the table as it stands, so its rows fit or it is refused. A replace minds the property too. If it reads its own table, it may lose only a column that every frame, view and copy on the way has shown it.

**Cost.** A replace is refused if it loses a column through a view or a checkpoint that had left that column out on purpose. The column must be dropped first.

**Test.** `WaysToWriteTest` has five ways to write, by five shapes of frame and by its origins.
