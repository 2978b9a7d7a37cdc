# A malformed array raised a panic, ended the process, or had other memory saved

**Showed.** A `PanicException` at a struct with a null in a member that its own type calls required, inside a dictionary, run ends or a list view. pyarrow builds one without complaint.
An offset, key or view that pointed beyond its buffer raised one too, or ended the process, or had the bytes beyond saved as its text.
One sound array ended the process as well: a part whose view of a null pointed nowhere, which Arrow allows.

**Cause.** Arrays from other libraries arrive unchecked. Arrow follows their offsets, and holds a struct to its own type as it unpacks it. [The copy of a part](buffer-filled-again.md) followed the views of nulls too.

**Fix.** Every batch from Python passes `python/src/receive.rs`. It is refused if it points beyond its buffers, and its own word that a part is required is dropped, since only the table's counts.
So such a struct is saved if the table allows the null, as it always was when it was not encoded. The copy empties the views of nulls.

**Test.** `test_malformed_arrays.py`. It replaces a test that expected a refusal even from a table that allows the null.

**Cost.** One pass over each batch's offsets, keys and views. A dictionary or run ends that batch after batch shares are checked once, and held until the next batch.
At first they were checked for each: 200 batches over two million values took 4 to 10 s in a debug build, and now take under 1.
Run ends that are out of order were saved as some of their values, and are now refused.

**Left.** Arrow's C interface does not say how long most buffers are, so a library that lies about an array's length or last offset cannot be caught. Nor is a shared dictionary that its maker spoils in place between two parts.
