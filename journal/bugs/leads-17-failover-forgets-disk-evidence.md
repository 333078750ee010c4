# A failover cancelled the check of a disk, and restarted the wait before a drain

**Found by** a model that followed up other testers' leads (`failover_cancels_check_of_disk.py`). The second effect was known from the code.

**How it showed.** A second bad replica on a disk was not repaired within 90 s if the leader restarted during the check, which takes 30 s.
A stalled disk was never drained while each term was shorter than the failure timeout.

**Cause.** The remaining count of the check and the time for which a disk had been failing were only in the leader's memory.

**Fix.** At feature level 3, the command that marks a good replica as bad records its time. Every replica whose
[last verification](storage-5-scrub-exceeds-period.md) is older is due, so the check needs no state of its own. The chunkserver reports
for how long each disk has been unhealthy, at every level, and the leader uses the larger of that time and its own.

**What remains.** A new leader judges afresh a server that fails only the leader's requests.

**Cost.** None measured.

**Tests.** `ScrubDeadlineTest.CheckOfADiskContinuesAfterAFailover` and `StalledDiskIsDrainedDuringShortTermsOfLeadership` failed before the fix.
In the script, the replica was repaired after 39 s, and after 31 s without the failover.
