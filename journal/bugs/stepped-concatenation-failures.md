# A concatenation in steps kept trash, was not retryable, and needed twice its quota

**Found by** a model that read [the fix that introduced the steps](concatenation-of-fragmented-ranges.md). Each lead was reproduced in the simulation.

| How it showed | Cause | Fix |
|---|---|---|
| After a step had timed out, its content counted as trash until the session ended | Each step created a new staging file, whose id was lost with the reply. The request to discard a staging file also gave up after one timeout, for writers too | An empty first step creates the file, and the others append to it. Only its session may do so, which applies each step once. The client repeats the discarding until the session ends |
| A session that expired between steps gave `kFileChanged`, and so exit status 1 | The masters report a missing staging file that way | The client returns `Unavailable` if its session has changed |
| Joining staging files that it discards, as an S3 completion does, was refused beside a full trash | The steps were checked against the quota in addition to their parts | A step names the sources that the final one will discard, and needs no quota for them |

**Rejected without being built.** A staging file without a charge would let a team keep purged data outside its quota.

**Tests.** These of `FragmentedConcatenationTest` failed before the fix: `DiscardsTheContentOfAStepThatTimesOut`, `IsRetryableIfTheSessionExpiresBetweenSteps` and `NeedsNoQuotaBeyondItsDiscardedParts`.

**Cost.** One more command. If its reply is lost, an empty staging file remains until the session ends. During the steps, the content still counts as trash for the team's other requests.
