# Truncating an empty file kept its modification time

**Found.** A model that tested the clients and connectors refreshed a stamp file with `: > stamp`.

**Cause.** The kernel leaves that time to the file system, and the masters ignore a truncation to the same size.

**Fix.** The mount queries the size first, and sets the time if it stays.

**Test.** `test_truncation_of_an_empty_file_sets_its_time`.

**Cost and limits.** One query for each truncation.
