# A rollback to the savepoint of an upgrade gave wrong totals

**Found by** the independent test of upgrades. Version 3 dropped a state too early and halted. After `weir stop`, version 2 continued from the
savepoint with a total of 50 for 300, and no message.

The cause, the fix and the test are those of [the overwritten savepoint](bug-stop-overwrites-savepoint.md).
