# A half-open link between two workers was never reopened

**Found by** the independent test of the core.

**How it showed.** After a cut of 130 s, the job restarted every 10 s with `it cannot be opened`.

**Cause.** One end had closed the link, and its FIN was lost. The end that connects had no unacknowledged frame, so it believed that the link was up.

**Fix.** A link on which nothing has arrived for 5 s sends a frame that needs an acknowledgement. A dead link is therefore closed within about 15 s, and opened again.

**Cost.** A few bytes on each idle link every 5 s.

**Test.** `PeerLinksTest.closesIdleLinkThatThePeerHasClosedUnnoticed`.
