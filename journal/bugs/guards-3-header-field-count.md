# Headers with millions of empty fields stalled the servers

**Found.** A model that tested the guards sent such headers with a revoked key. Each took a server up to a second and 300 MiB to parse.

**Cause.** Only the size of a header was limited.

**Fix.** Before it parses a large header or batch of a client, a server counts its fields without allocating, and refuses more than 262,144.

**Test.** `RefusesAHeaderWithTooManyFieldsBeforeParsingIt` and `field_count_test.cc`.

**Cost and limits.** The key is still checked after the parse, whose work is now bounded.
