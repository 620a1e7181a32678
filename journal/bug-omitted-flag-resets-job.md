# An omitted flag reset a parameter or removed a sink

**Found by** an independent test of defaults, and an independent test of usability.

**How it showed.** `weir run --upgrade` and `--from-savepoint` without `--time-zone` changed the tariff (`defaults/omitted-parameter-reverts-to-default`). A repeated `weir submit` removed the billing sink for good (`utility/resubmission-removes-omitted-sink`).

**Cause.** `run` and `submit` built the definition from the command line alone, and a start from a savepoint compared no parameter.

**Fix.** Both keep the flags of an existing job. The preparation refuses any other omission that changes a value: over HTTP, from a savepoint or an import, or through a new default in a jar. `weir restore` inherits no sink. An omitted `--jar` is refused, because a built-in job may have the same name (`omitted-jar-reverts-code`). An option in a location counts as given; the first attempt refused it (`named-format-change-refused`). See [the rules](admission-of-saved-state.md).

An independent test of the operator's tools found that a repetition could not omit a required flag such as `--output` (`resubmission-needs-omitted-flags`), because the command first built the job from its own flags alone. Only a first `weir run` still does.

**Cost.** A script that removed a flag by omitting it needs `--unset`.

**Test.** `OmittedFlagTest`, `SavedStateAdmissionTest`, `DroppedNamesTest.refusesSubmissionThatOmitsFlag`.
