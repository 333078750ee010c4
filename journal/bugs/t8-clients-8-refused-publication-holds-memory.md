# Writers with a refused publication blocked every other stream

**Found by** a model that tested the clients. It kept 37 writers of 2.5 MB whose `PublishFile` had returned `kFileChanged`. The next `Write`
was still pending after ten timeouts.

**Cause.** A small new file is committed by its publication. After a refusal nothing committed it, so it held its part of the client's write
memory until the application acted. Streams wait for that memory without a deadline.

**Fix.** A refusal restarts the background commit, which moves the content to a staging file unless the call is repeated within 0.5 s. That
staging file ignores the conditions of `CreateFile`, which `PublishFile` has replaced. A deadline was rejected, because the write would still fail.

**Test.** `FileStreamWriterTest.RefusedPublicationsReleaseTheirMemoryAndKeepTheirContent`.

**Cost.** A later repetition needs two more mutations. Until then the content counts toward the quota, and is lost with the session, like that of a larger file.
