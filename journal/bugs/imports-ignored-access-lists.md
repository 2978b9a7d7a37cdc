# Local imports ignored access lists

**Found by** an independent review of what the documents admitted, run by a model.

**Showed.** A user whom an access list let write to a lake could have its readers open a file that only the lake's group may read.

**Cause.** The writers' reach went by owners, groups and modes alone.

**Fix.** If a list on the lake's folder names a writer, the file must be readable by everyone. A file is out of reach if a list on it, or on a folder above it, denies anybody.

**Test.** `test_nor_a_file_that_an_access_list_keeps_from_a_writer`.

**Cost.** In a shared folder, one system call for each part of the path. Some harmless files need `allow_imports`.
