# Exit status 75 after a pipe was consumed

**Found.** A model that tested the clients wrapped `put -` in a loop that repeats on 75. After an outage the second attempt stored the rest
of the pipe and exited 0 (`retried_upload_from_pipe_loses_input.py`).

**Cause.** Uploads returned the error of their writer, which knows only about the cluster. `write` and `append --record` read all input
before their first request.

**Fix.** `MarkInputConsumed()` turns a retryable error into `Aborted` for a source of unknown size. The atomic commands rewind a regular
file instead, and keep 75. An opened named pipe counts as consumed, because closing it discards its content.
Opening the target before the pipe instead was a regression that a reviewing model found: a change of the file while `append` waited for the
producer made it fail.

**Test.** `test_refusal_is_retryable_only_if_the_input_can_be_read_again`. Two older tests expected 75 after a pipe, and now use a file.

**Cost and limits.** Scripts that retried a piped upload get 1, and must restart the producer.
