# Unclosed quotes made a gzip CSV file quadratic

**Found by** an independent test of file input.

**How it showed.** `files/gzip-stray-quotes-quadratic`: each quote that stayed open for over 1 MiB restarted the decompression.

**Cause.** The search for the closing quote passes the read buffer, and a decompressor cannot go back.

**Fix.** `GzipSource` keeps the decompressor of an earlier search, and continues it when a later search returns. The case now reads 6 times the file's size, including its checks at the start.
Two decompressors are too few: a search ends just after the next quote, so the return from the next search needs the one before. A temporary file would need as much disk as the text.

**Cost.** Up to 8 decompressors for such a file, and 256 further ones in a process. Beyond that, or with more searches that overlap, decompression restarts as before.

**Test.** `GzipSourceTest`.
