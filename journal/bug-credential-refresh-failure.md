# A failed refresh of S3 credentials halted the job

Found by the independent test of the stores and security.

**How it showed.** A `credential_process` that failed for 30 s halted the job with "a fault that recurs".

**Cause.** The provider throws `IllegalStateException`, which counted as a defect of the code.

**Fix.** `AwsIdentity` turns any failure of a refresh into a failed request, which is repeated and named in the status.

**Cost.** None.

**Test.** `S3RequesterTest.repeatsRequestWhoseCredentialsCannotBeRefreshed`.
