# A file with semicolons became one column

**Showed.** `create --from` made one column of text from a file with semicolons, tabs or bars. With a space after each comma, it kept the spaces in every name and value.

**Cause.** The separator was always a comma.

**Fix.** `--separator` gives it, and a `.tsv` file has tabs. Without the option, such a first line is refused, unless the table has columns of just those names.

**Test.** `python/tests/cli/test_separators.py`.

**Cost.** A header such as `id,in|out` needs `--separator ,` to create a table.

**Tried.** The separator is not guessed: `id;weight, kg` over `1;7,5` reads both ways. Of 71 generated spellings of one file, no other changed a value in silence.
`create` keeps odd numbers and dates as text, and `append` refuses them. A line of only commas stays a row of nulls, since that is how the command writes one.
