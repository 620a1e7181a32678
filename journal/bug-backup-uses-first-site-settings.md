# A backup went to the first site's server, or with its identity

**Found by** an independent test of backups.

**How it showed.** With `AWS_PROFILE=site1` and `WEIR_BACKUP_AWS_PROFILE=site2`, a confirmed backup was on the first site.

**Cause.** Weir replaced the variables only in its own map, and the SDK's look-ups read those of the process.

**Fix.** `IsolatedAwsSettings` reads the profile, region and endpoint from the target's variables alone. The SDK takes an STS endpoint and a container's credentials only from the process, so differing ones are refused.

**Cost.** Those combinations need access keys. They used the wrong identity before.

**Test.** `IsolatedAwsSettingsTest`.
