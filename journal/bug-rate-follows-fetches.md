# A steady rate was shown up to 80% off

**Found by** the independent test of the dashboard.

**How it showed.** 3,000 records/s read as 1,047 to 5,421.

**Cause.** The rate covered 0.5 s, and fetches are up to 0.6 s apart.

**Fix.** It covers 10 s.

**Cost.** A change takes 10 s to show in full.

**Test.** `StatusTest.reportsSteadyRateOfInputThatArrivesInBursts`.
