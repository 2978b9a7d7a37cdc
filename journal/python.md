# The Python package

It has to suit a machine with hundreds of small writer processes, and code that forks, threads and presses Ctrl-C.

## Public classes in Python, over a thin native module

Writing the classes in PyO3 would put each signature in Rust and again in a stub, with the docstrings in one or the
other. Here the signatures, types and docstrings are ordinary Python, and the native module is private. It also made
forks easy: a `Table` is only a lake, an id and a name, and a `Lake` opens itself again when its process id changes.

A forked child must not even *drop* what it inherits: closing a pooled connection would take it out of the epoll set
that the parent still uses, and any lock may be held by a thread that the child lacks. So native handles remember their
process, and in any other they are leaked.

## Rows are fetched on the caller's thread, outside the runtime

| Option | Why not |
|---|---|
| Collect the input first | A write could not be larger than memory |
| Pull from inside the write's future | `t.append(other.scan())` would block on the runtime from within it, which panics; a slow generator would stall it |
| Pull on a blocking thread | Breaks generators that are tied to their thread, such as a SQLite cursor; exceptions and Ctrl-C become text |
| **Take turns: fetch a batch, then poll the write until it has taken it** | Chosen |

These were weighed, not built. The tests append a table's own scan in three forms, and raise from a generator.

## Arrow through capsules

`pyo3-arrow` was the first choice, and was dropped after reading it: we need four conversions, and it brings NumPy's
bindings and a set of classes of its own. The four take two `unsafe` lines.

The C stream interface flattens errors to text. `to_arrow` therefore reads everything before it exports, and
`to_batches` exports one batch at a time, so that a damaged file is a `CorruptError` and not pyarrow's.

## One wheel, with the code once

The first wheel held an executable beside the module, since `cluster up` and the demo start copies of themselves. It installed 591 MB.
Now the command is a console script that calls into the module. The wheel is 59 MB, and installs 168 MB.

- **Size.** Stripping alone left the executable at 242 MB, and 48 MB of that were functions that several codegen units each had a copy of. So the profile `wheel` has one unit, and optimises
  the SQL parser for size. Only the two together were built. That took 98 processor-minutes, and 24 minutes on a busy machine, mostly in the last crates, which then use one core each. Hence `release` does without.
- **Start-up.** The entry point is a package of its own, which loads only the native module. `--version` takes 46 ms, where the executable took 13.
- **The allocator.** Servers want mimalloc, and [queries and small writers do not](sql.md). One module has one allocator, so this one chooses at its first allocation, by a variable that the entry point sets.
  The same variable names the script, for starting copies.
- **Other machines.** `make wheel` links with Zig against glibc 2.28, which needs no container. auditwheel agrees with the tag, but the wheel has run only on glibc 2.36. `pip install .` links for its own machine.

Processor time for each request, in µs, over four alternating runs on a machine with a load average of about 55. The noise is larger than any difference.

| | The executable of 0.1.0 | The wheel's command |
|---|---|---|
| Three store nodes, 1,500 puts a second | 1,117, 873, 867, 1,041 | 828, 919, 669, 1,064 |
| The same, 4,000 gets of absent keys a second | 288, 249, 256, 304 | 176, 253, 218, 166 |
| A relay, 20 writers appending | 868, 725, 482, 768 | 480, 690, 495, 630 |

`make test` keeps its debug build in `.tools/`, so that it never replaces the optimised one in `.venv/`.

## What a process costs

Two runs of an optimised build on a busy machine, in CPU time and private memory: the import takes 36 to 50 ms and 8 MB.
Opening a lake with three `http` endpoints takes 1.0 to 1.4 ms, runtime included, and a second lake with one `https`
endpoint 3.1 to 4.4 ms. Importing pyarrow and making one small table adds 50 MB and 32 threads, which is why the package
never imports it unasked.
