# `drain` refused a lost zone, and accepted a drain that could not end

**Found by** models that tested the manual (user-4) and the leads of others (leads-12, followup-14).

**How it showed.** With one cold stripe, the drain of a zone that was down failed, so standard data kept two copies for 24 h. Beside two dead servers, a drain that left too few was accepted and never ended.

**Cause.** The check exempted only dead disks, and the servers of a down zone are not dead yet. It also counted dead servers as positions for members.

**Fix.** A drain of disks that do not work is never refused for the cold stripes. Any other one must leave enough servers that are not dead, unless it removes no server.

**Options.** Exempting each silent disk of a target that also has working ones would accept drains that cannot end.

**Test.** Two cases of `AbsentMemberTest`.

**Cost.** While dead servers keep stripes from fitting, no working server can be drained until they return, expire or are drained themselves.
