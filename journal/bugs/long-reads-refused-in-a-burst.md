# Reads of 16 to 64 MiB were refused in a short burst

**Found by** [the runs on separate machines](../fleet-runs.md): 40 processes that each read eight files of 20 MiB lost up to 69 of 320 reads. 0.4.0 served all.

**Cause.** [Admission by bytes](../admission-by-bytes.md) made these reads requests. A disk's limit holds two or three of them, and the onset of a burst of many clients looks like that of a flood.

**Fix.** The two differ a moment later. A refused read of over 16 MiB asks again 0.8 s after its start, and passes if the arrivals of the last 0.3 s were below the capacity.
One that starts within 0.2 s of the end of another continues a closed loop, and is not announced. Both rules lapse for 10 s once a request of the client has failed.

**Failed.** I first announced such reads only from a client whose own backlog grows. Light clients never have two pending, and together exceeded the capacity: the median wait in `LargeRequestTest` rose from under 3 s to 4.6 s.

**Cost.** The first refusal of a client takes 0.8 s. `AdmitRequestRequest.is_repetition` is new; a server of 0.4.0 treats the repetition as a new request.

**Remains.** Arrivals that exceed the capacity for more than about half a second are an overload. So are closed loops that pause between their reads on saturated disks.

**Test.** `RequestAdmissionTest.LargeReadsOfManyClosedLoopsAreNotRefused`.
