# Files of up to 64 KiB bypassed request admission

**Found by** a model that tested flow control. With 32 clients at twice the capacity of the links, 96% of the writes had no answer for 10 s, and the goodput fell to 4 to 17%. 0.4.0 has it.

**Cause.** `SmallFileWriter` never announced its frames, and each client may have 1,152 such files pending.

**Fix.** It announces each batch, as record appends do. A refusal fails the files of that batch, without effect.

**Test.** `RequestAdmissionTest.OverloadOfSmallFilesIsRefused`, in which nine tenths waited for up to 20 s without the fix.
