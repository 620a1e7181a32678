package dev.weir.runtime.collection;

import dev.weir.runtime.checkpoint.CheckpointRef;
import java.util.List;

/** The changes of all workers in one saved checkpoint of the attempt with {@code epoch}. */
public record SavedChanges(long epoch, CheckpointRef ref, List<ObjectChanges> changes) {}
