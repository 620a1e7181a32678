package dev.weir.runtime.exchange;

/** The FIFO path from one task to one task of a later stage. */
public record Channel(int senderStage, int senderTask, int receiverStage, int receiverTask) {}
