# A settings file silently altered a parameter

**Found by** an independent test of the clients and connectors.

**How it showed.** `city = München` in Windows-1252 ran with a replacement character (`settings-file-encoding-alters-parameter`), and `city = Berlin  # the pilot site` with the comment (`settings-file-comment-joins-value`). Both jobs finished without rows.

**Cause.** The file was decoded with replacement, and a value was the rest of its line.

**Fix.** A file that is not UTF-8 is refused. So is a value with `#` after a space, or within quotes, because formats differ on both. A no-break space is a space.

An independent test of the operator's tools then found that `Berlin ; note`, `Berlin# note`, `Berlin // note`, `"Berlin";` and typographic quotes still passed (`settings-comment-joins-value`). Any comment mark beside a space is now refused, and so are an opening quote, a second `=`, and an invisible character at an end.

**Cost.** Such a value must be given on the command line. `Berlin#note`, without any space, is a value.

**Test.** `SettingsFileTest.refusesValueThatHasAnotherReading`.
