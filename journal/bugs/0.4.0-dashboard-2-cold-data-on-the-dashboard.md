# The dashboard misjudged cold data

**Found** by a model that used it in a browser (dashboard-2 to 6). The banner was amber when healthy and red after one failure, a down zone lost its name, and the remaining bytes of a repair rose and fell.

**Cause.** The page derived its color from the tolerated racks, which were 0 or 1 for cold data. Only an idle repair named the zones. The remaining bytes counted what running rebuilds read, and no waiting one.

**Fix.** The color follows `safety.level`, which is computed with the first line. Down zones are a warning. `StripeOutages` sums what the outstanding rebuilds write and read. A rack shows its faulty disks, updates keep the selected text, and the rate of a team is labeled as requested.

**Test.** `test_dashboard_follows_cold_data_through_a_zone_outage` and `RemainingBytesOfRebuildsOnlyFall`.
