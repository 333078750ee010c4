# An upload with 254 metadata headers could not be completed

**Found.** A model that tested the clients got 400 after it had sent all parts (`multipart_upload_with_many_headers_never_completes.py`).

**Cause.** Only the bytes of the headers were bounded, and completion adds three attributes to a limit of 256.

**Fix.** Every write refuses more than 253 headers at its start.

**Test.** `test_upload_with_the_most_headers_can_be_completed`.

**Cost and limits.** A put with 254 or 255 headers, which was stored before, is refused too.
