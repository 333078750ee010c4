# A master could deadlock in its allocator

**Found.** A master hung while it loaded a snapshot on several threads with `MALLOC_CONF=narenas:1`, and again in the fifth start of a loop.
Every thread waited for one mutex of jemalloc 5.3.0. One of them, a new worker thread, was 19 frames deep inside a `free`.

**Cause.** A master replaces the allocation hook of its arenas to request huge pages, and had copied the other hooks. jemalloc then calls them through
the table, and the default merge hook fetches the state of the calling thread. For a thread that has only freed memory so far, that completes its
initialization, which allocates while the arena is locked. With the default number of arenas it also needs the thread to be assigned the arena whose
memory it frees. The hooks predate the parallel load, whose worker threads made the hang frequent.

**Fix.** The merge hook is the master's own, and only agrees.

**Test.** `ThreadThatOnlyFreesMemoryDoesNotDeadlock`.
