# In a full cluster, bit flips gathered a cold stripe in one rack

**Found by** a model that tested the stripes.

**How it showed.** Each damaged member moved into the last rack with space, until that rack and two servers lost the file.

**Cause.** A rebuild was in place only on a writable disk, and only in its first attempt.

**Fix.** The holder is a destination of each attempt while it has space for the chunk, including its reserve, and it ranks first among the disks that keep the spread.

**Options.** Refusing every rebuild that crowds a stripe would leave lost members absent, which tolerates less.

**Test.** `AbsentMemberTest.DamagedMemberOfAFullDiskIsRebuiltInPlace`.

**Cost.** None known.
