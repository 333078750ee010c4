# `get -r` ran out of descriptors

**Found.** A model that tested the clients downloaded a tree from 700 chunkservers with the usual limit of 1,024 descriptors.

**Cause.** Each of a client's four connection pools could keep 1,024 idle connections.

**Fix.** A pool closes its least recently used idle connections above an eighth of the limit.

**Test.** `ClientKeepsIdleConnectionsOnlyWithinItsShareOfDescriptors`.

**Cost and limits.** With a low limit and many servers, a client makes more handshakes.
