# A small file cannot always be put back from a backup

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** A vacuum copied a small file out of its segment after the last backup, and the lake then lost it. The backup had the rows, but no object under that key.

**Cause.** The backup has the file within the segment, which the lake has trimmed.

**Not fixed.** A copier could write every small file to its own key too, but that would add a put for each, and cleanup of the backup would have to find them all in order to erase them. Mending needs a command that reads from a backup, and there is none. Neither was built. Read the rows in the backup, or go back to it.

**Test.** `test_a_small_file_that_a_vacuum_has_copied_out_can_be_put_back_from_a_backup` is expected to fail.
