# Decoding within a budget

A user with `write` on one table ended the shared catalog with a file of nine kilobytes ([the bug](bugs/small-upload-ended-the-catalog.md)).
Batches were already sized by the footer, which its writer chooses. Nothing bounded one row, one page, or how many long ones were in hand at once.

## Options

| Option | Why not |
|---|---|
| Check each batch after it is decoded | The allocation that ends the process is within the decoder |
| A fixed limit on a page or a value | pyarrow closes a page only every 1,024 values, so 100 ordinary values of 1 MiB make a page of 100 MiB |
| Decode in a child process with a limit | It is the only way that is sound against every fault of the decoder. But it needs a second way to read and write every file, in each server |
| **Weigh the pages by their headers** | Chosen. It lies in the one reader, so the maintainer and the relay have it too |

## What a page can stand for

Reading the decoder showed more ways than the test had used:

- A page states its unpacked size, which is allocated at once. Gzip, Brotli and framed LZ4 are then unpacked to their end, whatever was stated, so those are first counted into a sink.
- A dictionary's longest value may be in every row. A value with a shared prefix may be as long as its page.
- One row may have all the items of a list column, and nulls cost no bytes. The repetition levels are counted, without being expanded.
- Text that is stored by lengths has a count of its own within the page, which is allocated at once.

A row group that weighs over 96 MiB, and over its thread's share of an eighth of the memory, is *heavy*. It is not decoded ahead, and waits for its part of the budget only when it is next to be read.
Waiting any earlier would let a later row group hold what the first needs. A merge of several files can still wait for itself, so the wait ends in an error after a minute.

## What is left

- Light row groups take no turn, so many uploads at once can still fill a catalog.
- The nulls of a member that a list's items lack [are not weighed](bugs/missing-columns-were-not-weighed.md).
- A program that is no server has no budget, as before.
