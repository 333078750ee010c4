# A cancelled upload was published later

**Found.** A model that tested the clients stopped an upload while the chunkservers were paused, and replaced the file. Seconds later the
cancelled version replaced that (`cancelled_upload_replaces_newer_file.py`).

**Cause.** A stop request ended only the transfer's wait. The abandoned `Close()` owned the writer, and went on to publish.

**Fix.** A failed or stopped upload fails its writer before it returns. The small-file path and the concatenation check the stop token
before they submit the publication.

**Test.** `StoppedUploadTest.IsNotPublishedLater`.

**Cost and limits.** A publication that was submitted before the stop request can still complete, as the header says. For a regular source
it cannot replace a newer file (clients-3).
