# Another team could keep a dead session alive

**Found.** A model that tested the guards with a raw protocol client sent mutations with another team's session id, whose locks then never
expired (`foreign_request_renews_session.py`).

**Cause.** Mutations renewed the session before any check of its owner.

**Fix.** Mutations and keep-alives renew only a session that their key can use.

**Test.** `FaultyClientTest.MutationDoesNotRenewTheSessionOfAnotherTeam`.

**Cost and limits.** One session lookup for each call.
