# A failover during a run of `sync` left a mixture that nothing marked

**Found by** a model that piloted an archive. restic's index had reached the second site without its packs, so later backups there exited 0 and could not be restored.

**Cause.** Each file was published as soon as it was copied.

**Fix.** A run stages all content, stores a journal, marks the state, and then publishes. `finish-sync` reports the instant, and completes an interrupted publication without the source. [The design](../mirror-ownership-and-publication.md) has the options.

**Limit.** A run in which single files fail still publishes the others. `finish-sync` then says that the tree is no instant, and the previous one is only in the trash.

**Cost.** After the first copy, a small file takes three mutations instead of one, and files appear only at the end of a run. The time was not measured.

**Tests.** `test_destination_keeps_its_instant_until_all_content_has_arrived`, `test_interrupted_publication_is_finished_without_the_source`, `test_destination_of_a_killed_run_can_reach_an_instant_alone`.
