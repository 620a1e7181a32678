# Without a UTF-8 locale, a flag's value was corrupted and a file name halted the job

**Found by** the independent test of files and the job API.

**Symptom.** Without `LANG`, `--customer Zoë` matched no row, and the file `münchen.csv` halted the job.

**Cause.** The JVM decodes arguments and file names by the locale, and replaces the bytes that it cannot decode.

**Fix.** `bin/weir`, which the systemd units run too, sets `LC_ALL=C.UTF-8` if the locale is ASCII or not installed. An argument or an input file name that still cannot be decoded is refused with that cause.

**Cost.** One call of `locale` at each start.

**Tests.** `JobEnvironmentTest.decodesArgumentsAsUtf8WithoutALocale` and `FileSourceTest.refusesFileNameThatCannotBeDecoded`.
