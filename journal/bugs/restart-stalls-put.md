# A restart of a chunkserver stalled a put for up to 19 s

**Symptom.** With small chunks and three racks, a `put` that began while a 60-disk server restarted took 11 to 18 s. One that began a second later took 0.1 s.

**Cause.** Retries doubled the allocation batch, so the pool held up to 128 chunks of the old boot. The server refused each as sealed, and each refusal cost a backoff.

**Fix.** When a server reports a chunk as sealed, the pool releases its other chunks on that server. The put then ends after 1.1 s, with the restart.

**Test.** `ChunkPoolTest.RestartOfAServerCostsNoAttemptForEachPooledChunk`.
