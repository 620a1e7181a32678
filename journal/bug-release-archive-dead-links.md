# The release archive had dead links, and named a script that it lacks

Found by the independent reading of the manual.

**How it showed.** 15 links led to `journal/`, `model/` or source files, and the README's second command was `bin/test`.

**Cause.** The archive had the manual but not all that it links to.

**Fix.** The archive has `journal/` and `model/`, two links name a class instead of its file, and the archive's README omits the test command.

**Cost.** About 1.5 MB of text in the unpacked archive.

**Test.** `LinkTest`.
