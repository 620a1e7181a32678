# A long token was reported as a silent coordinator

**Found by** the independent test of the dashboard.

**How it showed.** 9,000 characters gave "does not answer".

**Cause.** The server's refusal of the header is not JSON.

**Fix.** The page refuses a text that cannot be a token.

**Cost.** None.

**Test.** `DashboardTest.keepsShownJobAndRefusesUnknownJobAndLongToken`.
