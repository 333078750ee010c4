# A reader decoded because its probe started late

**Found by** `ColdDecodingTest.OverloadOfTheOnlyReplicaCausesNoDecoding`, after a longer reply to probes had changed its schedule. It failed for 2 of 20 seeds, in which a reader decoded as a trial.

**Cause.** A report of load lasts 1.6 s, and a probe that follows another within that time got no time of its own. A reader that had no late fetch for a while sent the next probe after 1.3 or 1.6 s. The report then expired 0.3 s
later, while the answer was still on the full link.

**Fix.** Only a probe that follows within 1.1 s, as those of a continuously late fetch do, gets no time of its own.

**Cost.** After such a gap, a source that has just become slow is left up to 1.6 s later.

**Test.** That test, unchanged, now passes for 24 of 24 seeds, including those two.
