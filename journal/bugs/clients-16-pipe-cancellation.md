# A transfer on a pipe ignored cancellation

**Found.** A model that tested the clients stalled the other end of a pipe, and stopped the transfer or destroyed the client.

**Cause.** One `poll` was followed by a blocking write of up to 4 MiB, a named pipe blocked in `open`, and transfers saw only the caller's
stop token.

**Fix.** Writes to pipes and sockets do not block, a named pipe is opened without waiting, and the token of a transfer also follows the
destruction of its client.

**Test.** `ClientTest.TransfersOnStalledPipesEndWithTheClient`.
