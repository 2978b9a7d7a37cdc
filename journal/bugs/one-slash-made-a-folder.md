# A lake that was meant for a bucket was written to a local folder

**Showed.** `ll.open(Path("s3://corvid/lake"))` made the folder `s3:/corvid/lake` in the working directory, since a path drops one slash. Commits succeeded, and nobody else ever saw them.
The command did the same with a `~/lake` that no shell had expanded, which Python takes for the home folder.

**Cause.** Whatever had no `://` was a folder.

**Fix.** A relative path that begins with a known scheme and a colon, or with `~/`, is refused. `./` before it gives a folder of that name.

**Test.** `test_a_slip_in_an_address_makes_no_folder_of_that_name`, and the one after it.

**Cost.** None.
