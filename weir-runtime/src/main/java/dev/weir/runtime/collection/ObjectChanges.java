package dev.weir.runtime.collection;

import java.util.List;

/**
 * What one worker has changed in the snapshot store since its previous acknowledgement. An attempt
 * starts with no references, so its first acknowledgement adds all of them.
 *
 * @param writtenNames the objects that it has tried to write
 * @param addedNames the names that its snapshots reference, and did not before
 * @param releasedNames the names that its snapshots no longer reference
 */
public record ObjectChanges(
    List<String> writtenNames, List<String> addedNames, List<String> releasedNames) {}
