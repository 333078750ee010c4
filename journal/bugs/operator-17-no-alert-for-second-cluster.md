# The loss of all masters of one of two clusters raised no critical alert

**Found by** a model that tested the operator's procedures with a real Prometheus (`no_critical_alert_for_second_cluster.py`).

**Cause.** `RackfsMastersNotScraped` used `absent()`, which is false while any job has a master.

**Fix.** The rule fires for each job that has targets but no master's metric, and when there is no job at all.

**Test.** `test_loss_of_all_masters_of_one_of_two_clusters_is_critical` in `tests/cluster/observability/test_alert_rules.py` failed before the fix. The original
script needs a Prometheus server; the test evaluates the same rule file with `promtool`.
