# `put` from an overlay missed stores through a mapping

**Found by** a model that tested the clients, on overlays that were `volatile` or had their upper directory on `tmpfs`. `put` exited 0 with the
old start and the new end of a mapped file.

**Cause.** The upload took a successful `fdatasync` as proof that the pages were clean, so that a store would update the times. On those
overlays it cleans nothing.

**Fix.** An overlay is not among the [trusted file systems](t8-clients-6-source-in-another-image.md), so its files are read twice.

**Test.** `test_store_to_a_mapped_page_of_an_overlay_fails_the_upload`.

**Cost.** The second read, on every overlay. The time was not measured.
