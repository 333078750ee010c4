# S3 uploads of 256 KiB to 8 MiB bypassed request admission

**Found by** a model that tested flow control. At twice the capacity, 41% of the `PutObject` requests of 1 MiB had no answer for 10 s. 0.4.0 has it.

**Cause.** The gateway wrote them as streams, which wait for their turn.

**Fix.** It receives an object of up to 8 MiB whole, and calls `WriteFile()`. The script's longest wait fell from 27 to 2 s.

**Cost.** Such an upload no longer overlaps its reception with its write, and reserves up to 8 MiB of the gateway's memory instead of 5.
