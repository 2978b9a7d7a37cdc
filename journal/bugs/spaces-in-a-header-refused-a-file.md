# A file was refused for spaces that only its header had

**Found by** a model that ran the older releases' cases again.

**Showed.** `append` refused a CSV file that began `Id, City`, and said that each value had a space. None had.

**Cause.** The check for spaces came before names were matched with the table's, and looked at no value.

**Fix.** If the names are the table's, the file is refused only when its first record has such a space too.

**Test.** `test_spaces_in_the_first_line_alone_do_not_count`.

**Cost.** None.
