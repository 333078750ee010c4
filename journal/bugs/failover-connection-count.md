# A test counted the servers' connections against the clients' bound

`ClientsDoNotConnectToEveryMasterInAFailover` began to fail when unrelated changes shifted the random sequence. On 0.2.0 it fails for
10 of 16 seeds. It allows two new connections for each of 40 clients, but counted at the masters, where 9 to 17 more come from other
servers. The clients opened 64 to 75 in ten seeds. The test now counts at the clients, with the same bound, and passes for 24 of 24 seeds.
