# Uploads aborted the gateway at a thread limit

**Found.** A model that tested the clients started 60 uploads through a gateway with a limit of 100 threads
(`gateway_aborts_at_thread_limit.py`).

**Cause.** The exception of a failed thread creation for MD5 was not caught.

**Fix.** The request then hashes on its own thread.

**Test.** `test_uploads_at_the_thread_limit_do_not_end_the_gateway`.

**Cost and limits.** Such an upload is slower.
