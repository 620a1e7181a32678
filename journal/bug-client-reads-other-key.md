# A read answered with the state of another key

**Found by** an independent test of the clients and connectors.

**How it showed.** `StateClient` read the key `ann\ud83d`, a name that was cut within an emoji, and got the total of `ann?` (`client-reads-other-key-for-surrogate`).

**Cause.** The URL encoder replaces an unpaired surrogate with `?`. The worker likewise replaced bytes that are not UTF-8.

**Fix.** The client refuses such a key, and the worker answers 400.

**Cost.** A key with an unpaired surrogate cannot be read over HTTP.

**Test.** `StateClientTest`, `ReadTargetTest`.
