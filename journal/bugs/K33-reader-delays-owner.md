# A reader can delay the owner (open)

**Found.** A review saw that a mount with only a read grant delays the owner's write or directory rename by 1.8 s if it confirms no recall.

**Cause.** The reader's kernel answers cached reads, mapped pages and path lookups without asking the mount. The owner's reply therefore waits
until the reader has dropped them, or its delegation has lapsed.

**Not fixed.** The options were judged by reading, and none was built.

| Option | Why not |
|---|---|
| Do not wait for a holder without write access | It would serve old bytes after an acknowledged write |
| Give such a holder no delegation | Its mount could keep no page or directory entry, so it could not map or execute a file |
| A shorter lifetime for it | It must still exceed a renewal's round trip on a loaded leader, and every lapse fails that mount's calls |

The owner can end the delays by withdrawing the grant.

**Test.** `test_team_with_a_read_grant_does_not_delay_the_owner`, an expected failure.
