# A store node with a bad sector restarted for ever, and was not repaired

**Showed.** With one file that the disk refused to read, a node exited or started again without end, beside two whole copies.

**Cause.** Only wrong bytes counted as damage. A refused call was put down to a passing failure, whether it was a write or a read.

**Fix.** After such a failure the node reads all its files. If one cannot be read, the folder is damaged, and is set aside [by the usual rule](H1-one-damaged-disk.md).

**Test.** `a_folder_with_a_bad_sector_is_copied_afresh`.

**Cost.** A node whose disk has failed a call reads its whole folder before it starts again.
