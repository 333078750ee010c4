# A master that received no heartbeats counted as available

**Found by** a model that tested the operator's tools (`masters_without_heartbeats_count_as_available.py`).

**How it showed.** Three of five masters were replaced by hosts whose firewall blocked UDP. `wait-healthy` passed and `status` allowed two master failures, but without the two old masters nothing was served.

**Cause.** A master serves only after a chunkserver has confirmed its history, and the report had only its state in Paxos.

**Fix.** While the leader is confirmed, a peer whose liveness view is not counts as recovering.

**Remains.** Such a master can still win an election, and then delays the service until it hands over.

**Test.** `HistoryConfirmationTest.MasterThatReceivesNoHeartbeatsIsNotAvailable`.
