# A gateway with over a hundred keys ran out of descriptors

**Found by** a model that tested the connectors. With 125 keys and a limit of 2,048 descriptors, new connections hung.

**Cause.** The gateway keeps the clients of 128 keys, and each may use an eighth of the limit for idle connections.

**Fix.** While it has over half of its descriptors open, it destroys the clients of the least recently used idle keys. It counts them before it creates a client, and at most four times a second otherwise.
The script ended with 1,012 descriptors and no failure.

**Cost.** The next request of such a key connects again.

**Test.** `test_many_keys_do_not_exhaust_the_descriptors`, which replaces the script.
