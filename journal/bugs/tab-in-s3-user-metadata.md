# A tab in S3 user metadata is returned as a space

**Found by** a model that tested the clients.

**Cause.** The HTTP server replaced every control character of a header value, to prevent header injection. HTTP permits a tab there.

**Fix.** `AppendHeader` keeps tabs. **Test.** `test_user_metadata_keeps_a_tab` failed before the fix.

The same model found two sentences of the manual that omitted deliberate behavior. Only the manual has changed for those:

- `get` drops the set-user-ID, set-group-ID and sticky bits of a file, because it does not restore the owner.
- A copy with a checksum algorithm reads a multipart source, and its ETag is then the MD5 of the content.
