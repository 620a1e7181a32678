# Recognizing a changed input file

**Problem.** A resume must refuse a changed file, including an edit that keeps its size, and should not read the input again.

| Option | Outcome |
| --- | --- |
| Size and modification time | Refuses a copied or touched input, and misses an edit whose time was set back |
| Checksums of the first and last blocks | Misses an edit in between |
| A running checksum of the part already read | Misses an edit of the unread part. The JDK's CRC32C cannot continue from a saved value |
| **Checksum of the whole file at first start, skipped while size, modification time and inode change time are equal** | Chosen |

The checksum costs 20-22 ns of CPU for each 113-byte record from the page cache, once, with files read in parallel. The price is that the first start
waits for one read of the whole input, and that input larger than memory is read from disk twice.

- File times come from a coarse kernel clock, so a write just after the checksum could keep them equal. A file that changed within the last 20 ms is read after a 20 ms wait.
  A file system with coarser times keeps that gap.
- The reader compares the attributes after each 128 KiB read and before it uses the bytes, so no record of a changed file reaches the job.
- Files are opened for each read, so thousands of partitions need no descriptors.

## A file that is completed after it was read

A writer had written `24` of `24690` when the job started. The reader compared attributes only while it read, so the job billed 24 and finished.

| Option | Outcome |
| --- | --- |
| Refuse a last line without a terminator | Many complete files have one, and a writer can also pause at a line end |
| Wait until the file has been unchanged for some time | No duration is long enough |
| Check in the reader | After a recovery, no reader has the finished files |
| **Each source task checks its finished files before each barrier** | Chosen; one `stat` for each file and checkpoint |

A checkpoint that was published before the file changed keeps its truncated number, and the halt message says so. A change after the last barrier cannot be seen.
