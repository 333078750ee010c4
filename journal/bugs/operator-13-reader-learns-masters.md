# A client that only reads never learned the other masters

**Found.** Models that tested the operator's tools and the clients (clients-19) replaced or killed the masters that a reader or a gateway
was configured with.

**Cause.** Addresses came only with keep-alives, which need a session, and a gateway created its clients from its configuration file.

**Fix.** At most every 2 s, and every 5 min while idle, a query asks for the members. A gateway starts new clients with the members that an
existing one knows. A separate request was rejected, because it would add load for each active client.

**Test.** `ClientTest.QueriesTeachAClientTheOtherMasters`.

**Cost and limits.** Masters of earlier releases do not report the members. Sending that query outside a batch made clients open more
connections in a failover, so it is batched like any other.
