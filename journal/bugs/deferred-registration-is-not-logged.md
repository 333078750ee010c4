# An unconfirmed leader ignored new chunkservers without a log line

**Found by** a model that tested [the fix for new servers](new-server-confirms-rolled-back-masters.md).

**How it showed.** New or formatted chunkservers did not join restarted masters, and the leader's log gave no reason.

**Cause.** That branch of the registrar returned without a message.

**Fix.** The leader logs one warning for each such boot in a term, with the remedy. It has no cost.

**Test.** `UnconfirmedLeaderLogsADeferredRegistrationOnce`.
