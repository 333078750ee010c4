# Replacing all masters in one `init` started a second, empty cluster

**Found by** a model that tested the operator's tools of 0.2.0 (`replacing_all_masters_starts_empty_group.py`).

**How it showed.** The operator gave every master a new name, and followed the steps that `init` printed. The new masters formed a group of their
own, `client.toml` pointed to it, and every `replace-master` succeeded there. The namespace was only on the old masters, which were then stopped.

**Cause.** `init` accepted a topology without any previous master, and masters that are all empty start a new history.

**Fix.** `init` refuses such a topology. The restore of a backup after the loss of every master's host needs one, and now passes `--masters-lost`.

**Remains.** `init` compares only with its previous output, so several runs without `replace-master` in between can still reach that state.
Since 0.4.0 such a group serves no client, because no [server quorum](../server-quorum.md) confirms it, and it freezes when a chunkserver reports
(`EmptyGroupDoesNotServeAsANewCluster`).

**Test.** `test_replacement_of_all_masters_needs_the_flag_for_their_loss` in `tests/cluster/cli/test_init.py`.
