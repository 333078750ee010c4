# Chunkservers of 0.2.0 cut the bytes of a later backup

**Found by** a model that compared the manual with the promises.

**How it showed.** Masters of 0.3.0 accepted an older backup, and a file of the later one had lost its second half.

**Cause.** The acceptance seals open chunks at their restored length, and 0.2.0 ignores [the mark](operator-4-acceptance-truncates-chunks.md) that keeps later bytes.

**Fix.** If the restored state has an open or unconfirmed chunk, `accept-restore` refuses while it hears a chunkserver before 0.3.0, and asks for the upgrade.

**Cost.** In the middle of an upgrade, such a restore needs the running chunkservers upgraded first, even if no later backup exists.

**Still open.** An old chunkserver that is down during the acceptance cuts its replica when it returns; the bytes are lost if all three holders do.
Refusing while any server is silent would prevent a restore after the loss of a rack, and the state records no server's release. The leader would have
to withhold seals and repairs in place of those chunks from such a server, whose disks could then not be reconciled.

**Failed attempt.** The leader withheld those seals during the protection of the later backup. The expected failure then passed, but the servers that returned were never reconciled:
the cluster refused all writes, counted one replica of the accepted data and could not repair it. The fix was also incomplete, because 0.2.0 ignores the length limit of a deletion too.

**Tests.** `test_restore_is_accepted_only_after_the_upgrade_of_chunkservers_of_0_2_0` failed before the fix.
`test_late_chunkservers_of_0_2_0_keep_the_bytes_of_a_later_backup` is the expected failure.
