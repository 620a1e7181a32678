# An export decoded a savepoint with a later function's types

**Found by** an independent test of commands and upgrades.

**How it showed.** A function was dropped, and added again with its state's two fields exchanged. The export of an earlier savepoint had the values exchanged (`control/export-decodes-savepoint-with-later-types`).

**Cause.** The export loads the job's current code for any checkpoint, and used its codecs unchecked.

**Fix.** A codec is used only if it can read the schema that the checkpoint has saved, by the check of an upgrade. Other keys and values are exported as their stored bytes.

**Cost.** None.

**Test.** `EntryJsonTest.writesStoredBytesIfLaterCodeHasOtherTypes`.
