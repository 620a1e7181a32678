# The viewer token could read keys

**Found by** an independent test of defaults.

**How it showed.** `defaults/viewer-token-reads-keys`: the status had `"hot_key":"alice@example.com"`. Halts and exceptions quote keys and values too.

**Cause.** All tokens got one status.

**Fix.** For the viewer token, `ViewerStatus` hides hot keys and the causes of halts, and ends every other text where it quotes a failure. A hash of the key was rejected: a guessed key confirms it. Marking each quoted value was rejected: the exceptions of a job and of a server cannot be marked. The dashboard exists to show those causes, so its link now has a token of its own, which is read-only too.

**Cost.** A monitor that reads the text of a failure needs `weir credentials token --dashboard`.

**Test.** `ViewerStatusTest`, and `RecordTextTest` on real processes.
