# The library logged into standard output

**Found.** A model that tested the clients flipped a bit of a frame during a download to standard output, and found a log line in the data.

**Cause.** A warning went to spdlog's default logger, which only the command line redirects.

**Fix.** Outside servers that message has the debug level, like the other messages of the library. The error of the call has the same text.

**Test.** `RpcClientTest.ClientWritesNothingToStandardOutputAboutACorruptReply`.
