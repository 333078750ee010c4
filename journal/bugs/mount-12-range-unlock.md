# A released range lock made a file fail after its session expired

**Found.** A model that tested the mount locked and unlocked a range, and later paused the mount.

**Cause.** The mount forgot an owner only at an unlock of the whole file.

**Fix.** It keeps each owner's ranges.

**Test.** `test_released_range_lock_does_not_outlive_its_session`.
