# Two sinks in one PostgreSQL schema were accepted

**Found by** an independent test of a utility's deployment.

**How it showed.** `utility/two-roles-in-one-schema-halt-job`: one sink published, and the other halted the job.

**Cause.** Sinks were compared by their locations' text, and neither had a commit record yet.

**Fix.** New sinks are compared by `Sink.readOutputIdentity`: PostgreSQL's start time, database and schema; Kafka's cluster id and prefix; a JDBC catalog's name, namespace and warehouse.

**Cost.** One request for each new sink of a job with several. Two names of one REST catalog still halt the job.

**Test.** `ResumeCheckTest.refusesTwoSpellingsOfOneSchema`.
