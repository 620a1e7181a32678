# A coordinator refused the read of a long key

**Found by** an independent test of the limits.

**How it showed.** A read of a non-ASCII key of 4,000 bytes got 414 from a coordinator, although a worker accepts it.

**Cause.** Escaping triples the key's size, and Jetty limits a request's header, and the redirect's, to 8 KiB.

**Fix.** Both may have 16 KiB, like a worker's request line.

**Test.** `StateReadCommandTest`.
