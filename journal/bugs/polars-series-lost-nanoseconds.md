# A Polars series in a dict lost its nanoseconds

**Showed.** `append({"at": series})` saved times and durations cut to microseconds, also within structs. The same series in a frame was saved rightly.

**Cause.** pyarrow takes a Polars series for a list of Python's values, and those have no nanoseconds.

**Fix.** A series whose type has nanoseconds, at any depth, goes by Arrow, as its frame does.

**Test.** `test_a_polars_series_in_a_dict_keeps_its_nanoseconds`.

**Cost.** Nanoseconds that the column cannot hold are now refused, as from any other source.
