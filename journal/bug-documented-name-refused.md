# The name `_orders` was refused by a message that it satisfied

Found by the independent test of the connectors. 6e56040 has it too.

**Cause.** The message and the manual omitted that a name starts with a letter or digit.

**Fix.** Both state it.

**Cost.** None.

**Test.** None was added; only the message changed.
