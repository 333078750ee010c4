# One key held all connections of a chunkserver

**Found.** A model that tested the guards opened over 8,192 connections that each sent only a frame prefix.

**Cause.** Such a connection is busy, and a full server evicted only idle ones.

**Fix.** If none is idle, the server closes the newest connection of the team that has the most, provided that it has more than the new one.

**Test.** `TeamWithTruncatedFramesDoesNotHoldAllConnections`.
