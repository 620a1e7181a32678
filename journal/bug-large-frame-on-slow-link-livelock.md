# A link that was transferring a large frame was taken for cut

**Found by** the independent test of the core.

**How it showed.** A record of 15 MB on a link of 20 Mbit/s restarted the job without end.

**Cause.** Only whole frames counted as progress.

**Fix.** In each tick in which bytes but no whole frame have arrived, the receiver tells the sender so. It also resets its own timeout, because the peer's acknowledgements are queued behind that frame.

**Cost.** One counter update for each read of a socket.

**Test.** `PeerLinksTest.keepsLinkWhileLargeFrameArrives` and `reportsLinkThatStopsWithinLargeFrame`.
