# Truncated files took four times their charge

**Found.** A model that tested the masters concatenated and truncated files up to the budget (`truncated_segment_lists_exceed_budget.py`).

**Cause.** A segment list is charged for its size, but kept up to four times that capacity, and doubled when it grew.

**Fix.** It grows by a sixteenth, and shrinks when an eighth is unused.

**Test.** `SegmentListTest.MemoryStaysCloseToTheChargedSize`.

**Cost and limits.** A growing list is copied more often.
