# An `Error` in a function's constructor left a recovery or a submission waiting

**Found by** the independent test of the core.

**Symptom.** After an `IOError` in a factory, the job stayed in `restoring`, and `weir submit` did not return.

**Cause.** `EventLoop.runBlocking` caught a list of throwables. After any other, neither handler ran.

**Fix.** It catches `Throwable`.

**Cost.** None.

**Tests.** `JobVersionTest.refusesJobWhoseFactoryThrowsAnError`.
