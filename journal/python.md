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

## One wheel with a real executable

`cluster up` and the demo start copies of the running executable, so a console script will not do, and maturin packs
a library or a binary but not both. A small build backend builds the command first and adds it to the wheel. Cargo picks
features for each invocation, and one difference deep down would compile DataFusion twice; the Python crate depends on
the command's crate, so both ask for the same. `make test` keeps its debug build in `.tools/`, so that it never replaces
the optimised one in `.venv/`.

## What a process costs

Two runs of an optimised build on a busy machine, in CPU time and private memory: the import takes 36 to 50 ms and 8 MB.
Opening a lake with three `http` endpoints takes 1.0 to 1.4 ms, runtime included, and a second lake with one `https`
endpoint 3.1 to 4.4 ms. Importing pyarrow and making one small table adds 50 MB and 32 threads, which is why the package
never imports it unasked.
