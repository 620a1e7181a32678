# A broker pause above 25 s stalled the output for long after its end

**Found by** the independent test of the connectors.

**How it showed.** At 4 MB/s to one partition and a round trip of 50 ms, the first commit came 76 s after a pause of 35 s. No release had it.

**Cause.** The write gave up after a timeout, so the [batch size limit was held](bug-held-limit-delays-backlog.md) at 16 KiB for the whole repeated transaction, although the link was fast.

**Fix.** A first failure holds the limit only if a broker answered a write or a metadata request after the timeout. A second consecutive failure always holds it, because a congested link may deliver no response either. That commit now comes after 3.9 s.

**Cost.** A link that delivers no response at all after a timeout may lose one more attempt. If other brokers answer during the pause of a leader that has no replacement, the limit is still held.

**Test.** `BatchSizeLimitTest.risesInRepetitionAfterEachBrokerOutage`.
