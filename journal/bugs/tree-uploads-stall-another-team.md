# Uploads of small files stall another team (open)

**Found by** a model that tested flow control. Beside 32 `put -r` of 60 kB files on 100 Mbit/s links, another team's appends of 4 KiB took up to 25 s, and up to 58% were refused. 0.4.0 has it.

**Cause,** inferred. Frames under 1 MiB need no write credit, and waiting clients announce nothing, so hundreds of connections overflow the FIFO link.

**Tried.** A simulated copy had waits of only 0.6 s, which suggests packet loss, since the simulator has none. No fix was attempted; credits for the small frames of a client with late acknowledgements are the likely one.
At a load average of 200, the uploads themselves timed out in two runs, and the masters changed their leader every few seconds. The cause of that is unknown, and the code from before these fixes changed its leader too.
On that machine, files of 2 MB, which were the finder's control, also delayed the appends by 13 to 36 s in most runs, before and after these fixes. So the missing credits may not be the only cause.

**Test.** The expected failure `tree_uploads_stall_another_team`.
