# Coroutine type: `rackfs::Task` instead of `asio::awaitable`

**Problem.** The starting design wrote protocol code as `asio::awaitable` coroutines. The simulator
has to kill a process at any suspension point, thousands of times a second, and every protocol
file has to compile without seeing a real clock or socket.

**Options.**

1. `asio::awaitable` everywhere, one `io_context` per simulated process. Asio's timers read the real
   clock, so timers and wait lists would be ours anyway. Destroying a suspended awaitable posts its
   frames to the executor, so frames die in queue order: a child can outlive the parent whose locals
   it references. Fixing that needs a registry of all handlers sorted by spawn order, which is more
   code than option 2.
2. A lazy `Task<T>` with symmetric transfer (80 lines), and a `Runtime` that owns the root frames and
   destroys them newest first. Asio remains the event loop and socket layer below `LinuxRuntime`.

**Measurement.** One file: spawn a coroutine, two nested calls, one yield, 2 million times. Clang 19,
`-O2`, three alternating runs on a machine that was compiling other code.

| | Per request | Compile time of the file |
|---|---|---|
| `asio::awaitable` | 701, 368, 653 ns | 3.7, 3.5, 3.8 s |
| `Task` | 154, 188, 136 ns | 1.8, 1.4, 2.1 s |

**Decision.** Option 2. Teardown order decided it; a master that aims at 600,000 requests/s has
1.7 µs for each, so the speed matters too. The cost is that there is no cancellation. Every wait has
a deadline instead, and components are crash-only: production shutdown and a simulated kill are the
same call.

The numbers were taken after the choice, as a check on it.
