# Link measurements used the traffic class of repair

**Found by** `test_meter_attributes_the_traffic_of_an_idle_cluster_to_repair`, in four of four runs. During an upload on a healthy cluster, packets with the mark of repair took 6% of a link.

**Cause.** The upload's transfers were late, so the leader had its servers' links measured. Every method between servers marked its connection as assured, and so did the echoes.
Beside a repair at its cap, they could have exceeded the bandwidth that a network reserves for it.

**Fix.** The echoes are unmarked, like the client data whose path they examine.

**Remains.** A saturating upload on a healthy cluster still causes measurements, which no cap covers. During a repair, the limit on client traffic now applies to them too.
