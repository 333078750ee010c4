# A large `get` deleted its partial file when its key was revoked

**Found by** a model that tested the clients (`get_discards_progress_after_revocation.py`).

**Cause.** A download kept its partial file only after a retryable error, a cancellation or a lack of space.

**Fix.** It also keeps it after a refused key or grant. `DataLoss` still discards it, because that can also describe the partial file itself.

**Test.** `PartialFileOutlastsTheWithdrawalOfAGrant`.
