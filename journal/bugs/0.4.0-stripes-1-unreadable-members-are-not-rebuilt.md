# Cold members on hung, unreachable or drained disks were never rebuilt

**Found by** models that tested the stripes (stripes-1, stripes-5), the manual (user-8) and the leads of others (followup-9).

**How it showed.** With three hung disks, their members were still absent after 18 dead timeouts, and the loss of a rack then lost files. The drain of a crashed server
rebuilt nothing. With six blocked ports the margin stayed at zero for 150 s. A rebuild repeated a destination that could not reach its peers.

**Cause.** Repair replaces a replica once its disk is dead, draining or evacuated, but the rebuilder waited for the verdict "lost", which needs a death.
An urgent rebuild listed the unreachable holder as a source, and the chunkserver asked it again before it decoded each block. Attempts did not remember their destinations.

**Fix.** `RedundancyTracker::IsChunkAbandoned()` says when repair no longer waits for a chunk, by the disk states that repair itself uses. A rebuild omits the disks that fail requests
unless it cannot decode without them, and the chunkserver tries a failing source only after the decoder. Every third attempt avoids the earlier destinations and their racks.
The return of another member ends a backoff, which can last 10 min.

**Options.** Declaring a hung disk dead would also end the copies from it, which are the only source of an undecodable stripe, so those copies still run beside the rebuild.
In the first version, each restart of an evacuated server could cause a rebuild that crowded the stripe, after which the old replica was trimmed. Such a rebuild now needs a disk within the limits.

**Gap in the first version.** In one of about 60 simulated seeds, a model that checked margins saw no rebuild start: the copies from the blocked servers occupied the only destinations,
and a rebuild at a safe margin yields to queued repairs. While the stripe can be decoded, those copies now have the lowest priority, and none starts while a rebuild waits.
The same copies of chunks without a stripe paused all encoding, so those get that priority once their servers are evacuated. Waiting for two failures of each chunk took too long.

**Test.** `AbsentMemberTest`, whose cases for this bug fail without the fix.

**Cost.** The restart of a server during its drain causes rebuilds, which read k bytes for each byte.
