# A definition that was submitted again included a copy that a collector was deleting

**Found by** the simulator, with new seeds. No release had it.

**How it showed.** At eb4236f, seeds 20278 and 21376 failed with "P1: the referenced object jobs/…/definitions/… was deleted".
Another intact copy remained in both, so these jobs lost nothing. It was not tried on real processes.

**Cause.** A submission stored its definition and was not accepted, and a leader decided to delete that copy. Its request was delayed by a slow thread in the first seed, and by a pause of 11 s in the second.
Meanwhile, a repetition of the submission was accepted. It stored a new copy, but the record named only the digest, and thus the old copy too.
If the new copy was then damaged, a further submission found the old one intact and repaired nothing. After the deletion, the job had no readable definition.

**Fix.** No check before a deletion can exclude a pause after that check. Instead, a definition that is not the current one gets a logical name with a unique suffix,
which changes with each leader and each deletion. So no record names a copy whose deletion was decided. Names without a suffix stay valid, and the simulator's check is unchanged.

**Cost.** The name in the job record is longer by one id.

**Test.** `DefinitionCollectionTest`, with and without a change of leader.
