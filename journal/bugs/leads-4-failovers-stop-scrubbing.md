# Frequent failovers stopped scrubbing

**Found by** a model that followed up other testers' leads (`failovers_stop_scrubbing.py`).

**How it showed.** With a restart of the leader every 15 s, a bit flip was never found.

**Cause.** A leader logged a disk's scrub cursor only after 1/64 of the period, 2.6 h by default, so a shorter term left no progress.

**Fix.** The first batch of a term is logged, and later ones at intervals of a quarter of the term's age, up to the old interval.

**Rejected, by reasoning.** Logging only the first batch keeps one batch for each term, however long the term is. Logging after each 1/64
of the replicas still needs a term of about an hour at default settings.

**Cost.** By calculation, up to about 20 more log commands for each disk in the first ten hours of a term.

**Test.** `RepeatedFaultTest.ScrubbingAdvancesDuringShortTermsOfLeadership` failed before the fix.
