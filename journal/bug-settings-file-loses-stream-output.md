# `--output DIR` discarded a stream's sink in the settings file

**Found by** an independent test of usability.

**How it showed.** The bills went to the default sink (`utility/settings-file-loses-stream-output`).

**Cause.** Flag names were compared before `--output STREAM=...` became `output.STREAM`.

**Fix.** Both sides are resolved first. `--unset` also overrides the file.

**Cost.** None.

**Test.** `SettingsFileTest.overridesOnlyTheOutputOfTheSameStream`.
