# `master-state backup -` sent no backup

**Found by** a model that ran a pilot of an archive (`backup_to_standard_output_sends_no_backup.py`).

**How it showed.** `rackfs master-state backup - | ssh ...` exited with 0, sent one line of text, and reset the age of the backup, which silenced the alert. The backup was in the local file `./-`.

**Cause.** The command took `-` as a file name, although other commands take it as a stream. It would also have replaced a named pipe or a device with a file.

**Fix.** `backup` and `restore` refuse `-`, pipes, sockets and devices before they contact a master.

**Rejected.** Streaming would be a new feature, and the masters could not learn that the receiver has stored the backup before they release the chunks of the previous one.

**Test.** `test_backup_and_restore_refuse_a_stream`.
