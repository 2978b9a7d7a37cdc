# DuckDB answered a query of a pin from a Python frame

**Found by** a trial of a data team's week on the product, run by a model.

**Showed.** With a frame called `parcels`, `lake."sales@pin-close".parcels` gave that frame's rows if the pin was misspelt, had a dot in its name, or had been asked for too early. A mistyped time broke every later listing on that connection, and a time with a fraction was refused.

**Cause.** After a 404 DuckDB looks for a frame, and remembers the namespace as missing. It lists every namespace that it was ever asked for. It sends a dot as the separator of levels.

**Fix.** Under an `@`, DuckDB's miss is a 400, and a namespace that fails is listed as empty. After the `@`, the separator stands for a dot, and so does a comma, for Trino.

**Test.** `test_duckdb_reads_no_frame_for_a_past_that_is_missing_and_goes_on` and `test_duckdb_reads_a_late_pin_and_names_that_have_dots`.

**Cost.** DuckDB lists no tables in the namespace of a version.

**Left.** A plain name that is missing must get a 404, or no table could be created.
