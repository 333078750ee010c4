# `put -r` timed out while its link was full of its own data

**Found.** A model that tested the clients uploaded 64 files of 1 MB over a slow link. Half of them failed with "no progress".

**Cause.** Each file's timeout ran while its frames waited in the client's own send window.

**Fix.** While a chunk waits for the window, progress of the window is its progress. The window also shrinks to what takes 10 s, down to one
frame, so that its connections stay above the rate at which servers close them.

**Test.** `SlowClientLinkTest.FilesThatWaitForTheSendWindowDoNotTimeOut`.
