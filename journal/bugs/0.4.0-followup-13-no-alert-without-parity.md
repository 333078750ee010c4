# No critical alert fired for a stripe without any parity

**Found** by a model that followed up the leads of other testers.

**Cause.** `assured_racks` used only the counts of chunks, in which an absent parity member is merely under-replicated.

**Fix.** It is limited by the [safety census](../safety-census.md), whose numbers are gauges too. A rack restart can leave a cold stripe with two spare members but no spare rack, by design. That is therefore a warning after an hour, and not the critical alert.

**Test.** `test_metrics_show_a_stripe_without_parity` and `test_alert_rules.py`.
