# `HEAD /health/leader` gave 200 on a standby

**Found by** the independent test of the stores.

**How it showed.** A health check with `HEAD` took both coordinators for the leader.

**Cause.** Javalin answers `HEAD` for a `GET` route with 200, without calling the handler.

**Fix.** Every `GET` route registers its handler for `HEAD` too.

**Cost.** None.

**Test.** `HttpApiTest`, with `HEAD` for a job that does not exist.
