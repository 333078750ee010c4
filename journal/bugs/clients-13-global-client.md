# A global `Client` crashed at exit

**Found.** A model that tested the clients kept a `Client` at namespace scope, and made it connect in its destructor.

**Cause.** OpenSSL's exit handler had already run.

**Fix.** When it is loaded, the library tells OpenSSL not to register that handler, and creates the logger.

**Test.** `global_client_crashes_at_exit.py` passes. `HostProcessTest.TlsIsUsableInTheDestructorOfAGlobal` checks the state of OpenSSL in an
earlier exit handler.
