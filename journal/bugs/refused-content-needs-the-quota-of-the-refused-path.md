# Refused content needs the quota of the refused path's team

**Found by** a model that read [the fix that stages refused content](refused-publication-discards-content.md), as a lead.

**No use of another team's quota.** Staging needs write access to the refused path, like any upload there. The repetition checks the whole quota of its own team, and ends the first charge.
`RepeatedPublicationIsChargedToTheTeamOfItsPath` shows that, and passed without a change.

**Open: a false refusal.** If the team of the refused path would exceed twice its quota, the content cannot be staged, so a repetition for a path outside that team fails with `kQuotaExceeded`.
The writer does not know the next path when it must release its memory, and uncharged content would evade the quota.

**Failed attempt.** In a prototype, a writer whose content could not be staged kept it in memory for the repetition. All three variants of the test below then published the file.
But 37 such writers of 3 MiB held the client's write memory, and the `Write` of the next one never returned; without the prototype all 43 writers of that trial proceeded. That
[hang of other streams](t8-clients-8-refused-publication-holds-memory.md) is worse than the refusal, so the prototype was dropped. Keeping the content only until another write waits for memory
would make the refusal rarer without ending it, and was not built.

**Test.** `test_refused_publication_keeps_content_that_cannot_be_staged[OutsideAFullTeam]` is an expected failure.
