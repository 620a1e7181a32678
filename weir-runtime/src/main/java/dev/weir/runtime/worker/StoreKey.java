package dev.weir.runtime.worker;

import dev.weir.state.KeyGroupRange;

/** Identifies a store among those of a job, whatever the attempt. */
record StoreKey(String operatorName, KeyGroupRange keyGroups) {}
