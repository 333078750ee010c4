# Four wrong answers of the S3 gateway

| Symptom | Cause | Fix |
|---|---|---|
| s5cmd moved `reel+1.mov` for `reel 1.mov` | `x-amz-copy-source` was decoded as a path, where `+` is literal | It is a space there. A request path is unchanged |
| GetObjectAttributes called a composite checksum `FULL_OBJECT` | The type was derived after the part count had been removed | It is derived from the stored checksum |
| A client that stopped reading counted as `InternalError` | A failed write had the same path as a failed read of the file | The exchange records a failed write, which is not counted |
| An upload appeared in a later bucket of the same name | Its record named the bucket only by name | The record stores the bucket's file id |

A listing must not discard an upload because its id differs from the one that the listing looked up earlier: the bucket can have been replaced
since, and the upload be the valid one. A discard follows only a lookup that is later than the read of the record. That lookup is new in every request
for an upload; its cost was not measured.
