# The export of a continued job lacked a state

**Found by** an independent test of commands and upgrades.

**How it showed.** A meter job of 2600439c ran through a change of release, and its export had no `previous-window`. The job from that export billed a duplicate (`control/export-of-continued-job-omits-state`).

**Cause.** Such a job's manifests copied the previous release's shape, and the export skipped each state that the shape lacked.

**Fix.** The export completes the shape of an older manifest from its state roots, as a start from it does. An import also refuses a file that was added to an export, whose rows it used to ignore.

**Cost.** One read of each root, for a manifest of an earlier release.

**Test.** Two tests of `StateExportTest`.
