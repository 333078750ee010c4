# `Close()` acknowledged bytes that were gone

**Found.** A model that tested the clients let the input of `append` idle until its bytes were committed, and truncated or removed the file.
`append` exited 0.

**Cause.** A flush with nothing left to commit contacted nobody.

**Fix.** If bytes are unacknowledged and no commit starts during the flush, the writer queries the file and checks the conditions of a
commit. The error of that query is final, which it was not for `OpenWriterAt`.

**Test.** `AppenderDoesNotAcknowledgeTruncatedBytes` and the three tests after it in `upload_publication_test.cc`.

**Cost and limits.** One query in such a flush.
