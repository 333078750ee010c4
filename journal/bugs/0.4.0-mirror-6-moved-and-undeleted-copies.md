# `sync --delete` deleted copies that a user had moved with their directory, or undeleted

**Found by** a model that tested `sync` (mirror-6), and by one that piloted an archive (user-10). The run exited 0 without a conflict, and the only copy expired with the trash. It also deleted another mirror inside its destination.

**Cause.** A copy counted as the mirror's own if its content, its name and the id of its parent were unchanged. Neither operation changes those.

**Fix.** Queries return `link_sequence`, and `FileOwnership` takes the latest link of a file and its ancestors. One after `MirrorState::settled_version` must be the mirror's: the publication of a new file, or a rename that it has recorded beforehand.
Once a run without `--delete` has left such a file in place, only one with it, or a full listing without such a file, advances that version. A directory with the `mirror.state` of another source is that mirror's. [The design](../mirror-ownership-and-publication.md) has the options.

**Limits.** Masters before 0.5.0 return no sequence. A move inside an excluded directory is not noticed once the exclusion is dropped, and neither is the undeletion of a copy that was published after that version.

**Cost.** Two more requests for a renamed directory. A directory that a user has moved at the destination now stops the mirror, as a moved file did.

**Tests.** `test_moved_or_undeleted_copy_is_a_conflict`, `test_files_of_another_mirror_are_a_conflict`, `test_renames_of_a_failed_run_are_no_conflict`.
