# `get` failed for a long name that is not ASCII

**Found by** a model that tested the clients (`get_of_long_utf8_name_fails.py`). The destination was a rackfs mount, which requires UTF-8.

**Cause.** The name of the partial file has the first 200 bytes of the final name, which could end within a character.

**Fix.** The cut moves back to the start of that character. An interrupted download of such a name by an earlier release is not resumed.

**Test.** `test_partial_name_ends_at_a_character_boundary`.
