# `Flush()` after a refused `PublishFile` committed nothing

**Found by** a model that tested the core. The flush of a small new file returned OK with `file_id=0 size=0`.

**Cause.** The writer stayed in the mode in which the publication commits a small file, so the flush left the commit to it.

**Fix.** A refused publication ends that mode.

**Test.** `UploadPublicationTest.FlushCommitsAfterARefusedPublication`.
