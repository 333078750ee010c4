# Drained and long dead servers counted as a mass silence

**Found by** a model that tested the tools of the operator (operations-2, operations-3).

**How it showed.** The drain of a zone that was down restricted repair to last replicas, which stopped that drain. After a power cut, the servers of a zone that had been given up postponed the repair of a rack by 30 min.

**Cause.** The hold ignored only removed servers, and the silence of every server restarts with the masters.

**Fix.** It ignores servers whose disks are all draining, and those that were dead before their measured silence could have caused it.

**Options.** Ignoring all dead servers would end each hold at the dead timeout, which is when it starts to matter. The log has no time of death, so a second failover during the hold time after a power cut counts undrained dead servers again.

**Test.** `LargeZoneTest`.

**Cost.** A restart of all masters ends the hold for servers that are dead already.
