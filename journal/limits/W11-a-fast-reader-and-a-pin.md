# A reader with a fast clock was told that a pin had lapsed

No longer so: see [B3](../bugs/B3-pin-and-fast-reader.md). `test_a_reader_whose_clock_is_fast_finds_a_pin_in_force` shows it in a bucket,
and `test_vacuums_of_a_folder_under_a_fast_clock_end_nothing` in a folder, where [D36](../bugs/D36-fast-clock-in-a-folder.md) has what is left.
