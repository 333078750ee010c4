# The library aborted without descriptors

**Found.** A model that tested the clients exhausted the descriptors before `Client::Create`, and before a fast read.

**Cause.** An event loop asserted that it got its descriptors, and nothing caught a failure to start a thread.

**Fix.** Both throw `std::system_error`. `Client::Create` and transfers return `ResourceExhausted`; reads, transfer workers and thread pools
go on with the threads that exist.

**Test.** `HostProcessTest.CreationWithoutDescriptorsIsAnError`. The failures to start a thread have no test.
