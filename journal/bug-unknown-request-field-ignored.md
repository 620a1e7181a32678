# A command ran without its misspelled condition

**Found by** an independent test of an operator's tasks.

**How it showed.** `utility/unknown-request-field-ignored`: `DELETE` with `?generaton=999`, or with that field in a body, deleted the job.

**Cause.** A route read only the parameters that it knew, and most read no body.

**Fix.** Each route declares its fields (`RequestFields`), and anything else gets 400 before the handler runs. An empty object counts as no body.

**Cost.** None.

**Test.** `HttpApiTest.checkUnknownFields`, for each operator route.
