# A refused repetition of an S3 part replaced the acknowledged part

**Found by** a model that tested the clients. Two overlapping repetitions exceeded the quota and were both refused, but the part then had the bytes of one, and the completion failed with `InvalidPart`.

**Cause.** A refused attempt gives the unfinished ones [new ids](s3-12-multipart-quota.md) before it discards them. One that had just finished got a new id too, and was kept. Its writer then
checked the quota and discarded itself by the old id, which did nothing.

**Fix.** From level 3, the creation of a part under an existing key leaves a finished one unchanged. Below it no attempt is refused after it has finished.

**Rejected without being built.** The writer could follow its file by key. But the new id also has a new version and modification time, which decide the order and the validity of parts.

**Test.** `QuotaChargeTest.OnlyAPartWithoutAttributesGetsANewId`.
