# A cold replacement was committed without its spread

**Found by** the simulator's check of margins, in 2 of 55 seeds.

**How it showed.** A replica of a new member was repaired during the job onto a server of another member. After the commit, unchanged cold files survived five servers instead of six, until the next survey.

**Cause.** Repair and moves ignore pending stripes, and the log checks only the members with one copy.

**Fix.** The leader commits a cold stripe only if all its members have healthy replicas within the limits of its code, and none has a surplus: in a second seed, a trim just before the commit removed the replica that the check had counted.

**Rejected.** Making repair avoid pending stripes: a repair must not wait for an encoding job.

**Test.** Only the simulator's check covers it.

**Cost.** Such a job is repeated.
